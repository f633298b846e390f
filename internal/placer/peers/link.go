package peers

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/sleep"
	"capline/internal/placer/supply"
	"capline/internal/proto/wire"
)

const (
	// A keeper that owes a loan is pinged after one silent spell, and any is gone after goneAfter in a row. The link's reader
	// counts them, each time having found its socket empty, so a borrower that is itself slow or paused blames nobody.
	spell     = 500 * time.Millisecond
	goneAfter = 6
	// trickle is how much of an unfinished frame must come in a spell to break the silence.
	trickle = 32 << 10
	// passedOverBy is how much later than an open loan another must have been asked for, and answered, to show that
	// the keeper is not just behind.
	passedOverBy = 2 * time.Second

	// pulseID is that of a loan that nobody asked for, by which a keeper shows that it is alive.
	pulseID = 0

	// A link has at most loansAtOnce open, and at most about lentAtOnce bytes.
	loansAtOnce, lentAtOnce = 4096, 64 << 20
)

var (
	errSilent    = errors.New("it has gone silent")
	errMalformed = errors.New("it sent something that is no loan")
)

// A link is a connection on which this placer borrows.
type link struct {
	conn   net.Conn
	out    *wire.Sender
	rounds *rounds
	room   *semaphore.Weighted

	mu     sync.Mutex
	lastID uint64
	// open is nil once the link has closed.
	open map[uint64]*loan
	// queued has the frames for the next round.
	queued []byte
	pingID uint64
	// answeredUpTo is the latest time at which something was asked that the keeper has answered.
	pingedAt, answeredUpTo time.Time
	// failed is a loan for which the keeper had nothing.
	failed *loan
}

// A loan is open until the keeper answers, even if nobody waits for it any more.
type loan struct {
	job     supply.Job
	group   uint32
	weight  int64
	askedAt time.Time
	// then is called once, without the link's lock. The records are valid only during the call, and nil if the link has closed.
	then func(records []byte)
}

func newLink(conn net.Conn, rounds *rounds) *link {
	return &link{conn: conn, out: wire.NewSender(conn), rounds: rounds, room: semaphore.NewWeighted(lentAtOnce), open: map[uint64]*loan{}}
}

type countingReader struct {
	io.Reader
	count int
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count += n
	return n, err
}

// read hands out loans until the link closes or the keeper is gone. It calls alive at the keeper's first answer.
func (l *link) read(alive func()) error {
	defer l.close()
	alive = sync.OnceFunc(alive)
	source := &countingReader{Reader: l.conn}
	in := wire.NewReader(source, wire.LinkBuffer, maxFrame)
	l.ping()
	for silences := 0; silences < goneAfter; source.count = 0 {
		if err := l.conn.SetReadDeadline(time.Now().Add(sleep.ToBeat(spell))); err != nil {
			return err
		}
		answered := false
		batch, err := in.Next()
		for ; err == nil; batch, err = in.Next() {
			if answered = true; !l.settle(batch) {
				return errMalformed
			}
			alive()
		}
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return err
		case answered || source.count >= trickle:
			silences = 0
		default:
			silences++
			if silences == l.spellsToPing() {
				l.ping()
			}
		}
	}
	return errSilent
}

// spellsToPing leaves a keeper that owes nothing to its pulses.
func (l *link) spellsToPing() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) > 0 {
		return 1
	}
	return int(pulseEvery/spell) + 1
}

func (l *link) ping() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	l.pingID, l.pingedAt = l.lastID, time.Now()
	l.out.Send((&wire.Borrow{ID: l.pingID}).Append(nil))
}

// settle reports whether the frames were well formed.
func (l *link) settle(frames wire.Batch) bool {
	for kind, body := range frames.All() {
		var lent wire.Loan
		if kind != wire.KindLoan || lent.Decode(body) != nil {
			return false
		}
		if len(lent.Records) == 0 {
			lent.Records = []byte{} // an answer, though an empty one
		}
		if loan := l.noteAnswer(&lent); loan != nil {
			l.end(loan, lent.Records)
		}
	}
	return true
}

// noteAnswer returns the loan that is now closed, if there is one.
func (l *link) noteAnswer(lent *wire.Loan) *loan {
	l.mu.Lock()
	defer l.mu.Unlock()
	var askedAt time.Time
	loan := l.open[lent.ID]
	if loan != nil {
		if askedAt = loan.askedAt; len(lent.Records) == 0 {
			l.failed = loan
		}
		delete(l.open, lent.ID)
	} else if lent.ID == l.pingID {
		askedAt = l.pingedAt
	}
	if askedAt.After(l.answeredUpTo) {
		l.answeredUpTo = askedAt
	}
	return loan
}

func (l *link) end(loan *loan, records []byte) {
	l.room.Release(loan.weight)
	loan.then(records)
}

// close also ends the wait of all who borrow on the link.
func (l *link) close() {
	l.out.Close()
	l.mu.Lock()
	open := l.open
	l.open = nil
	l.mu.Unlock()
	for _, loan := range open {
		l.end(loan, nil)
	}
}

func weightOf(bytes int) int64 { return min(max(int64(bytes), lentAtOnce/loansAtOnce), lentAtOnce) }

// borrow appends the records that are lent, which have about so many bytes, to dst.
func (l *link) borrow(ctx context.Context, dst []byte, job supply.Job, groups []uint32, bytes int) ([]byte, error) {
	if err := l.room.Acquire(ctx, weightOf(bytes)); err != nil {
		return dst, err
	}
	// Whoever sets settled first has dst.
	var settled atomic.Bool
	full, ended := dst, make(chan error, 1)
	queued := l.queue(job, groups, weightOf(bytes), func(records []byte) {
		switch {
		case settled.Swap(true):
		case records == nil:
			ended <- net.ErrClosed
		default:
			full = append(dst, records...)
			ended <- nil
		}
	})
	if !queued {
		return dst, net.ErrClosed
	}
	select {
	case err := <-ended:
		return full, err
	case <-ctx.Done():
		if !settled.Swap(true) {
			return dst, ctx.Err()
		}
		err := <-ended
		return full, err
	}
}

func (l *link) ask(job supply.Job, group uint32, bytes int, then func(records []byte)) bool {
	return l.room.TryAcquire(weightOf(bytes)) && l.queue(job, []uint32{group}, weightOf(bytes), then)
}

// queue opens a loan for which room has been taken, unless the link has closed.
func (l *link) queue(job supply.Job, groups []uint32, weight int64, then func(records []byte)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		l.room.Release(weight)
		return false
	}
	if len(l.queued) == 0 {
		l.rounds.enter(l)
	}
	l.lastID++
	l.open[l.lastID] = &loan{job: job, group: groups[0], weight: weight, askedAt: time.Now(), then: then}
	l.queued = (&wire.Borrow{ID: l.lastID, Job: job.ID, Manifest: job.Manifest, Groups: groups}).Append(l.queued)
	return true
}

func (l *link) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out.Send(l.queued)
	l.queued = l.queued[:0]
}

// withheld returns a loan that the keeper has failed since the last call, or has passed over. It is nil if there is none.
func (l *link) withheld() (loan *loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	loan, l.failed = l.failed, nil
	if loan != nil {
		return loan
	}
	for _, loan := range l.open {
		if l.answeredUpTo.Sub(loan.askedAt) >= passedOverBy {
			return loan
		}
	}
	return nil
}
