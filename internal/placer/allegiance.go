package placer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/placer/bids"
	"capline/internal/proto/rollcall"
)

const (
	askLifeWithin = 3 * time.Second
	// settleFor is the time that a new allegiance has to hear from a ledger. A ledger that was refused is left alone as long.
	settleFor = time.Second
)

var errOtherIncarnation = errors.New("it belongs to another incarnation of the cluster than the one that this placer serves")

// An allegiance is the one incarnation of the cluster whose ledgers a placer links to. Two of them have the same
// certificates and tokens, and their terms say nothing of each other, so a call could otherwise go to either.
//
// A placer follows the highest life that it has seen. An incarnation that shows no life is restored and has yet to open,
// has been ended, or lacks its store. It can only tell callers so, and gets a placer that hears from no other.
type allegiance struct {
	// askLife is rollcall.AskLife.
	askLife func(ctx context.Context, address, incarnation string) (uint32, error)

	turn        *semaphore.Weighted
	incarnation string
	highest     rollcall.Life
	// ctx ends with the allegiance, and so do its links. It is nil while there is none.
	ctx   context.Context
	end   context.CancelFunc
	since bids.Moment
	// unproven is set while the incarnation has shown no life.
	unproven atomic.Bool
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
	if err := ls.learnLife(address, incarnation); err != nil {
		return nil, err
	}
	taken := a.ctx != nil && (ls.anyHeard(p.now()) || p.now()-a.since < settleFor)
	if taken && incarnation != a.highest.Incarnation {
		return nil, errOtherIncarnation
	}
	ls.renounce()
	a.unproven.Store(incarnation != a.highest.Incarnation)
	a.ctx, a.end = context.WithCancel(p.ctx)
	a.incarnation, a.since = incarnation, p.now()
	return a.ctx, nil
}

// learnLife makes an incarnation's life the highest, or says why it is not to be followed. It does neither for one that shows none.
func (ls *linkSet) learnLife(address, incarnation string) error {
	p, a := ls.placer, &ls.allegiance
	if incarnation == a.highest.Incarnation {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.ctx, askLifeWithin)
	defer cancel()
	life, err := a.askLife(ctx, address, incarnation)
	if life == 0 {
		return err
	}
	if life <= a.highest.Number {
		return fmt.Errorf("%w, and an earlier one", errOtherIncarnation)
	}
	// The ledger has just read its life in its own store, so a store that names an earlier one is another.
	if p.config.PostedLife != nil {
		if posted := p.config.PostedLife(ctx).Number; posted != 0 && posted < life {
			return fmt.Errorf("%w, and uses another copy of the blob store: compare \"blobs\" in the two configs", errOtherIncarnation)
		}
	}
	a.highest = rollcall.Life{Incarnation: incarnation, Number: life}
	return nil
}

// confirm asks again for the life of the present incarnation, until it has shown one.
func (ls *linkSet) confirm() {
	a := &ls.allegiance
	if !a.turn.TryAcquire(1) {
		return
	}
	defer a.turn.Release(1)
	links := ls.lively(ls.placer.now())
	if a.ctx == nil || len(links) == 0 {
		return
	}
	if err := ls.learnLife(links[0].address, a.incarnation); errors.Is(err, errOtherIncarnation) {
		ls.renounce()
	}
	a.unproven.Store(a.incarnation != a.highest.Incarnation)
}

// isProven reports whether the ledgers have shown a life that the placer's own store does not gainsay.
func (ls *linkSet) isProven() bool {
	if ls.allegiance.unproven.Load() {
		ls.confirm()
	}
	return !ls.allegiance.unproven.Load()
}

func (ls *linkSet) renounce() {
	if a := &ls.allegiance; a.ctx != nil {
		a.end()
		a.ctx = nil
		ls.placer.board.forgetShards()
	}
}

func (r *relay) askLife(ctx context.Context, address, incarnation string) (uint32, error) {
	return rollcall.AskLife(ctx, r.client, address, incarnation)
}
