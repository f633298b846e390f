package ledger

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

const (
	reachPath     = "/v1/node/placers"
	askReachEvery = 2 * time.Second
)

func (n *node) handicap() replica.Handicap {
	switch {
	case n.clock.Problem() != "":
		return replica.Unfit
	case n.unreached.Load():
		return replica.Unreached
	}
	return replica.Well
}

func (n *node) reach() int { return len(n.attendance.Reach()) }

func (n *node) serveReach(context.Context, []byte) ([]byte, error) {
	return []byte(strconv.Itoa(n.reach())), nil
}

// compareReach keeps up with whether this ledger lacks half or more of the placers that another has, until ctx ends.
// A few missing ones are no reason to move, or the leads would pile up on whichever ledger had them all.
// Placers do not come to all ledgers at the same moment, so it takes two looks in a row.
func (n *node) compareReach(ctx context.Context) {
	for short := false; sleep.For(ctx, askReachEvery); {
		var others atomic.Bool
		n.askPeers(ctx, askReachEvery, reachPath, func(_ layout.NodeID, answer []byte) {
			if theirs, _ := strconv.Atoi(string(answer)); theirs > 0 && theirs >= 2*n.reach() {
				others.Store(true)
			}
		})
		unreached := short && others.Load()
		if short = others.Load(); !n.unreached.Swap(unreached) && unreached {
			n.log.Warn("placers reach other ledgers and not this one, so it leaves the lead to those", "placers", n.reach())
		}
	}
}
