package peers

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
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

	// The link's lock guards these until ended is closed.
	records          []byte
	wanted, answered bool
	ended            chan struct{}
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
			if silences++; silences == l.spellsToPing() {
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
	l.mu.Lock()
	defer l.mu.Unlock()
	for kind, body := range frames.All() {
		var lent wire.Loan
		if kind != wire.KindLoan || lent.Decode(body) != nil {
			return false
		}
		var askedAt time.Time
		if loan := l.open[lent.ID]; loan != nil {
			if askedAt, loan.answered = loan.askedAt, true; loan.wanted {
				loan.records = append(loan.records, lent.Records...)
			}
			if len(lent.Records) == 0 {
				l.failed = loan
			}
			delete(l.open, lent.ID)
			l.end(loan)
		} else if lent.ID == l.pingID {
			askedAt = l.pingedAt
		}
		if askedAt.After(l.answeredUpTo) {
			l.answeredUpTo = askedAt
		}
	}
	return true
}

func (l *link) end(loan *loan) {
	l.room.Release(loan.weight)
	close(loan.ended)
}

// close also ends the wait of all who borrow on the link.
func (l *link) close() {
	l.out.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, loan := range l.open {
		l.end(loan)
	}
	l.open = nil
}

// borrow appends the records that are lent, which have about so many bytes, to dst.
func (l *link) borrow(ctx context.Context, dst []byte, job supply.Job, groups []uint32, bytes int) ([]byte, error) {
	weight := min(max(int64(bytes), lentAtOnce/loansAtOnce), lentAtOnce)
	if err := l.room.Acquire(ctx, weight); err != nil {
		return dst, err
	}
	loan := &loan{job: job, group: groups[0], weight: weight, askedAt: time.Now(), records: dst, wanted: true, ended: make(chan struct{})}
	l.queue(loan, groups)
	select {
	case <-loan.ended:
		if !loan.answered {
			return dst, net.ErrClosed
		}
		return loan.records, nil
	case <-ctx.Done():
		l.mu.Lock()
		defer l.mu.Unlock()
		loan.wanted = false
		return dst, ctx.Err()
	}
}

func (l *link) queue(loan *loan, groups []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		l.end(loan)
		return
	}
	if len(l.queued) == 0 {
		l.rounds.enter(l)
	}
	l.lastID++
	l.open[l.lastID] = loan
	l.queued = (&wire.Borrow{ID: l.lastID, Job: loan.job.ID, Manifest: loan.job.Manifest, Groups: groups}).Append(l.queued)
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
	if loan, l.failed = l.failed, nil; loan != nil {
		return loan
	}
	for _, loan := range l.open {
		if l.answeredUpTo.Sub(loan.askedAt) >= passedOverBy {
			return loan
		}
	}
	return nil
}
