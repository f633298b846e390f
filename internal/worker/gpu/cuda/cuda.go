// Package cuda calls NVIDIA's driver, which runs in a child process. It needs no toolkit.
package cuda

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/gpu/relay"
)

// Library is the driver's, and Functions are all that it is asked for.
const Library = "libcuda.so.1"

var Functions = []string{
	"cuInit", "cuDeviceGet", "cuDeviceGetName", "cuDeviceGetAttribute", "cuDeviceGetPCIBusId", "cuDeviceTotalMem_v2",
	"cuCtxCreate_v2", "cuCtxSynchronize", "cuMemAlloc_v2", "cuMemFree_v2", "cuMemsetD8_v2", "cuMemcpyHtoD_v2", "cuMemcpyDtoH_v2",
	"cuMemcpyDtoD_v2", "cuModuleLoadData", "cuModuleGetFunction", "cuLaunchKernel",
}

// The driver's numbers, from cuda.h.
const (
	statusOutOfMemory, statusNoDevice        = 2, 100
	attributeProcessors                      = 16
	attributeMajor, attributeMinor           = 75, 76
	sleepWhileWaiting                        = 4
	nameBytes, portionBytes, roomForPortions = 128, 4 << 20, 4 * portionBytes
)

// ErrNoMemory means that the GPU has too little free. It does the device no harm.
var ErrNoMemory = errors.New("the GPU has too little free memory")

// An Info describes a GPU.
type Info struct {
	Name string
	// Bus is its address on the PCI bus.
	Bus    string
	Memory int64
	// Capability is its compute capability times ten, and Processors counts its multiprocessors.
	Capability, Processors int
}

// A Device is the first GPU that the driver shows, for one goroutine. Methods that return no error only queue their work.
// After a failure it does nothing, and Wait returns that.
type Device struct {
	Info
	library *relay.Library
	// landings are the downloads that wait for a flush.
	landings []landing
	failure  error
}

type landing struct{ to, from []byte }

// Environment returns the part of this process's that the loader and the driver go by. The rest may hold an invitation.
func Environment() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return name != "LD_LIBRARY_PATH" && name != "HOME" && !strings.HasPrefix(name, "CUDA_")
	})
}

