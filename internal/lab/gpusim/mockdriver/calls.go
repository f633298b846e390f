package mockdriver

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/gpusim"
	"capline/internal/worker/gpu/cuda"
)

// The orders of forward.c.txt.
const finish, peek, poke = 0, 1, 2

// The driver's statuses.
const success, outOfMemory, invalidContext, launchFailed = 0, 2, 201, 719

// A caller is one process that has loaded a library. Once it has gone, its memory reads as zeros.
type caller struct {
	*Driver
	conn       net.Conn
	device     gpusim.Device
	hasContext bool
}

func (d *Driver) serve(conn net.Conn) {
	c := &caller{Driver: d, conn: conn, device: gpusim.Device{Memory: cmp.Or(d.options.Memory, 8<<30), Rewrite: d.options.Rewrite}}
	defer c.leave()
	for call := [12]uint64{}; binary.Read(conn, binary.LittleEndian, &call) == nil; {
		function, status, before := functions[call[0]], success, c.device.Allocated()
		if d.options.Before != nil {
			status = d.options.Before(function)
		}
		if status == success {
			status = c.answer(function, call[1:])
		}
		add(&d.Allocated, &d.MostAllocated, c.device.Allocated()-before)
		c.order(finish, uint64(status), 0)
	}
}

func (c *caller) leave() {
	_ = c.conn.Close()
	c.Allocated.Add(-c.device.Allocated())
	if c.hasContext {
		c.Contexts.Add(-1)
	}
}

func (c *caller) order(kind, value uint64, size int) {
	_ = binary.Write(c.conn, binary.LittleEndian, []uint64{kind, value, uint64(size)})
}

func (c *caller) peek(address uint64, size int) []byte {
	c.order(peek, address, size)
	bytes := make([]byte, size)
	_, _ = io.ReadFull(c.conn, bytes)
	return bytes
}

// peekArguments follows a list of addresses, which must lie close together.
func (c *caller) peekArguments(list uint64, count int) []uint64 {
	words := make([]uint64, count)
	must.Get(binary.Decode(c.peek(list, 8*count), binary.LittleEndian, words))
	first := slices.Min(words)
	all := c.peek(first, int(slices.Max(words)-first)+8)
	for i, address := range words {
		words[i] = binary.LittleEndian.Uint64(all[address-first:])
	}
	return words
}

// peekText reads no further than the page in which the text ends.
func (c *caller) peekText(address uint64) string {
	const page = 4096
	for text := []byte{}; ; address += page - address%page {
		for _, letter := range c.peek(address, int(page-address%page)) {
			if letter == 0 {
				return string(text)
			}
			text = append(text, letter)
		}
	}
}

func (c *caller) poke(address uint64, value any) {
	bytes := must.Get(binary.Append(nil, binary.LittleEndian, value))
	c.order(poke, address, len(bytes))
	_, _ = c.conn.Write(bytes)
}

func (c *caller) answer(function string, a []uint64) (status int) {
	switch function {
	case "cuInit", "nvmlInit_v2":
	case "cuDeviceGet":
		c.poke(a[0], int32(0))
	case "cuDeviceGetName":
		c.poke(a[0], []byte(Name+"\x00"))
	case "cuDeviceGetPCIBusId":
		c.poke(a[0], []byte("0000:01:00.0\x00"))
	case "cuDeviceTotalMem_v2":
		c.poke(a[0], c.device.Memory)
	case "cuDeviceGetAttribute":
		capability := int32(cmp.Or(c.options.Capability, 86))
		c.poke(a[0], map[uint64]int32{16: 2, 75: capability / 10, 76: capability % 10}[a[1]])
	case "cuCtxCreate_v2":
		c.hasContext = true
		add(&c.Contexts, &c.MostContexts, 1)
		c.poke(a[0], uint64(1))
	case "nvmlDeviceGetHandleByPciBusId_v2":
		c.poke(a[1], uint64(1))
	case "nvmlDeviceGetProcessUtilization":
		// As in a container, the process that has a context goes by a number that the worker does not know.
		samples := []cuda.Sample{{PID: 1, Percent: c.Others.Load()}, {PID: 2, Percent: c.ownPercent(int64(a[3]))}}
		c.poke(a[1], samples)
		c.poke(a[2], uint32(len(samples)))
	default:
		return c.answerInContext(function, a)
	}
	return success
}

// ownPercent shows the worker as busy if it has called the driver since a time, in microseconds.
func (c *caller) ownPercent(since int64) uint32 {
	if c.calledAt.Load() > since || c.calling.Load() > 0 {
		return 100
	}
	return 0
}

func (c *caller) answerInContext(function string, a []uint64) (status int) {
	if !c.hasContext {
		return invalidContext
	}
	c.calling.Add(1)
	defer c.calling.Add(-1)
	c.calledAt.Store(time.Now().UnixMicro())
	switch d := &c.device; function {
	case "cuCtxSynchronize":
	case "cuMemAlloc_v2":
		at, err := d.Alloc(int64(a[1]))
		if errors.Is(err, cuda.ErrNoMemory) {
			return outOfMemory
		}
		c.poke(a[0], at)
	case "cuMemFree_v2":
		d.Free(a[0])
	case "cuMemsetD8_v2":
		d.Clear(a[0], int64(a[2]))
	case "cuMemcpyDtoD_v2":
		d.Copy(a[0], a[1], int64(a[2]))
	case "cuMemcpyHtoD_v2":
		d.Upload(a[0], c.peek(a[1], int(a[2])))
	case "cuMemcpyDtoH_v2":
		bytes := make([]byte, a[2])
		d.Download(bytes, a[1])
		if c.options.Downloaded != nil {
			c.options.Downloaded(bytes)
		}
		c.poke(a[0], bytes)
	case "cuModuleLoadData":
		c.Compiled.Add(1)
		kernel, _ := d.Compile(c.peekText(a[1])) // Wait has the error.
		c.poke(a[0], kernel)
	case "cuModuleGetFunction":
		c.poke(a[0], a[1])
	case "cuLaunchKernel":
		c.Launched.Add(1)
		arguments := c.peekArguments(a[9], d.Params(a[0]))
		d.Launch(a[0], [3]int{int(a[1]), int(a[2]), int(a[3])}, int(a[4]), arguments)
	default:
		panic("the mock driver lacks " + function)
	}
	if c.device.Wait() != nil {
		return launchFailed
	}
	return success
}
