package gate

import (
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
)

// Limits on a shard's queue. A batch is small enough to apply in a few milliseconds, and the queue
// holds a request from each of 130,000 machines.
const (
	fullBytes  = 1 << 20
	fullTurns  = 4096
	maxBatches = 32
	// Calls have room of their own, so that no flood of requests keeps out a merge or a cancellation.
	maxCalls = 4096
)

// A turn is where one request's verdict must go.
type turn struct {
	out     *wire.Sender
	id      uint64
	receipt keys.Receipt
}

// A call is one Shard.Do.
type call struct {
	read func(*shard.State)
	// settled is set by whichever comes first: the entry's end, or the caller's giving up.
	settled atomic.Bool
	done    chan error
}

func (c *call) finish(state *shard.State, err error) {
	if !c.settled.CompareAndSwap(false, true) {
		return
	}
	if err == nil && c.read != nil {
		c.read(state)
	}
	c.done <- err
}

// A batch is the steps of one entry, and those who wait for it.
type batch struct {
	steps []byte
	turns []turn
	calls []*call
	// suspects wait for the entry without being in it. screened has the machines whose turns in it were suspects.
	suspects []suspect
	screened []ident.Machine
	// quickest is the least time that any of the turns says it worked, or zero if none says.
	quickest time.Duration
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) reset() {
	clear(b.turns)
	clear(b.calls)
	b.steps, b.turns, b.calls = b.steps[:0], b.turns[:0], b.calls[:0]
	b.suspects, b.screened, b.quickest = nil, nil, 0
}

func (b *batch) noteWork(worked time.Duration) {
	if worked > 0 && (b.quickest == 0 || worked < b.quickest) {
		b.quickest = worked
	}
}

// spacing is how long after this batch's entry the next should wait.
func (b *batch) spacing() time.Duration {
	return min(max(b.quickest/workPerSpacing, leastSpacing), mostSpacing)
}

// A queue holds the batches that are not proposed yet. Only the last still grows.
type queue struct {
	mu      sync.Mutex
	batches []*batch
	calls   int
	closed  bool
}

// add copies more onto the end of the queue, and reports whether there was room.
func (q *queue) add(more *batch) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || len(more.turns)+len(more.suspects) > 0 && len(q.batches) >= maxBatches || q.calls+len(more.calls) > maxCalls {
		return false
	}
	if n := len(q.batches); n == 0 || len(q.batches[n-1].steps)+len(more.steps) > fullBytes || len(q.batches[n-1].turns) >= fullTurns {
		q.batches = append(q.batches, batches.Get().(*batch))
	}
	last := q.batches[len(q.batches)-1]
	last.steps = append(last.steps, more.steps...)
	last.turns = append(last.turns, more.turns...)
	last.calls = append(last.calls, more.calls...)
	last.suspects = append(last.suspects, more.suspects...)
	last.screened = append(last.screened, more.screened...)
	last.noteWork(more.quickest)
	q.calls += len(more.calls)
	return true
}

// take removes the first batch, if there is one, and tells whether others wait behind it.
func (q *queue) take() (first *batch, backlog bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.batches) == 0 {
		return nil, false
	}
	first = q.batches[0]
	q.batches = q.batches[:copy(q.batches, q.batches[1:])]
	q.calls -= len(first.calls)
	return first, len(q.batches) > 0
}

func (q *queue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}
