package gpu

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/edsrzf/mmap-go"

	"capline/internal/worker/gpu/backend"
	"capline/internal/worker/gpu/cuda"
	"capline/internal/worker/tensorop"
)

// processName is the only argument of a job's process, in place of the program's name.
const processName = "capline-gpu"

// As with a sandbox, this works in any program that can lend a GPU, with no line in its main.
func init() {
	if len(os.Args) == 1 && os.Args[0] == processName {
		// A terminal or a service manager signals the whole family, and a worker that is told to stop finishes its work.
		signal.Ignore(os.Interrupt, syscall.SIGTERM)
		new(server).serve(os.Stdin, os.Stdout)
	}
}

// A server is the process's side.
type server struct {
	device  atomic.Pointer[cuda.Device]
	backend *backend.Backend
	// share is that of the last request.
	share float64
}

// serve exits as soon as the parent closes the input, even in the middle of a request, and the GPU is then free.
func (s *server) serve(in io.Reader, out io.Writer) {
	requests := make(chan request, 1)
	go func() {
		for decoder := gob.NewDecoder(in); ; {
			var r request
			if decoder.Decode(&r) != nil {
				break
			}
			requests <- r
		}
		if device := s.device.Load(); device != nil {
			device.Close()
		}
		os.Exit(0)
	}()
	encoder := gob.NewEncoder(out)
	for r := range requests {
		var a answer
		if err := s.answer(r, &a); err != nil {
			a = answer{Failure: failureOf(err)}
		}
		_ = encoder.Encode(a) // If the parent has gone, so has the input.
	}
}

func (s *server) answer(r request, a *answer) error {
	s.share = r.Share
	if r.Open != nil {
		return s.open(r.Open, a)
	}
	batch := make([]tensorop.Work, len(r.Batch))
	for i, work := range r.Batch {
		list, err := decodeList(work.List)
		if err != nil {
			return err
		}
		batch[i] = tensorop.Work{Seat: work.Seat, Fresh: work.Fresh, List: list}
	}
	fetched, took, err := s.backend.Run(context.Background(), batch)
	for _, numbers := range fetched {
		a.Fetched = append(a.Fetched, tensorop.AsBytes(numbers))
	}
	a.Took = took
	return err
}

func (s *server) open(o *opening, a *answer) error {
	device, err := cuda.Open()
	if err != nil {
		return err
	}
	s.device.Store(device)
	a.Info, a.PID = device.Info, device.PID()
	g, err := backend.NewGPU(&limited{Device: device, left: o.Memory, sizes: map[uint64]int64{}}, device.Capability, device.Processors)
	if err != nil {
		return err
	}
	g.Rest = func(worked, idle time.Duration) { time.Sleep(restAfter(worked, s.share) - idle) }
	model, data, err := o.load()
	if err != nil {
		return backend.Decline(err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	s.backend, err = g.Open(model, data, rand.New(rand.NewChaCha8(seed)))
	return err
}

// restAfter is how long the GPU must be idle after a spell of work, to keep to a share of its time.
func restAfter(worked time.Duration, share float64) time.Duration {
	return time.Duration(float64(worked) * (1 - share) / share)
}

func (o *opening) load() (_ *tensorop.Model, data []byte, _ error) {
	if o.SelfTest {
		model, data := selfTest()
		return model, data, nil
	}
	model := &tensorop.Model{Bounds: o.Bounds}
	for _, encoded := range o.Start {
		list, err := decodeList(encoded)
		if err != nil {
			return nil, nil, err
		}
		model.Start = append(model.Start, list)
	}
	if o.Bounds.DataSize == 0 {
		return model, nil, nil
	}
	file, err := os.Open(o.DataPath)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }() // The mapping outlasts it.
	data, err = mmap.Map(file, mmap.RDONLY, 0)
	return model, data, err
}

func decodeList(encoded []byte) (tensorop.List, error) {
	list, rest, ok := tensorop.CutList(encoded)
	if !ok || len(rest) > 0 {
		return list, backend.Decline(errors.New("a list of operations is malformed"))
	}
	return list, nil
}

// A limited device refuses more memory than the volunteer lends.
type limited struct {
	*cuda.Device
	left  int64
	sizes map[uint64]int64
}

func (l *limited) Alloc(bytes int64) (uint64, error) {
	size := asAllocated(bytes)
	if size > l.left {
		return 0, fmt.Errorf("%w within --gpu-memory", cuda.ErrNoMemory)
	}
	at, err := l.Device.Alloc(bytes)
	if err == nil {
		l.left, l.sizes[at] = l.left-size, size
	}
	return at, err
}

func (l *limited) Free(at uint64) {
	l.left += l.sizes[at]
	delete(l.sizes, at)
	l.Device.Free(at)
}

// asAllocated rounds a size up to the driver's pages.
func asAllocated(bytes int64) int64 {
	const page = 2 << 20
	return (bytes + page - 1) / page * page
}
