package peers

import (
	"context"
	"net"
	"sync"

	"capline/internal/proto/wire"
)

// A link is a connection on which this placer borrows.
type link struct {
	out *wire.Sender
	// closed is closed when no more loans will come.
	closed chan struct{}

	mu      sync.Mutex
	lastID  uint64
	awaited map[uint64]*loan
	frame   []byte
}

// A loan is awaited until the link's reader appends to its records.
type loan struct {
	records []byte
	arrived chan struct{}
}

func newLink(conn net.Conn) *link {
	l := &link{out: wire.NewSender(conn), closed: make(chan struct{}), awaited: map[uint64]*loan{}}
	go l.read(conn)
	return l
}

func (l *link) read(conn net.Conn) {
	defer close(l.closed)
	defer l.out.Close()
	for in := wire.NewReader(conn, wire.LinkBuffer, maxFrame); ; {
		batch, err := in.Next()
		if err != nil {
			return
		}
		for kind, body := range batch.All() {
			var lent wire.Loan
			if kind != wire.KindLoan || lent.Decode(body) != nil {
				return
			}
			l.settle(&lent)
		}
	}
}

func (l *link) settle(lent *wire.Loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if awaited := l.awaited[lent.ID]; awaited != nil {
		delete(l.awaited, lent.ID)
		awaited.records = append(awaited.records, lent.Records...)
		close(awaited.arrived)
	}
}

// borrow appends the records that are lent to dst.
func (l *link) borrow(ctx context.Context, dst []byte, ask wire.Borrow) (_ []byte, err error) {
	awaited := &loan{records: dst, arrived: make(chan struct{})}
	l.mu.Lock()
	l.lastID++
	ask.ID, l.awaited[l.lastID] = l.lastID, awaited
	l.frame = ask.Append(l.frame[:0])
	l.out.Send(l.frame)
	l.mu.Unlock()
	select {
	case <-awaited.arrived:
		return awaited.records, nil
	case <-l.closed:
		err = net.ErrClosed
	case <-ctx.Done():
		err = ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.awaited, ask.ID)
	return dst, err
}

func (l *link) isOpen() bool {
	select {
	case <-l.closed:
		return false
	default:
		return true
	}
}
