package peers

import (
	"context"
	"net"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/placer/supply"
	"capline/internal/proto/wire"
)

const (
	// maxFrame is the most that a keeper sends in one frame.
	maxFrame = supply.MaxLent + 4<<10
	// fullWrite is how many bytes of loans are written without waiting for the rest of their round.
	fullWrite = 256 << 10
	// pulseEvery is well within the time after which a keeper is gone.
	pulseEvery = 2 * spell
	// writePatience ends the link of a borrower that has stopped reading.
	writePatience = time.Minute
)

// Serve lends from a placer's cache to the peer on conn, until that or ctx ends.
func Serve(ctx context.Context, conn net.Conn, own *supply.Supply) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	out, waiting := &outbox{conn: conn, writing: make(chan struct{}, 1)}, make(chan struct{}, loansAtOnce)
	go out.pulse(ctx)
	var records []byte
	var groups []uint32
	for in := wire.NewReader(conn, wire.LinkBuffer, wire.LinkBuffer); ; out.flush() {
		batch, err := in.Next()
		if err != nil {
			return
		}
		for kind, body := range batch.All() {
			asked := wire.Borrow{Groups: groups}
			if kind != wire.KindBorrow || asked.Decode(body) != nil {
				return
			}
			id, job, atHand := asked.ID, supply.Job{ID: asked.Job, Manifest: asked.Manifest}, false
			if records, atHand = own.TryLend(records[:0], job, asked.Groups); atHand {
				if groups = asked.Groups; out.add(id, records) >= fullWrite {
					out.flush()
				}
				continue
			}
			groups = nil
			waiting <- struct{}{}
			go func(groups []uint32) {
				defer func() { <-waiting }()
				out.add(id, own.Lend(ctx, nil, job, groups))
				out.flush()
			}(asked.Groups)
		}
		if cap(records) > 4*fullWrite {
			records = nil
		}
	}
}

// An outbox gathers loans into writes. Unlike a wire.Sender it makes its callers wait for a slow borrower, and keeps the link.
type outbox struct {
	conn net.Conn
	// writing is held by the one who writes, and who owns spare.
	writing chan struct{}
	spare   []byte

	mu     sync.Mutex
	queued []byte
}

// pulse says that the keeper is alive, even when it is too busy to get to a ping. Go runs a goroutine that a timer has woken
// ahead of those that the network has, and on a starved placer those wait for seconds.
func (o *outbox) pulse(ctx context.Context) {
	for sleep.For(ctx, sleep.ToBeat(pulseEvery)) {
		o.add(pulseID, nil)
		o.flush()
	}
}

// add returns how many bytes are queued.
func (o *outbox) add(id uint64, records []byte) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queued = (&wire.Loan{ID: id, Records: records}).Append(o.queued)
	return len(o.queued)
}

// flush returns once all that was added before it has been written, or the connection is closed.
func (o *outbox) flush() {
	o.writing <- struct{}{}
	defer func() { <-o.writing }()
	o.mu.Lock()
	o.spare, o.queued = o.queued, o.spare[:0]
	o.mu.Unlock()
	if len(o.spare) == 0 {
		return
	}
	_ = o.conn.SetWriteDeadline(time.Now().Add(writePatience)) // the write reports a closed connection
	if _, err := o.conn.Write(o.spare); err != nil {
		_ = o.conn.Close()
	}
	if cap(o.spare) > 4*fullWrite {
		o.spare = nil
	}
}