// Open starts the driver's process, and takes a context on the GPU.
func Open() (*Device, error) {
	library, err := relay.Start(Library, Functions, roomForPortions, Environment())
	if err != nil {
		return nil, fmt.Errorf("NVIDIA's driver cannot be loaded: %w", err)
	}
	d := &Device{library: library}
	if err := d.open(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Device) open() error {
	d.queue("cuInit", 0)
	device := uint64(uint32(d.ask("cuDeviceGet", 0)))
	if status := (relay.StatusError{}); errors.As(d.failure, &status) && status.Status == statusNoDevice {
		return errors.New("NVIDIA's driver finds no GPU")
	}
	attribute := func(which uint64) int { return int(int32(d.ask("cuDeviceGetAttribute", which, device))) }
	d.Info = Info{
		Name: d.askText("cuDeviceGetName", device), Bus: d.askText("cuDeviceGetPCIBusId", device), Memory: int64(d.ask("cuDeviceTotalMem_v2", device)),
		Capability: 10*attribute(attributeMajor) + attribute(attributeMinor), Processors: attribute(attributeProcessors),
	}
	if d.failure == nil && d.Capability < int(ptx.Turing) {
		return fmt.Errorf("the %s is older than Turing (GeForce RTX 20), and its tensor cores cannot multiply bytes", d.Name)
	}
	d.ask("cuCtxCreate_v2", sleepWhileWaiting, device)
	return d.failure
}

// PID is that of the driver's process.
func (d *Device) PID() int { return d.library.PID() }

// Close frees all that the device holds. Any goroutine may call it, at any time.
func (d *Device) Close() { d.library.Close() }

// room returns bytes for the next call to point to.
func (d *Device) room(bytes int) (here []byte, there uint64) {
	if !d.library.Fits(bytes) {
		d.flush()
	}
	return d.library.Room(bytes)
}

func (d *Device) queue(function string, arguments ...uint64) {
	d.room(0)
	if d.failure == nil {
		d.library.Queue(function, arguments...)
	}
}

func (d *Device) flush() {
	if err := d.library.Flush(); err != nil && d.failure == nil {
		d.failure = fmt.Errorf("NVIDIA's driver failed: %w", err)
	}
	for _, l := range d.landings {
		copy(l.to, l.from)
	}
	d.landings = d.landings[:0]
}

// askBytes calls a function whose first argument is where it answers.
func (d *Device) askBytes(size int, function string, arguments ...uint64) []byte {
	answer, there := d.library.Room(size)
	clear(answer)
	d.queue(function, append([]uint64{there}, arguments...)...)
	d.flush()
	return answer
}

func (d *Device) ask(function string, arguments ...uint64) uint64 {
	return binary.LittleEndian.Uint64(d.askBytes(8, function, arguments...))
}

func (d *Device) askText(function string, device uint64) string {
	text, _, _ := bytes.Cut(d.askBytes(nameBytes, function, nameBytes, device), []byte{0})
	return string(text)
}

func (d *Device) text(s string) uint64 {
	here, there := d.library.Room(len(s) + 1)
	copy(here, s+"\x00")
	return there
}

// Wait returns once all queued work is done.
func (d *Device) Wait() error {
	d.queue("cuCtxSynchronize")
	d.flush()
	return d.failure
}

// Alloc returns the address of memory that may hold anything.
func (d *Device) Alloc(bytes int64) (uint64, error) {
	if err := d.Wait(); err != nil {
		return 0, err
	}
	at := d.ask("cuMemAlloc_v2", uint64(bytes))
	if status := (relay.StatusError{}); errors.As(d.failure, &status) && status.Status == statusOutOfMemory {
		d.failure = nil
		return 0, ErrNoMemory
	}
	return at, d.failure
}

// Free gives back what Alloc returned, once the queued work is done.
func (d *Device) Free(at uint64) {
	d.queue("cuCtxSynchronize")
	d.queue("cuMemFree_v2", at)
}

// Clear writes zeros.
func (d *Device) Clear(at uint64, bytes int64) { d.queue("cuMemsetD8_v2", at, 0, uint64(bytes)) }

// Copy copies bytes within the GPU.
func (d *Device) Copy(to, from uint64, bytes int64) {
	d.queue("cuMemcpyDtoD_v2", to, from, uint64(bytes))
}

// Upload copies bytes to the GPU. The caller may change them at once.
func (d *Device) Upload(at uint64, from []byte) {
	for portion := range slices.Chunk(from, portionBytes) {
		here, there := d.room(len(portion))
		copy(here, portion)
		d.queue("cuMemcpyHtoD_v2", at, there, uint64(len(portion)))
		at += uint64(len(portion))
	}
}

// Download fills to by the time that Wait returns.
func (d *Device) Download(to []byte, at uint64) {
	for portion := range slices.Chunk(to, portionBytes) {
		here, there := d.room(len(portion))
		d.queue("cuMemcpyDtoH_v2", there, at, uint64(len(portion)))
		d.landings = append(d.landings, landing{portion, here})
		at += uint64(len(portion))
	}
}

// Compile returns the handle of a kernel that package ptx wrote.
func (d *Device) Compile(text string) (uint64, error) {
	d.flush()
	module := d.ask("cuModuleLoadData", d.text(text))
	kernel := d.ask("cuModuleGetFunction", module, d.text(ptx.Entry))
	return kernel, d.failure
}

// Launch runs a grid of blocks.
func (d *Device) Launch(kernel uint64, grid [3]int, threads int, arguments []uint64) {
	// The driver takes a list of the arguments' addresses. They follow it.
	n := len(arguments)
	here, there := d.room(16 * n)
	for i, argument := range arguments {
		binary.LittleEndian.PutUint64(here[8*i:], there+uint64(8*(n+i)))
		binary.LittleEndian.PutUint64(here[8*(n+i):], argument)
	}
	d.queue("cuLaunchKernel", kernel, uint64(grid[0]), uint64(grid[1]), uint64(grid[2]), uint64(threads), 1, 1, 0, 0, there, 0)
}
