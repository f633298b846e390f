package placer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/placer/bids"
)

const (
	// A link waits proofWithin for a proof, which on a slow store goes on for slowestProof, so that a later try finds it done.
	proofWithin, slowestProof = 6 * time.Second, 30 * time.Second
	// proofPause is the least time between two that fail.
	proofPause = time.Second
)

var errOtherIncarnation = errors.New("it belongs to another incarnation of the cluster than the one that this placer serves")

var errUnproved = errors.New("it has yet to show that it uses this placer's blob store")

// ErrOtherStore is what Config.CheckShared wraps for a ledger that surely does not use the placer's blob store.
var ErrOtherStore = errors.New("this placer will not serve it")

// ErrUnwritten is what Config.CheckShared wraps for a ledger whose own store refused the proof.
var ErrUnwritten = errors.New("it is taken on trust meanwhile")

// An allegiance is the one incarnation of the cluster whose ledgers a placer links to. Two of them have the same
// certificates and tokens, and their terms say nothing of each other, so a call could otherwise go to either.
type allegiance struct {
	turn        *semaphore.Weighted
	incarnation string
	// ctx ends with the allegiance, and so do its links. It is nil while there is none.
	ctx   context.Context
	end   context.CancelFunc
	since bids.Moment
	// proved is the incarnation, once one of its ledgers has shown that it shares the placer's store.
	proved atomic.Pointer[string]
	// doubt keeps calls from ledgers that are unproved though their own store works. They may be the real ones, and this a rehearsal's placer.
	doubt atomic.Pointer[error]
	// proofs has each incarnation's last attempt to show that, until it has been taken as a success.
	proofs map[string]*proof
}

type proof struct {
	began bids.Moment
	// told is set once its failure has been passed on.
	told bool
	// asked are the ledgers that it has been asked of. The first to answer settles it.
	asked  []string
	settle sync.Once
	// The rest is set when done closes.
	done  chan struct{}
	err   error
	ended bids.Moment
}

// stale reports whether it is time for another attempt. A hung mount ignores contexts, so one may never end.
func (pr *proof) stale(now bids.Moment) bool {
	select {
	case <-pr.done:
		return pr.told && now-pr.ended >= proofPause
	default:
		return now-pr.began > 2*slowestProof
	}
}

// wants reports whether to ask a ledger. One that is slow may be the only one that is cut off from the store.
func (pr *proof) wants(address string, now bids.Moment) bool {
	select {
	case <-pr.done:
		return false
	default:
		return len(pr.asked) == 0 || now-pr.began >= proofWithin && !slices.Contains(pr.asked, address)
	}
}

// admit returns the context for a link to a ledger of an incarnation, unless the placer must not serve that.
func (ls *linkSet) admit(address, incarnation string) (context.Context, error) {
	p, a := ls.placer, &ls.allegiance
	if err := a.turn.Acquire(p.ctx, 1); err != nil {
		return nil, err
	}
	defer a.turn.Release(1)
	if a.ctx != nil && a.incarnation == incarnation {
		return a.ctx, nil
	}
	if a.ctx != nil && (p.board.directoryLeader() != nil || p.now()-a.since < proofPause) {
		return nil, errOtherIncarnation
	}
	err := ls.prove(address, incarnation)
	// While the store fails, the ledgers that the operator named are the only ones who can show that in the status.
	if err != nil && (errors.Is(err, ErrOtherStore) || ls.anyHeard(p.now()) || !slices.Contains(p.config.Ledgers, address)) {
		return nil, err
	}
	ls.renounce()
	a.ctx, a.end = context.WithCancel(p.ctx)
	a.incarnation, a.since = incarnation, p.now()
	a.judge(err)
	return a.ctx, nil
}

// judge takes the outcome of a proof. A store that is full refuses one, and deletions must still get through.
func (a *allegiance) judge(err error) {
	if err == nil {
		a.proved.Store(new(a.incarnation))
	}
	if err == nil || errors.Is(err, ErrUnwritten) {
		a.doubt.Store(nil)
	} else {
		a.doubt.Store(&err)
	}
}

// tell serves rollcall.ServedPath.
func (a *allegiance) tell(w http.ResponseWriter, _ *http.Request) {
	if incarnation := a.proved.Load(); incarnation != nil {
		_, _ = io.WriteString(w, *incarnation)
	}
}

func (ls *linkSet) prove(address, incarnation string) error {
	p, a := ls.placer, &ls.allegiance
	if p.config.CheckShared == nil {
		return nil
	}
	last := a.proofs[incarnation]
	if last == nil || last.stale(p.now()) {
		last = &proof{done: make(chan struct{}), began: p.now()}
		a.proofs[incarnation] = last
	}
	if last.wants(address, p.now()) {
		last.asked = append(last.asked, address)
		go func() {
			ctx, cancel := context.WithTimeout(p.ctx, slowestProof)
			defer cancel()
			err := p.config.CheckShared(ctx, address)
			last.settle.Do(func() {
				last.err, last.ended = err, p.now()
				close(last.done)
			})
		}()
	}
	select {
	case <-last.done:
	case <-time.After(last.began + proofWithin - p.now()):
	}
	select {
	case <-last.done:
		if last.told = last.err != nil; !last.told {
			delete(a.proofs, incarnation)
		}
		return last.err
	default:
		return errUnproved
	}
}

func (ls *linkSet) renounce() {
	if a := &ls.allegiance; a.ctx != nil {
		a.end()
		a.ctx = nil
		a.proved.Store(nil)
		ls.placer.board.forgetShards()
	}
}

// confirm asks again for the proof that the store kept the present incarnation from giving.
func (ls *linkSet) confirm() {
	p, a := ls.placer, &ls.allegiance
	if !a.turn.TryAcquire(1) {
		return
	}
	defer a.turn.Release(1)
	if links := ls.lively(p.now()); a.ctx != nil && a.proved.Load() == nil && len(links) > 0 {
		err := ls.prove(links[0].address, a.incarnation)
		if a.judge(err); errors.Is(err, ErrOtherStore) {
			ls.renounce()
		}
	}
}

// forgetShards lets the count of shards start again, since a restored cluster may have fewer.
func (b *switchboard) forgetShards() {
	b.mu.Lock()
	defer b.unlock()
	b.notice.Shards = 0
	b.broadcast()
}
