// Package batch gathers the tensor operations of several documents, and has one back end do them together.
//
// Each document's module runs in a sandbox of its own, and sends a list whenever it needs a result. A batch has the
// lists of one job. journal/batching.md has the measurements.
package batch

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/proto/ident"
	"capline/internal/worker/tensorop"
)

// A Device has back ends that are not this machine's processors.
type Device interface {
	// Open may decline, with any error. The processors then do the work.
	Open(ctx context.Context, job ident.Job, m *tensorop.Model) (tensorop.Backend, error)
	// Seats is how many of a job's documents it wants at once, or 0 if it would decline. It does not wait.
	Seats(job ident.Job, m *tensorop.Model) int
}

// A Source is what a document is of. Only documents of the same Job and Model are ever batched.
type Source struct {
	Job   ident.Job
	Model *tensorop.Model
	// Processor opens a back end on the processors. Its Run must fail with tensorop.ErrOverrun when that is due.
	Processor func(ctx context.Context) (tensorop.Backend, error)
}

// A Batcher has some cores, on which its calls' modules and its batches take turns. So however many documents it seats,
// and whatever their modules do, they use no more than those. It needs no closing.
type Batcher struct {
	ctx    context.Context
	device Device
	// turns has a unit for each core that is free.
	turns *semaphore.Weighted

	mu     sync.Mutex
	cores  int
	tables []*table
}

// mostCores is more than any batcher has.
const mostCores = 1 << 16

// New returns one with a core for one turn at a time. Its back ends get the values of ctx, such as its brake. The device may be nil.
func New(ctx context.Context, device Device) *Batcher {
	b := &Batcher{ctx: context.WithoutCancel(ctx), device: device, turns: semaphore.NewWeighted(mostCores), cores: 1}
	b.turns.TryAcquire(mostCores - 1)
	return b
}

// SetCores changes how many turns are taken at once. It lowers that only as far as cores are free.
func (b *Batcher) SetCores(cores int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; b.cores < cores; b.cores++ {
		b.turns.Release(1)
	}
	for b.cores > max(cores, 1) && b.turns.TryAcquire(1) {
		b.cores--
	}
}

type key struct{}

// With returns a context whose calls of modules go to the batcher.
func With(ctx context.Context, b *Batcher) context.Context { return context.WithValue(ctx, key{}, b) }

// Of returns a context's batcher, or else a new one.
func Of(ctx context.Context) *Batcher {
	if b, ok := ctx.Value(key{}).(*Batcher); ok {
		return b
	}
	return New(ctx, nil)
}

// A Seat is one call's place at a back end, where it has a workspace. One goroutine uses it.
type Seat struct {
	table  *table
	number int
	// hasTurn is set while its module may run, and used once it has sent a list.
	hasTurn, used bool
	// The batcher's lock guards the rest. request is nil unless it waits.
	request *request
	shared  bool
}

type request struct {
	tensorop.Work
	cost float64
	done chan outcome
}

type outcome struct {
	fetched []float32
	charged time.Duration
	err     error
}

// Sit gives a call a seat, which it must leave, once its module may run. One that sits alone shares no batch, and is on the processors.
func (b *Batcher) Sit(ctx context.Context, source Source, alone bool) (*Seat, error) {
	if b.turns.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	// A table that the device once declined would otherwise keep its job on the processors for as long as documents came.
	wanted := Caller{Job: source.Job, Model: source.Model}.DeviceSeats(b.device) > 0
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.IndexFunc(b.tables, func(t *table) bool {
		return t.Job == source.Job && t.Model == source.Model && !t.alone && (!t.declined || !wanted)
	})
	var t *table
	if i >= 0 && !alone {
		t = b.tables[i]
	} else {
		t = b.newTable(source, alone)
	}
	s := &Seat{table: t, hasTurn: true}
	for slices.ContainsFunc(t.seats, func(other *Seat) bool { return other.number == s.number }) {
		s.number++
	}
	t.seats = append(t.seats, s)
	return s, nil
}

func (s *Seat) endTurn() {
	if s.hasTurn {
		s.hasTurn = false
		s.table.batcher.turns.Release(1)
	}
}

// Renew has the next list begin in a fresh workspace, as a seat's first does.
func (s *Seat) Renew() { s.used = false }

// Run has a list done, of which the cost is given. It returns what that fetched, and the document's share of the batch's time.
// After any error the seat's workspace is lost.
func (s *Seat) Run(ctx context.Context, list tensorop.List, cost tensorop.Cost, left time.Duration) (fetched []float32, charged time.Duration, _ error) {
	t := s.table
	t.batcher.mu.Lock()
	if t.failure != nil {
		t.batcher.mu.Unlock()
		return nil, 0, t.failure
	}
	r := &request{Work: tensorop.Work{Seat: s.number, Fresh: !s.used, Left: left, List: list}, cost: cost.Alone(), done: make(chan outcome, 1)}
	s.request, s.used = r, true
	t.batcher.mu.Unlock()
	s.endTurn()
	t.wake()
	select {
	case o := <-r.done:
		s.hasTurn = t.batcher.turns.Acquire(ctx, 1) == nil
		if s.hasTurn {
			return o.fetched, o.charged, o.err
		}
	case <-ctx.Done():
	}
	return nil, 0, context.Cause(ctx)
}

// Leave gives the seat up. It reports whether the call's time, or the loss of its workspace, may be due to other
// documents or to a device.
func (s *Seat) Leave() (shared bool) {
	t := s.table
	s.endTurn()
	t.batcher.mu.Lock()
	t.seats = slices.DeleteFunc(t.seats, func(other *Seat) bool { return other == s })
	if t.abandon != nil && len(t.seats) == 0 {
		t.abandon()
		t.retire(tensorop.ErrLost)
	}
	last := len(t.seats) == 0 && !t.onDevice
	if last {
		t.retire(tensorop.ErrLost)
	}
	shared = s.shared
	t.batcher.mu.Unlock()
	t.wake()
	if last {
		<-t.closed // Its back end is then free for the next call, and its core too.
	}
	return shared
}
