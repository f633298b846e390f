// Package gpusim runs the kernels that package ptx writes, without a GPU.
//
// It is as unkind as the hardware may be. New memory holds NaNs, a warp runs as far ahead of the others as barriers allow,
// and a background copy lands as late as it may. An access that is out of bounds or not aligned is a failure.
// It cannot show a misreading of NVIDIA's instructions that the kernels share, or every race.
package gpusim

import (
	"fmt"
	"slices"

	"capline/internal/worker/gpu/cuda"
)

// A Device has the methods of a cuda.Device. The zero value is ready.
type Device struct {
	// Memory, if set, is the most bytes that it allocates.
	Memory int64
	// Rewrite, if set, changes each kernel's text, to plant a fault.
	Rewrite func(text string) string

	// Allocation n lies at address (n+1) << 32.
	allocations [][]byte
	allocated   int64
	kernels     []*program
	failure     error
}

const nanBytes = 0xff

func spoiled(n int) []byte { return slices.Repeat([]byte{nanBytes}, n) }

// guard does work unless the device has failed, and takes its panic for a failure.
func (d *Device) guard(work func()) {
	defer func() {
		if reason := recover(); reason != nil {
			d.failure = fmt.Errorf("the simulated GPU failed: %v", reason)
		}
	}()
	if d.failure == nil {
		work()
	}
}

func (d *Device) at(address uint64, bytes int) []byte {
	return slices.Clip(d.allocations[address>>32-1])[uint32(address):][:bytes]
}

// Allocated is the bytes in use.
func (d *Device) Allocated() int64 { return d.allocated }

// Wait returns the first failure.
func (d *Device) Wait() error { return d.failure }

// Alloc returns the address of NaNs.
func (d *Device) Alloc(bytes int64) (uint64, error) {
	if d.Memory > 0 && d.allocated+bytes > d.Memory {
		return 0, cuda.ErrNoMemory
	}
	d.allocations, d.allocated = append(d.allocations, spoiled(int(bytes))), d.allocated+bytes
	return uint64(len(d.allocations)) << 32, d.failure
}

// Free makes any later access a failure.
func (d *Device) Free(at uint64) {
	d.guard(func() {
		d.allocated -= int64(len(d.allocations[at>>32-1]))
		d.allocations[at>>32-1] = nil
	})
}

// Clear writes zeros.
func (d *Device) Clear(at uint64, bytes int64) { d.guard(func() { clear(d.at(at, int(bytes))) }) }

// Copy copies bytes within the device.
func (d *Device) Copy(to, from uint64, bytes int64) {
	d.guard(func() { copy(d.at(to, int(bytes)), d.at(from, int(bytes))) })
}

// Upload copies bytes to the device.
func (d *Device) Upload(at uint64, from []byte) { d.guard(func() { copy(d.at(at, len(from)), from) }) }

// Download copies them back.
func (d *Device) Download(to []byte, at uint64) { d.guard(func() { copy(to, d.at(at, len(to))) }) }

// Compile reads a kernel's text.
func (d *Device) Compile(text string) (uint64, error) {
	if d.Rewrite != nil {
		text = d.Rewrite(text)
	}
	d.guard(func() { d.kernels = append(d.kernels, parse(text)) })
	return uint64(len(d.kernels)), d.failure
}

// Params is how many arguments a kernel takes.
func (d *Device) Params(kernel uint64) int { return d.kernels[kernel-1].params }

// Launch runs a grid of blocks, one after another.
func (d *Device) Launch(kernel uint64, grid [3]int, threads int, arguments []uint64) {
	d.guard(func() { d.kernels[kernel-1].launch(d, grid, threads, arguments) })
}
