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

	// loanBytes is to a request to another placer what requestBytes is to one to the store.
	loanBytes = 16 << 10
	// A detour is a hand that goes round its keeper. They are few unless the store is slow, and then it is better spent on the keepers' loads.
	detoursAtOnce, detoursWaiting = 2, 32
	// One loan in auditEvery has a record compared with the store's.
	auditEvery = 64
)

// Keepers divides jobs' stripes among placers.
type Keepers interface {
	// Of returns the keeper of a stripe, or nil if that is this placer.
	Of(job ident.Job, stripe int) Keeper
	// Others counts the keepers besides this placer.
	Others() int
}

// A Keeper is another placer's cache. It is not trusted.
type Keeper interface {
	// Lend appends what that placer's Supply.Lend does.
	Lend(ctx context.Context, dst []byte, job Job, groups []uint32) ([]byte, error)
	// Shun takes its stripes from it for a long time.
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

// Lend is TryLend that waits for packs to load. It leaves empty the records of packs that have no room, and then
// adds one more empty record: the borrower can read those from the store as cheaply itself.
// If the store has failed it, it appends nothing.
func (s *Supply) Lend(ctx context.Context, dst []byte, job Job, groups []uint32) []byte {
	h := NewHand(job, groups)
	h.room.limit = MaxLent
	err := s.hands.run(ctx, func(ctx context.Context) error { return s.gather(ctx, h, s.readKept) })
	switch full := h.appendTo(dst); {
	case err == nil:
		return full
	case errors.Is(err, errNoRoom):
		return codec.AppendLen(full, 0)
	default:
		return dst
	}
}

// A History is what has befallen a machine's hand, which may be read as several Hands in turn.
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
// A placer cannot tell a forged record from a true one, but its machine can, and then asks again. So a hand that is
// sent again is left to the store, unless others are going that way: after a stall the whole fleet asks again.
func (s *Supply) Borrow(ctx context.Context, h *Hand, history *History) {
	if s.keepers.Others() == 0 || history.Again && s.detours.present.used.Load() < detoursAtOnce {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	k := (*s.stocks.Load())[h.job]
	if k == nil {
		slow := time.AfterFunc(probeTime, func() { s.probeFailed.Store(true) })
		k, _ = s.open(ctx, h.job) // Complete tries again, and reports a failure.
		slow.Stop()
	}
	if k == nil {
		return
	}
	if !s.askKeepers(ctx, k, h, history) && ctx.Err() == nil {
		s.askKeepers(ctx, k, h, history)
	}
}

func (s *Supply) askKeepers(ctx context.Context, k *stock, h *Hand, history *History) (allAnswered bool) {
	var loans errgroup.Group
	var err error
	lenders, most := s.lenders(k, h), max(1, k.fitting(usualLent))
	for keeper, rest := range lenders {
		for delete(lenders, keeper); len(rest) > 0; {
			places := rest[:min(len(rest), most)]
			if rest = rest[len(places):]; len(rest) > 0 || len(lenders) > 0 {
				loans.Go(func() error { return s.borrowFrom(ctx, keeper, k, h, places, history) })
			} else { // Most hands make one loan, and need no goroutine.
				err = s.borrowFrom(ctx, keeper, k, h, places, history)
			}
		}
	}
	return loans.Wait() == nil && err == nil
}

// isLendable reports whether a pack's average record fits in a loan.
func (f *shelf) isLendable() bool { return uint64(f.Size) <= uint64(f.Groups)*MaxLent }

// isDetour reports whether completing a hand would go round a keeper that has not declined it.
func (s *Supply) isDetour(h *Hand) bool {
	if s.keepers.Others() == 0 || h.declined.Load() {
		return false
	}
	k := (*s.stocks.Load())[h.job]
	return k == nil || len(s.lenders(k, h)) > 0
}

// lenders returns the places in the hand that each keeper should be asked for.
func (s *Supply) lenders(k *stock, h *Hand) map[Keeper][]int {
	k.mu.RLock()
	defer k.mu.RUnlock()
	lenders, now := map[Keeper][]int{}, time.Now()
	var last *stripe
	var keeper Keeper
	for place, group := range h.groups {
		f := k.shelfOf(group)
		if h.records[place] != nil || f == nil || f.data != nil || !f.isLendable() {
			continue
		}
		if f.stripe != last {
			if last, keeper = f.stripe, nil; !last.isGivenUp(now) {
				keeper = s.keepers.Of(k.job.ID, last.number)
			}
		}
		if keeper != nil {
			lenders[keeper] = append(lenders[keeper], place)
		}
	}
	return lenders
}

func (s *Supply) borrowFrom(ctx context.Context, keeper Keeper, k *stock, h *Hand, places []int, history *History) (err error) {
	groups := make([]uint32, len(places))
	for i, place := range places {
		groups[i] = h.groups[place]
	}
	lent := newBuffer()
	defer lent.release()
	began, waited := time.Now(), history.waitedFor(keeper)
	ctx, stop := s.whileWorthWaiting(ctx, k.shelfOf(groups[0]), waited)
	defer stop()
	lent.space, err = keeper.Lend(ctx, lent.space[:0], k.job, groups)
	if took := time.Since(began); took > probeTime {
		history.noteWait(keeper, waited+took)
	}
	noRoom, failed := len(lent.space) == len(groups)+1, err == nil && len(lent.space) == 0
	if noRoom || failed && s.deliversQuickly(k.shelfOf(groups[0])) || err != nil && errors.Is(context.Cause(ctx), errLateKeeper) {
		for _, group := range groups {
			k.shelfOf(group).stripe.giveUp(time.Now())
		}
	}
	if err != nil || failed {
		return err
	}
	r, audited := codec.NewReader(lent.space), rand.IntN(auditEvery*len(groups))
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
		if i == audited {
			s.startAudit(keeper, k, group, bytes.Clone(data))
		}
		if cost := loanBytes/len(groups) + len(data); s.wantsCopy(k, cost) {
			s.chargeRent(k, k.shelfOf(group), cost)
		}
	}
	return nil
}

// wantsCopy reports whether borrowing each record at this cost would pay for the packs by the middle of the job.
// A later copy would not earn its load.
func (s *Supply) wantsCopy(k *stock, cost int) bool {
	return int64(cost)*int64(k.groups) >= s.placers.Load()*int64(k.bytes) && s.hasRoomForCopies()
}

// hasRoomForCopies saves half of the cache for what others count on this placer to keep.
func (s *Supply) hasRoomForCopies() bool { return s.packBytes.used.Load() < s.packBytes.limit/2 }

// startAudit catches a keeper that keeps forging. Machines would notice each time, but at the price of a new connection.
func (s *Supply) startAudit(keeper Keeper, k *stock, group uint32, lent []byte) {
	s.inBackground(&s.audits, func() bool { return true }, func() {
		ctx, cancel := context.WithTimeout(s.ctx, storeTimeout)
		defer cancel()
		stored, err := s.readRanged(ctx, k, k.shelfOf(group), group, &budget{limit: pack.MaxRecord})
		if err != nil {
			return
		}
		defer stored.release()
		if !bytes.Equal(stored.bytes, lent) {
			keeper.Shun("it lent a record that is not the blob store's")
		}
	})
}
