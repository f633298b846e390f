package placer

import (
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/placer/bids"
)

// A capacity counts the bytes that all connections together hold for one purpose.
type capacity struct {
	limit int64
	used  atomic.Int64
}

// take reserves n bytes if they fit.
func (b *capacity) take(n int) bool {
	if b.used.Add(int64(n)) > b.limit {
		b.give(n)
		return false
	}
	return true
}

func (b *capacity) give(n int) { b.used.Add(-int64(n)) }

// tight reports that it is time to stop being patient with those who hold the capacity.
func (b *capacity) tight() bool { return b.used.Load() > b.limit/2 }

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

// A pacer slows one connection that floods. That connection is left unread, and TCP pushes back on the sender.
type pacer struct {
	// owed is the cost that has been charged since debt was last called.
	owed atomic.Int64
	// paidUpTo is the time by which the connection's earlier frames will have been paid for.
	paidUpTo bids.Moment
}

// charge is safe for concurrent use.
func (p *pacer) charge(cost time.Duration) { p.owed.Add(int64(cost)) }

// debt returns how long the connection must rest before its next frame is handled.
func (p *pacer) debt(now bids.Moment) time.Duration {
	p.paidUpTo = max(p.paidUpTo, now) + time.Duration(p.owed.Swap(0))
	return p.paidUpTo - now - burstAllowance
}

// largestPooled keeps the rare huge buffer from staying in the pool.
const largestPooled = 1 << 20

type buffer struct{ bytes []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func newBuffer() *buffer { return buffers.Get().(*buffer) }

func (b *buffer) release() { b.releaseTo(&buffers) }

func (b *buffer) releaseTo(pool *sync.Pool) {
	if cap(b.bytes) <= largestPooled {
		b.bytes = b.bytes[:0]
		pool.Put(b)
	}
}
