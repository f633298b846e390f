package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

const (
	reachPath     = "/v1/node/placers"
	askReachEvery = 2 * time.Second
)

// reachByNode has the names of the placers that reach each ledger.
type reachByNode map[layout.NodeID][]string

func (n *node) handicap() replica.Handicap {
	switch {
	case n.clock.Problem() != "":
		return replica.Unfit
	case n.unreached.Load():
		return replica.Unreached
	case n.line.ails.Load():
		return replica.Ailing
	case n.depot.DiskFailure() != nil:
		return replica.Cramped
	case n.line.rests.Load():
		return replica.Strained
	}
	return replica.Well
}

func (n *node) serveReach(context.Context, []byte) ([]byte, error) {
	return json.Marshal(n.attendance.Reach())
}

// compareReach keeps up with whether this ledger is outreached, until ctx ends.
// Placers do not come to all ledgers at the same moment, so it takes two looks in a row.
func (n *node) compareReach(ctx context.Context) {
	for short := false; sleep.For(ctx, askReachEvery); {
		var mu sync.Mutex
		reach := reachByNode{}
		n.askPeers(ctx, askReachEvery, reachPath, func(peer layout.NodeID, answer []byte) {
			var theirs []string
			if json.Unmarshal(answer, &theirs) == nil {
				mu.Lock()
				defer mu.Unlock()
				reach[peer] = theirs
			}
		})
		own, was := n.attendance.Reach(), short
		reach[n.config.Node] = own
		n.peersReach.Store(&reach)
		short = outreached(own, reach, n.mesh.Layout().Groups[layout.Directory].Members)
		if unreached := was && short; !n.unreached.Swap(unreached) && unreached {
			n.log.Warn("placers reach other ledgers and not this one, so it leaves the lead to those", "placers", len(own))
		}
	}
}

// outreached reports whether a ledger lacks half or more of the placers of the directory's member that is reached best.
// All pick the same one, so that even if placers are split between ledgers, those where machines stay reach the leaders.
// A few missing ones are no reason to move, or the leads would pile up on whichever ledger had them all.
func outreached(own []string, reach reachByNode, directory []layout.NodeID) bool {
	candidates, ledgersWith := [][]string{nil}, map[string]int{}
	key := func(placers []string) string { return strings.Join(placers, " ") }
	for node, placers := range reach {
		ledgersWith[key(placers)]++
		if slices.Contains(directory, node) {
			candidates = append(candidates, placers)
		}
	}
	best := slices.MaxFunc(candidates, func(a, b []string) int {
		return cmp.Or(len(a)-len(b), ledgersWith[key(a)]-ledgersWith[key(b)], slices.Compare(a, b))
	})
	lacking := slices.DeleteFunc(slices.Clone(best), func(placer string) bool { return slices.Contains(own, placer) })
	return len(best) > 0 && 2*len(lacking) >= len(best)
}
