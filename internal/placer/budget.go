package placer

import (
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/placer/lottery"
)

// A budget counts the bytes that all connections together hold for one purpose.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take reserves n bytes if they fit.
func (b *budget) take(n int) bool {
	if b.used.Add(int64(n)) > b.limit {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) give(n int) { b.used.Add(-int64(n)) }

// tight reports that it is time to stop being patient with those who hold the budget.
func (b *budget) tight() bool { return b.used.Load() > b.limit/2 }

// What a connection's frames cost it in time. An honest machine waits for a commit between requests,
// and never notices.
const (
	frameCost   = 500 * time.Microsecond
	beatCost    = 100 * time.Millisecond
	moduleCost  = 250 * time.Millisecond
	refusalCost = 500 * time.Millisecond
	// burstAllowance is the cost that a quiet connection may run up at once.
	burstAllowance = time.Second
)

// A pacer slows one connection that floods. Only that connection's reader waits, and TCP pushes back on the sender.
type pacer struct {
	// owed is cost that others have charged, such as for a refusal.
	owed atomic.Int64
	// paidUpTo is the time by which the connection's frames so far will have been paid for.
	paidUpTo lottery.Moment
}

// charge adds a frame's cost, and returns how long the reader must wait before it handles the frame.
func (p *pacer) charge(cost time.Duration, now lottery.Moment) time.Duration {
	p.paidUpTo = max(p.paidUpTo, now) + cost + time.Duration(p.owed.Swap(0))
	return p.paidUpTo - now - burstAllowance
}

// largestPooled keeps the rare huge buffer from staying in the pool.
const largestPooled = 1 << 20

type buffer struct{ bytes []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func newBuffer() *buffer { return buffers.Get().(*buffer) }

func (b *buffer) release() {
	if cap(b.bytes) <= largestPooled {
		b.bytes = b.bytes[:0]
		buffers.Put(b)
	}
}
