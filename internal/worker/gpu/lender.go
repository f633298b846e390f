// Package gpu lends a machine's NVIDIA GPU to jobs' tensor operations.
//
// Each job gets a new process, and only one has the GPU at a time. The process checks every operation again, writes the
// kernels, and compares them with the processor. The driver runs in a child of that. Ending the two frees the GPU and
// all that a job left there, so that is how a pause, a change of job and every failure are met.
//
// docs/volunteer.md is the manual, and journal/gpu-driver.md has the reasons.
package gpu

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/batch"
	"capline/internal/worker/gpu/cuda"
	"capline/internal/worker/tensorop"
)

// Untested is what users are told wherever they ask for a GPU.
const Untested = "it has never run on a real GPU, only in a simulator"

const (
	// MostSeats documents at once give the smallest model's products enough rows for the largest GPU.
	MostSeats = 64
	// driverBytes is set aside for what the driver itself takes on the GPU, and scratchBytes for the kernels.
	driverBytes, scratchBytes = 384 << 20, 128 << 20
	// LeastMemory has room for those, and for a small model.
	LeastMemory = 2 * (driverBytes + scratchBytes)

	// openTime bounds starting the driver, uploading the data and doing a model's start.
	openTime = 10 * time.Minute
)

// Limits are how much of the GPU is lent.
type Limits struct {
	// Memory is three quarters of the GPU's if it is zero.
	Memory int64
	// Share is the part of the time for which it works. Zero is all.
	Share float64
}

// A Config sets a Lender up.
type Config struct {
	Logger *slog.Logger
	// Faulted, if set, is told of the GPU's first difference or error, before the calls that used it are.
	// Whatever they or earlier ones gave is then in doubt.
	Faulted func(err error)
	// Yields leaves the GPU to other programs while they use it.
	Yields bool
}

// A Lender is a batch.Device. It is safe for concurrent use.
type Lender struct {
	config Config
	info   cuda.Info
	// free has a token while no job has the GPU.
	free   chan struct{}
	rivals *rivals

	mu     sync.Mutex
	limits Limits
	// resumed is nil unless it is paused. It is closed when that ends.
	resumed chan struct{}
	// withheld, crowded and fault each leave jobs to the processors.
	withheld, crowded bool
	fault             error
	session           *session
	own               ownUse
	setbacks          map[ident.Job]setback
	// These are as in a Status.
	batches  int
	declined string
}

var _ batch.Device = (*Lender)(nil)

// Open tries the first GPU that the driver shows, and returns a lender that holds nothing on it.
func Open(ctx context.Context, config Config) (*Lender, error) {
	p, err := startProcess()
	if err != nil {
		return nil, err
	}
	limited, stop := context.WithTimeout(ctx, openTime)
	defer stop()
	a, err := p.ask(limited, request{Open: &opening{SelfTest: true, Memory: scratchBytes}, Share: 1})
	p.end()
	<-p.exited
	if err != nil {
		return nil, cmp.Or(limited.Err(), err)
	}
	l := &Lender{config: config, info: a.Info, free: make(chan struct{}, 1), setbacks: map[ident.Job]setback{}}
	l.config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	l.own.add(a.PID)
	l.free <- struct{}{}
	if config.Yields {
		l.rivals = watchRivals(l)
	}
	return l, nil
}

// Close returns once the GPU is free.
func (l *Lender) Close() {
	l.SetMode(Withheld)
	if l.rivals != nil {
		l.rivals.stop()
	}
	l.awaitFree()
}

func (l *Lender) awaitFree() { l.free <- <-l.free }

// change alters what may keep jobs from the GPU, and takes it from the one that has it if that is due.
func (l *Lender) change(alter func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	alter()
	if s := l.session; s != nil && (!l.lends() || l.resumed != nil || l.memory() != s.memory) {
		s.process.end()
	}
}

func (l *Lender) lends() bool { return !l.withheld && !l.crowded && l.fault == nil }

func (l *Lender) memory() int64 {
	return min(cmp.Or(l.limits.Memory, l.info.Memory/4*3), l.info.Memory)
}

func (l *Lender) share() float64 { return cmp.Or(l.limits.Share, 1) }

// SetLimits takes hold at once. A change of memory starts the documents on the GPU again.
func (l *Lender) SetLimits(limits Limits) { l.change(func() { l.limits = limits }) }

// A Mode says whether jobs get the GPU. All but Lending free it at once.
type Mode int

// The modes.
const (
	Lending Mode = iota
	// Paused has jobs wait for it, as suits a machine whose processors are halted too.
	Paused
	// Withheld leaves them to the processors.
	Withheld
)

// SetMode does not wait for the GPU to be free.
func (l *Lender) SetMode(mode Mode) {
	l.change(func() {
		if l.withheld = mode == Withheld; mode == Paused && l.resumed == nil {
			l.resumed = make(chan struct{})
		} else if mode != Paused && l.resumed != nil {
			close(l.resumed)
			l.resumed = nil
		}
	})
}

// A Status describes a GPU that is lent.
type Status struct {
	Name string `json:"name"`
	// Memory is what is lent, of Total.
	Memory int64   `json:"memory_bytes"`
	Total  int64   `json:"total_bytes"`
	Share  float64 `json:"share"`
	// Working tells that a job has it, and Yielding that it is left to other programs.
	Working  bool `json:"working,omitempty"`
	Yielding bool `json:"yielding,omitempty"`
	// Batches counts those that it has done, and Declined says why it last left a job to the processors.
	Batches  int    `json:"batches"`
	Declined string `json:"declined,omitempty"`
	// Fault says why it is left alone for good.
	Fault string `json:"fault,omitempty"`
}

// Status describes the GPU now.
func (l *Lender) Status() Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := Status{Name: l.info.Name, Memory: l.memory(), Total: l.info.Memory, Share: l.share(), Working: l.session != nil, Yielding: l.crowded}
	s.Batches, s.Declined = l.batches, l.declined
	if l.fault != nil {
		s.Fault = l.fault.Error()
	}
	return s
}

// Seats is how many workspaces fit beside the data and the one that holds the model's start.
func (l *Lender) Seats(job ident.Job, m *tensorop.Model) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seats(job, m)
}

func (l *Lender) seats(job ident.Job, m *tensorop.Model) int {
	if !l.lends() {
		return 0
	}
	room := l.memory() - driverBytes - scratchBytes - asAllocated(int64(m.DataSize))
	seats := int(min(max(0, room/asAllocated(max(1, int64(m.Bytes())))-1), MostSeats))
	s, known := l.setbacks[job]
	if seats == 0 && !known {
		l.setBack(job, setback{most: MostSeats}, errors.New("its model does not fit in the memory that is lent"))
	} else if known && time.Now().Before(s.until) {
		seats = min(seats, s.most)
	}
	return seats
}
