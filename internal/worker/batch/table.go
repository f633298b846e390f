package batch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/worker/tensorop"
)

// A table is the seats of one back end, and the goroutine that serves them.
type table struct {
	Source
	batcher *Batcher
	alone   bool
	// changed wakes its goroutine, and closed is closed once that has ended.
	changed, closed chan struct{}

	// The batcher's lock guards these. abandon is set while a batch runs, and ends it. failure is set once it takes no more.
	seats              []*Seat
	abandon            context.CancelFunc
	failure            error
	onDevice, declined bool

	// Only its goroutine uses these. lastTook is the time of the last batch.
	backend  tensorop.Backend
	lastTook time.Duration
}

const (
	// leastPatience is how long a batch waits at least for the documents whose modules are still at work.
	leastPatience = time.Millisecond
	// deviceIdleTime is how long a device keeps a model that no document uses, unless another needs its place.
	deviceIdleTime = 10 * time.Second
)

func (b *Batcher) newTable(source Source, alone bool) *table {
	var idle []*table
	for _, other := range slices.Clone(b.tables) {
		if len(other.seats) == 0 && !alone {
			other.retire(tensorop.ErrLost)
			other.wake()
			idle = append(idle, other)
		}
	}
	t := &table{Source: source, batcher: b, alone: alone, changed: make(chan struct{}, 1), closed: make(chan struct{})}
	b.tables = append(b.tables, t)
	go func() {
		for _, other := range idle {
			<-other.closed
		}
		t.serve()
	}()
	return t
}

func (t *table) wake() {
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// retire fails the requests that wait, and all later ones. The caller holds the lock.
func (t *table) retire(why error) {
	if t.failure != nil {
		return
	}
	t.failure, t.batcher.tables = why, slices.DeleteFunc(t.batcher.tables, func(other *table) bool { return other == t })
	for _, s := range t.seats {
		if s.request != nil {
			s.request.done <- outcome{err: why}
			s.request = nil
		}
	}
}

func (t *table) serve() {
	defer close(t.closed)
	for t.gather() {
		t.runBatch()
	}
	if t.backend != nil {
		t.backend.Close()
	}
}

// gather waits until every seat has a request, or some have waited long enough. It returns false once the table is retired.
func (t *table) gather() bool {
	var patience <-chan time.Time
	for {
		t.batcher.mu.Lock()
		seated, waiting, retired := len(t.seats), 0, t.failure != nil
		for _, s := range t.seats {
			if s.request != nil {
				waiting++
			}
		}
		t.batcher.mu.Unlock()
		var idle <-chan time.Time
		switch {
		case retired:
			return false
		case seated == 0:
			idle = time.After(deviceIdleTime)
		case waiting == seated:
			return true
		case waiting > 0 && patience == nil:
			patience = time.After(max(leastPatience, t.lastTook/4))
		}
		select {
		case <-t.changed:
		case <-patience:
			return true
		case <-idle:
			t.batcher.mu.Lock()
			if len(t.seats) == 0 {
				t.retire(tensorop.ErrLost)
			}
			t.batcher.mu.Unlock()
		}
	}
}

// A keeper is a back end that frees the workspaces of the seats which are no longer taken.
type keeper interface{ Keep(seats []int) }

func (t *table) runBatch() {
	b := t.batcher
	ctx, abandon := context.WithCancel(b.ctx)
	defer abandon()
	b.mu.Lock()
	t.abandon = abandon
	retired := t.failure != nil
	b.mu.Unlock()
	if retired {
		return
	}
	t.openDevice(ctx)
	if !t.onDevice {
		// Modules that were ahead in the queue add their lists meanwhile.
		if b.turns.Acquire(ctx, 1) != nil {
			return // It was abandoned.
		}
		defer b.turns.Release(1)
	}
	var requests []*request
	var batch []tensorop.Work
	var seated []int
	b.mu.Lock()
	for _, s := range t.seats {
		if seated = append(seated, s.number); s.request != nil {
			requests, batch = append(requests, s.request), append(batch, s.request.Work)
		}
	}
	b.mu.Unlock()

	fetched, took, err := t.run(ctx, batch, seated)

	b.mu.Lock()
	defer b.mu.Unlock()
	t.abandon, t.lastTook = nil, took
	whole := 0.0
	for _, r := range requests {
		whole += r.cost
	}
	for _, s := range t.seats {
		i := slices.Index(requests, s.request)
		s.shared = s.shared || t.onDevice || i >= 0 && len(batch) > 1 || err != nil && (i < 0 || len(seated) > 1)
		if i >= 0 && err == nil {
			s.request.done <- outcome{fetched: slices.Clone(fetched[i]), charged: time.Duration(float64(took) * s.request.cost / max(whole, 1))}
			s.request = nil
		}
	}
	if err != nil {
		t.retire(err)
	}
}

func (t *table) run(ctx context.Context, batch []tensorop.Work, seated []int) (fetched [][]float32, took time.Duration, err error) {
	if len(batch) == 0 { // Its documents have left.
		return nil, 0, nil
	}
	if t.backend == nil {
		backend, err := t.Processor(ctx)
		if err != nil {
			return nil, 0, err
		}
		t.backend = backend
	}
	if k, ok := t.backend.(keeper); ok {
		k.Keep(seated)
	}
	if !t.onDevice {
		return t.backend.Run(ctx, batch)
	}
	// The clock may stand in for a device's own time, since only the processors find that a document has run out of it.
	ctx, stop := context.WithTimeout(ctx, tensorop.Allowed(batch))
	defer stop()
	switch fetched, took, err = t.backend.Run(ctx, batch); {
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		err = tensorop.ErrOverrun
	case err != nil:
		err = fmt.Errorf("%w: %w", tensorop.ErrLost, err)
	}
	return fetched, took, err
}

func (t *table) openDevice(ctx context.Context) {
	device := t.batcher.device
	if t.backend != nil || device == nil || t.alone {
		return
	}
	backend, err := device.Open(ctx, t.Job, t.Model)
	t.batcher.mu.Lock()
	defer t.batcher.mu.Unlock()
	t.onDevice, t.declined = err == nil, err != nil
	if t.onDevice {
		t.backend = backend
	}
}
