package ledger

import (
	"context"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

const (
	// A rehearsal asks the real cluster's placers for as long as it runs, so the pause doubles up to this.
	longestAskPause = 16 * time.Second
	askPlacerWithin = 3 * time.Second
)

// unprovedPlacers returns the added placers that nobody is told of, if this node leads the directory.
func (n *node) unprovedPlacers() (unproved []string) {
	if h := n.replica(layout.Directory); h != nil && h.IsLeader() {
		h.directory.group.Inspect(func() { unproved = h.directory.state.UnprovedPlacers() })
	}
	return unproved
}

// provePlacers asks each added placer that a restore inherited whom it serves, until it names this incarnation or ctx ends.
func (n *node) provePlacers(ctx context.Context, dial pki.Dialer) {
	client := n.vault.Root().Client().Via(dial).HTTP(pki.Placer)
	for pause := layoutEvery; sleep.For(ctx, pause); {
		unproved := n.unprovedPlacers()
		if pause = min(2*pause, longestAskPause); len(unproved) == 0 || n.control.Closed() {
			pause = layoutEvery
		}
		var wg sync.WaitGroup
		for _, addr := range unproved {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, askPlacerWithin)
				defer cancel()
				if served, _ := rollcall.AskServed(ctx, client, addr); served == n.config.Incarnation.String() {
					_, _ = n.serveProved(ctx, []byte(addr)) // If this fails, the placer is asked again.
				}
			})
		}
		wg.Wait()
	}
}

// serveProved records that the added placer in the body serves this incarnation. The operator can say so of one that ledgers do not reach.
func (n *node) serveProved(ctx context.Context, addr []byte) ([]byte, error) {
	h := n.replica(layout.Directory)
	if h == nil {
		return nil, mesh.ErrNotHere
	}
	return nil, h.directory.do(ctx, func(*directory.State) {}, directory.Command{Proved: string(addr)})
}
