package supply

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	// MaxLent is the most bytes of records in one loan. For records that large, a request to the store adds little.
	MaxLent = 1 << 20
	// usualLent is the most that a loan asks for, in average records. The rest of MaxLent is for those above the average.
	usualLent = MaxLent * 3 / 4

	// A detour is a batch that goes round its keeper. They are few unless the store is slow, and then it is better spent on the keepers' loads.
	detoursAtOnce, detoursWaiting = 2, 32
	// auditEvery is how many tendings pass between two comparisons of a lent record with the store's.
	auditEvery = int64(time.Second / tendEvery)
)

// Keepers divides jobs' packs among placers.
type Keepers interface {
	// Of returns the keeper of a pack, or nil if that is this placer.
	Of(job ident.Job, number int) Keeper
	// Others counts the keepers besides this placer.
	Others() int
}

// A Keeper is another placer's cache. It is not trusted.
type Keeper interface {
	// Lend appends what that placer's Supply.Lend does.
	Lend(ctx context.Context, dst []byte, job Job, groups []uint32) ([]byte, error)
	// Shun takes its packs from it for a long time.
	Shun(reason string)
}

// alone is the Keepers of a placer that shares nothing.
type alone struct{}

func (alone) Of(ident.Job, int) Keeper { return nil }
func (alone) Others() int              { return 0 }

// TryLend is TryAppend for another placer, up to MaxLent. If it returns false, call Lend.
func (s *Supply) TryLend(dst []byte, job Job, groups []uint32) ([]byte, bool) {
	return s.tryAppend(dst, job, groups, MaxLent)
}

// Lend is TryLend that waits for the store. If that fails it, it appends nothing.
func (s *Supply) Lend(ctx context.Context, dst []byte, job Job, groups []uint32) []byte {
	h := NewBatch(job, groups)
	h.room.limit, h.isLoan = MaxLent, true
	err := s.batches.run(ctx, func(ctx context.Context) error { return s.gather(ctx, h) })
	if full := h.appendTo(dst); err == nil {
		return full
	}
	return dst
}

// A History is what has befallen a machine's batch, which may be read as several Batches in turn.
type History struct {
	// Again tells that it was sent before.
	Again bool
	// waited sums its slow loans from each keeper.
	waited map[Keeper]time.Duration
	mu     sync.Mutex
}

func (h *History) waitedFor(keeper Keeper) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.waited[keeper]
}

func (h *History) noteWait(keeper Keeper, total time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waited == nil {
		h.waited = map[Keeper]time.Duration{}
	}
	h.waited[keeper] = max(h.waited[keeper], total)
}

