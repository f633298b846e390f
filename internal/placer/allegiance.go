package placer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/placer/bids"
)

const (
	// proofWithin bounds the wait for a blob store that hangs, and proofPause is the least time between two that fail.
	proofWithin, proofPause = 2 * time.Second, time.Second
)

var errOtherIncarnation = errors.New("it belongs to another incarnation of the cluster than the one that this placer serves")

// ErrOtherStore is what Config.CheckShared wraps for a ledger that surely does not use the placer's blob store.
var ErrOtherStore = errors.New("this placer will not serve it")

// An allegiance is the one incarnation of the cluster whose ledgers a placer links to. Two of them have the same
// certificates and tokens, and their terms say nothing of each other, so a call could otherwise go to either.
type allegiance struct {
	turn        *semaphore.Weighted
	incarnation string
	// ctx ends with the allegiance, and so do its links. It is nil while there is none.
	ctx   context.Context
	end   context.CancelFunc
	since bids.Moment
	// proved is set once one of its ledgers has shown that it shares the placer's store.
	proved bool
	// doubts has, for each other incarnation, why it last failed to show that.
	doubts map[string]doubt
}

type doubt struct {
	err error
	at  bids.Moment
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
	// While the store fails, the ledgers that the operator named are the only ones who can tell callers so.
	if err != nil && (errors.Is(err, ErrOtherStore) || ls.anyHeard(p.now()) || !slices.Contains(p.config.Ledgers, address)) {
		return nil, err
	}
	ls.renounce()
	a.ctx, a.end = context.WithCancel(p.ctx)
	a.incarnation, a.since, a.proved = incarnation, p.now(), err == nil
	return a.ctx, nil
}

func (ls *linkSet) prove(address, incarnation string) error {
	p, a := ls.placer, &ls.allegiance
	if p.config.CheckShared == nil {
		return nil
	}
	if last, failed := a.doubts[incarnation]; failed && p.now()-last.at < proofPause {
		return last.err
	}
	ctx, cancel := context.WithTimeout(p.ctx, proofWithin)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- p.config.CheckShared(ctx, address) }() // A hung mount ignores contexts.
	var err error
	select {
	case err = <-done:
	case <-ctx.Done():
		err = fmt.Errorf("it has not shown that it uses this placer's blob store: %w", ctx.Err())
	}
	if err != nil {
		a.doubts[incarnation] = doubt{err, p.now()}
	}
	return err
}

func (ls *linkSet) renounce() {
	if a := &ls.allegiance; a.ctx != nil {
		a.end()
		a.ctx = nil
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
	if links := ls.lively(p.now()); a.ctx != nil && !a.proved && len(links) > 0 {
		err := ls.prove(links[0].address, a.incarnation)
		if a.proved = err == nil; errors.Is(err, ErrOtherStore) {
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
