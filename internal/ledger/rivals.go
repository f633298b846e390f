package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

// rivalsWithin bounds the wait for a store that hangs, since a ledger's replicas must be there to say so.
const rivalsWithin = 10 * time.Second

var errNotPosted = errors.New("other ledgers of this cluster have served from its blob store since this one did, so start those. " +
	"If these are the cluster all the same, move clusters/*/ledgers out of the blob store")

// yieldToRivals keeps a ledger that an earlier release left from serving, while the store shows that others came after it.
// Those releases ended no incarnation, so at the upgrade the first to start would otherwise end the rest.
func (n *node) yieldToRivals(ctx context.Context) {
	defer n.yielding.Store(nil)
	for {
		found := make(chan error, 1)
		asking, cancel := context.WithTimeout(ctx, rivalsWithin)
		go func() { found <- n.findRival(asking) }() // A hung mount ignores contexts.
		rival := errUnknown
		select {
		case rival = <-found:
		case <-asking.Done():
		}
		cancel()
		switch yielding := n.yielding.Load() != nil; {
		case rival == nil, errors.Is(rival, errUnknown) && !yielding:
			return
		case !yielding:
			n.log.Warn("this ledger serves nothing", "because", rival)
			n.yielding.Store(new(rival.Error()))
		}
		if !sleep.For(ctx, layoutEvery) {
			return
		}
	}
}

var errUnknown = errors.New("the blob store does not say")

func (n *node) findRival(ctx context.Context) error {
	lives, err := n.control.Lives(ctx)
	switch {
	case err != nil:
		return errUnknown
	case lives.Claimed || !lives.Saved || lives.Rival == "" || lives.Own != lives.Latest:
		return lives.Outranked()
	}
	// Restores by releases up to 59ac79b left no order, and so the list of ledgers decides.
	posted, err := n.store.PostedLedgers(ctx)
	own := n.mesh.Layout().Addrs()
	if err != nil {
		return errUnknown
	} else if len(posted) > 0 && !slices.ContainsFunc(posted, func(p layout.Node) bool { return slices.Contains(own, p.Addr) }) {
		return errNotPosted
	}
	return nil
}

func (n *node) troubles() []string {
	if why := n.yielding.Load(); why != nil {
		return []string{*why}
	}
	return n.control.Troubles()
}
