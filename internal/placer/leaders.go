package placer

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// These are the ledgers' ways into the switchboard, but for their verdicts.

// post takes a node's word on a shard.
func (b *switchboard) post(from *link, bulletin *wire.Bulletin, now bids.Moment) {
	b.mu.Lock()
	defer b.unlock()
	route := b.router.route(bulletin.Shard)
	switch {
	case !bulletin.Leading:
		if route.leader == from {
			b.vacate(bulletin.Shard, now)
		}
		return
	// With no leader any claim is worth a try, since a restored cluster starts its terms anew.
	case route.leader != nil && route.leader != from && bulletin.Term < route.term:
		return
	// The same term is the same node, which needs no detour. A node does not repeat its word, so none may take the route and then close.
	case route.leader != nil && route.leader != from && bulletin.Term == route.term && from.endDetour != nil:
		from.endDetour()
		return
	case route.leader != from || route.term != bulletin.Term || route.call != bulletin.Call:
		if last := route.leader; last != nil && last != from && bulletin.Term == route.term && last.endDetour != nil {
			last.endDetour()
		}
		route.leader, route.term, route.call, route.dealing = from, bulletin.Term, bulletin.Call, bulletin.Dealing
		b.sessions.callAll(bulletin.Shard, route)
		b.sessions.summonHolders(bulletin.Shard, now)
		b.router.resend(route)
	}
	if bulletin.Shard > b.sessions.notice.Shards {
		b.sessions.notice.Shards = bulletin.Shard
		b.sessions.broadcast()
	}
	if bulletin.Shard != 0 {
		b.needs.note(route, bulletin.Offer.Needs)
		idle := !b.book.Busy()
		if b.book.Post(bulletin.Shard, bulletin.Offer, now); idle && len(b.stirred) == 0 {
			b.stirred <- struct{}{}
		}
	}
}

// unplug forgets what a link led.
func (b *switchboard) unplug(l *link, now bids.Moment) {
	b.mu.Lock()
	defer b.unlock()
	for shard, route := range b.router.routes {
		if route.leader == l {
			b.vacate(ident.Shard(shard), now)
		}
	}
	if !slices.ContainsFunc(b.router.routes, (*route).isLed) {
		for shard, route := range b.router.routes {
			route.lapsed = shard != 0
		}
	}
}

func (b *switchboard) vacate(shard ident.Shard, now bids.Moment) {
	b.router.routes[shard].leader = nil
	b.book.Vacate(shard, now)
}

// reachesALeader is false at a placer whose ledgers have left the lead to others.
func (b *switchboard) reachesALeader() bool {
	b.mu.Lock()
	defer b.unlock()
	return slices.ContainsFunc(b.router.routes, (*route).isLed)
}

// anyLeader returns the link to the leader of a group drawn at random, or else is directoryLeader.
func (b *switchboard) anyLeader() *link {
	b.mu.Lock()
	defer b.unlock()
	return cmp.Or(b.router.route(rand.N(b.sessions.notice.Shards+1)).leader, b.router.route(0).leader)
}

// directoryLeader returns the link to the directory's leader, or nil.
func (b *switchboard) directoryLeader() *link {
	b.mu.Lock()
	defer b.unlock()
	return b.router.route(0).leader
}

func (b *switchboard) summon(summons *wire.Summons, now bids.Moment) {
	b.mu.Lock()
	defer b.unlock()
	b.sessions.summon(summons, now)
}

// expectShards takes a ledger's count, since a shard is announced only by its leader. A placer that starts
// together with the ledgers would otherwise drop every machine, again and again, for repeating its letters.
func (b *switchboard) expectShards(count ident.Shard) {
	b.mu.Lock()
	defer b.unlock()
	b.expectedShards = max(b.expectedShards, count) // A ledger's layout may be old.
}

func (b *switchboard) likelyShards() int { return int(max(b.sessions.notice.Shards, b.expectedShards)) }

func (b *switchboard) setPlacers(n int) {
	b.mu.Lock()
	defer b.unlock()
	b.book.SetPlacers(n)
	b.router.throttleLimit = limitAmong(n)
}

func (b *switchboard) setServing(serving bool) {
	b.mu.Lock()
	defer b.unlock()
	b.sessions.notice.Serving = serving
	b.sessions.broadcast()
}

// forgetShards lets the count of shards start again, since a restored cluster may have fewer.
func (b *switchboard) forgetShards() {
	b.mu.Lock()
	defer b.unlock()
	b.sessions.notice.Shards = 0
	b.sessions.broadcast()
}
