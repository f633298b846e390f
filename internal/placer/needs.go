package placer

import (
	"slices"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// needsEvery bounds how often the whole fleet is written to.
const needsEvery = time.Second

// needs are those of all shards, each file once. The switchboard's lock guards them.
type needs struct {
	told   wire.Needs
	toldAt bids.Moment
	stale  bool
}

// note keeps a shard's until its next leader has spoken, so that no download stops for an election.
func (n *needs) note(r *route, posted wire.Needs) {
	if !slices.Equal(r.needs, posted) {
		r.needs, n.stale = posted, true
	}
}

// doubtNeeds follows a change in which jobs' copies the store gives.
func (b *switchboard) doubtNeeds() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.needs.stale = true
}

// spread tells the machines of a change. unserved reports the jobs whose copies the store does not give.
func (n *needs) spread(routes []*route, unserved func(ident.Job) bool, sessions *sessionSet, now bids.Moment) {
	if !n.stale || now-n.toldAt < needsEvery {
		return
	}
	var all wire.Needs
	for _, r := range routes {
		for _, need := range r.needs {
			all = all.With(need)
			all.Mend(need, unserved)
		}
	}
	all = all.Ranked(n.told)
	for i := range all {
		all[i].Rank, all[i].Turn = 0, 0 // Machines are told only the order.
	}
	n.stale = false
	if slices.Equal(all, n.told) {
		return
	}
	n.told, n.toldAt = all, now
	for s := range sessions.all {
		if s.proven.Load() {
			sessions.tell(s, all.For(s.hello.Enrollment))
		}
	}
}

// greet follows the proof of a session. A machine takes a new connection to have none until it is told.
func (n *needs) greet(s *session, sessions *sessionSet, now bids.Moment) {
	if needs := n.told.For(s.hello.Enrollment); len(needs) > 0 {
		sessions.tellSoon(s, needs, now)
	}
}