// Borrow fills in the records that keepers will lend. A keeper that fails has a successor, which is asked in turn.
//
// A placer cannot tell a forged record from a true one, but its machine can, and then asks again. So a batch that is
// sent again is left to the store, unless others are going that way: after a stall the whole fleet asks again.
func (s *Supply) Borrow(ctx context.Context, h *Batch, history *History) {
	if s.keepers.Others() == 0 || history.Again && s.detours.present.used.Load() < detoursAtOnce {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	in := s.known(h.job)
	if in == nil {
		slow := time.AfterFunc(probeTime, func() { s.probeFailed.Store(true) })
		in, _ = s.open(ctx, h.job) // Complete tries again, and reports a failure.
		slow.Stop()
	}
	if in == nil {
		return
	}
	if !s.askKeepers(ctx, in, h, history) && ctx.Err() == nil {
		s.askKeepers(ctx, in, h, history)
	}
}

func (s *Supply) askKeepers(ctx context.Context, in *input, h *Batch, history *History) (allAnswered bool) {
	var loans errgroup.Group
	var err error
	lenders, most := s.lenders(in, h), max(1, in.fitting(usualLent))
	for keeper, rest := range lenders {
		for delete(lenders, keeper); len(rest) > 0; {
			places := rest[:min(len(rest), most)]
			if rest = rest[len(places):]; len(rest) > 0 || len(lenders) > 0 {
				loans.Go(func() error { return s.borrowFrom(ctx, keeper, in, h, places, history) })
			} else { // Most batches make one loan, and need no goroutine.
				err = s.borrowFrom(ctx, keeper, in, h, places, history)
			}
		}
	}
	return loans.Wait() == nil && err == nil
}

// isDetour reports whether completing a batch would go round a keeper that has not declined it.
func (s *Supply) isDetour(h *Batch) bool {
	if s.keepers.Others() == 0 || h.declined.Load() {
		return false
	}
	in := s.known(h.job)
	return in == nil || len(s.lenders(in, h)) > 0
}

// lenderOf returns the keeper to ask for a pack's records, or nil if there is none.
func (s *Supply) lenderOf(f *shelf) Keeper {
	keeper := s.keepers.Of(f.input.job.ID, f.number)
	if keeper == nil || !f.isLendable() || f.input.breaksOf(keeper).includes(time.Now()) {
		return nil
	}
	return keeper
}

// lenders returns the places in the batch that each keeper should be asked for.
func (s *Supply) lenders(in *input, h *Batch) map[Keeper][]int {
	lenders := map[Keeper][]int{}
	for place, group := range h.groups {
		if f := in.shelfOf(group); h.records[place] == nil && f != nil && !f.isHeld() {
			if keeper := s.lenderOf(f); keeper != nil {
				lenders[keeper] = append(lenders[keeper], place)
			}
		}
	}
	return lenders
}

func (s *Supply) borrowFrom(ctx context.Context, keeper Keeper, in *input, h *Batch, places []int, history *History) (err error) {
	groups := make([]uint32, len(places))
	for i, place := range places {
		groups[i] = h.groups[place]
	}
	lent := newBuffer()
	defer lent.release()
	began, waited := time.Now(), history.waitedFor(keeper)
	ctx, stop := s.whileWorthWaiting(ctx, in.shelfOf(groups[0]), waited)
	defer stop()
	lent.space, err = keeper.Lend(ctx, lent.space[:0], in.job, groups)
	if took := time.Since(began); took > probeTime {
		history.noteWait(keeper, waited+took)
	}
	failed := err == nil && len(lent.space) == 0
	if failed && s.deliversQuickly(in.shelfOf(groups[0])) || err != nil && errors.Is(context.Cause(ctx), errLateKeeper) {
		in.breaksOf(keeper).start(time.Now())
	}
	if err != nil || failed {
		return err
	}
	r, audited := codec.NewReader(lent.space), rand.IntN(len(groups))
	for i, group := range groups {
		data := r.Bytes(MaxLent)
		if len(data) == 0 || !h.room.take(int64(len(data))) {
			h.declined.Store(true)
			continue
		}
		record := newBuffer()
		record.space = append(record.space[:0], data...)
		record.bytes, h.records[places[i]] = record.space, record
		s.borrowed.Add(1)
		if i == audited && s.isAuditDue() {
			go s.audit(keeper, in.shelfOf(group), group, bytes.Clone(data))
		}
	}
	return nil
}

func (s *Supply) isAuditDue() bool {
	last, now := s.auditedAt.Load(), s.tendings.Load()
	return now-last >= auditEvery && s.auditedAt.CompareAndSwap(last, now)
}

// audit catches a keeper that keeps forging. Machines would notice each time, but at the price of a new connection.
func (s *Supply) audit(keeper Keeper, f *shelf, group uint32, lent []byte) {
	ctx, cancel := context.WithTimeout(s.ctx, storeTimeout)
	defer cancel()
	stored, err := s.readRanged(ctx, f, group, &quota{limit: pack.MaxRecord})
	if err != nil {
		return
	}
	defer stored.release()
	if !bytes.Equal(stored.bytes, lent) {
		keeper.Shun("it lent a record that is not the blob store's")
	}
}
