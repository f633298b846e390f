package ledger

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

const (
	clockPath = "/v1/node/clock"
	// A ledger sees at once when its own clock is set. The others' it need only ask for now and then.
	askClocksEvery, askFirstClocksEvery = 5 * time.Second, 50 * time.Millisecond
)

func (n *node) serveClock(context.Context, []byte) ([]byte, error) {
	return n.clock.Own().MarshalText()
}

// authority issues and checks certificates by the ledgers' time.
func (n *node) authority() *pki.Authority {
	return n.vault.Authority().By(func() (earliest, latest time.Time) {
		now, _ := n.clock.Now()
		return now.Earliest, now.Latest
	})
}

func (n *node) timeIsAgreed() bool {
	_, agreed := n.clock.Now()
	return agreed
}

// compareClocks keeps up with the other ledgers' clocks, until ctx ends.
func (n *node) compareClocks(ctx context.Context) {
	for wait, problem := askFirstClocksEvery, ""; ; {
		n.askClocks(ctx, wait+time.Second)
		was := problem
		if problem = n.clock.Problem(); problem != "" && was == "" {
			n.log.Warn("this ledger's clock is wrong, so it goes by the others' and leaves the lead to them", "clock", problem)
		}
		if !sleep.For(ctx, wait) {
			return
		}
		wait = min(2*wait, askClocksEvery)
		if !n.timeIsAgreed() {
			wait = askFirstClocksEvery
		}
	}
}

func (n *node) askClocks(ctx context.Context, within time.Duration) {
	n.clock.Keep(n.mesh.Layout().Nodes)
	n.askPeers(ctx, within, clockPath, func(peer layout.NodeID, answer []byte) {
		var said time.Time
		if said.UnmarshalText(answer) == nil {
			n.clock.Hear(peer, said)
		}
	})
}
