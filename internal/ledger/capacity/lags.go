package capacity

import (
	"slices"
	"sync"
	"time"

	"capline/internal/proto/layout"
)

// A host that is evenly slow never stalls, so it keeps its leads. And as it gives none away, it is the one that leads least,
// which new jobs and further leads would go to. See journal/million-on-many-hosts.md.
const (
	// A ledger lags if its shards take leastLag to settle a step, and lagsByFactor times as long as the median ledger's.
	leastLag, lagsByFactor = 500 * time.Millisecond, 2
	// A lag is smoothed over about so many polls, and stands for lagStands after the last.
	lagPolls, lagStands = 4, time.Minute
)

type lag struct {
	usual time.Duration
	at    time.Time
}

type lags struct {
	mu sync.Mutex
	of map[layout.NodeID]lag
}

// NoteLag records how long a step has just taken at a shard that a ledger leads. Zero tells nothing.
func (r *Room) NoteLag(leader layout.NodeID, took time.Duration, now time.Time) {
	if took <= 0 {
		return
	}
	r.lags.mu.Lock()
	defer r.lags.mu.Unlock()
	if r.lags.of == nil {
		r.lags.of = map[layout.NodeID]lag{}
	}
	usual := r.lags.of[leader].usual
	r.lags.of[leader] = lag{usual + (took-usual)/lagPolls, now}
}

// Laggards lists the ledgers that should be given no further work. They are never most of those that lead.
func (r *Room) Laggards(now time.Time) (nodes []layout.NodeID) {
	r.lags.mu.Lock()
	defer r.lags.mu.Unlock()
	var all []time.Duration
	for node, l := range r.lags.of {
		if now.Sub(l.at) > lagStands {
			delete(r.lags.of, node)
		} else {
			all = append(all, l.usual)
		}
	}
	slices.Sort(all)
	for node, l := range r.lags.of {
		if l.usual >= max(leastLag, lagsByFactor*all[(len(all)-1)/2]) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
