package agent

import (
	"errors"
	"math/rand/v2"
	"slices"

	"capline/internal/proto/exchange"
)

var errWithdrawn = errors.New("the operator has withdrawn this placer")

// orderPlacers brings the machine's order up to date with the placers that the operator has added.
// A new one takes a random place, so it becomes home to its share of the machines, and no others move.
func (a *Agent) orderPlacers() {
	all := a.token.Addrs
	if len(a.config.Placers) == 0 {
		all = slices.Concat(all, a.identity.Placers.Addrs())
	}
	order := slices.DeleteFunc(slices.Clone(a.placers), func(addr string) bool { return !slices.Contains(all, addr) })
	for _, addr := range all {
		if !slices.Contains(order, addr) {
			order = slices.Insert(order, rand.N(len(order)+1), addr)
		}
	}
	if last := a.identity.LastResort; last != "" && len(a.config.Placers) == 0 && !slices.Contains(order, last) {
		order = append(order, last)
	}
	a.placers = order
}

// learnPlacers follows the directory's answer to a heartbeat. During a move it waits for the next, since a move holds a rank.
func (a *Agent) learnPlacers(reply *exchange.BeatReply, now moment) {
	l, id := a.link, &a.identity
	if l.scouting || l.move != nil || !reply.Relisted && (id.LastResort == "" || id.LastResort == l.address) {
		return
	}
	if reply.Relisted {
		id.Placers = reply.Placers
		a.log.Info("the operator has changed the added placers", "placers", id.Placers)
	}
	id.LastResort = ""
	a.orderPlacers()
	l.home = errand{}
	a.putOffHome(l, now)
	l.rank = slices.Index(a.placers, l.address)
	if l.rank < 0 {
		id.LastResort = l.address
		a.orderPlacers()
		l.rank = len(a.placers) - 1 // so that its home comes next
		l.fail(errWithdrawn)
	}
	if a.config.Save != nil {
		a.loop.Go(a.saveIdentity)
	}
}
