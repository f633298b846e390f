package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"capline/internal/base/sleep"
)

// rivalsWithin bounds the wait for a store that hangs, since a ledger's replicas must be there to say so.
const rivalsWithin, rivalsEvery = 10 * time.Second, 2 * time.Second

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
		if !sleep.For(ctx, rivalsEvery) {
			return
		}
	}
}

var errUnknown = errors.New("the blob store does not say")

func (n *node) findRival(ctx context.Context) error {
	lives, err := n.control.Restore.Lives(ctx)
	if err != nil {
		return errUnknown
	}
	return lives.Outranked()
}

func (n *node) troubles() []string {
	if why := n.yielding.Load(); why != nil {
		return []string{*why}
	}
	troubles := append(n.control.Troubles(), n.escrow.Troubles()...)
	if err := n.depot.DiskFailure(); err != nil {
		troubles = append(troubles, fmt.Sprintf("ledger %d has a disk that cannot take large results, so their jobs wait unless another can lead: %v", n.config.Node, err))
	}
	return troubles
}
