package policy

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

const (
	// The last so many owners to draw a job's fresh cards hold tickets for its lots.
	tickets = 4096
	// freePasses is how many of those whom a lot names may be passed over before the audit takes note.
	freePasses = 3
)

// entrants is who a job's lots are drawn among: the holders of tickets or, where those are too few, a list of the reachable owners.
// It goes by the accounts and the directory, and never by what a machine has said.
type entrants struct {
	job    *liveJob
	fleet  *fleet
	listed []ident.Enrollment
	// These count, by the room that they have, the holders of tickets and the listed owners who are reachable. Each survey clears them.
	holding, present map[int]int
	relisted         bool
}

func (n *entrants) forgetCounts() {
	n.holding, n.present, n.relisted = map[int]int{}, map[int]int{}, false
}

// enough is how many must be able to take a task for none to have a better chance of it than of a chosen fresh card,
// 2 × limit / groups, even if all who are named before it are passed over.
func (n *entrants) enough(fanIn int) int {
	terms := n.job.terms
	names, readers := terms.Quorum()+freePasses, fanIn*terms.Quorum()
	return min(names*int(terms.Groups)/int(2*max(1, n.job.Limit()))+readers, tickets/2)
}

// holdersAreEnough also asks that they are not just the first to have come, since bad machines stand idle and come first.
func (n *entrants) holdersAreEnough(fanIn int) bool {
	if held, _ := n.job.Tickets(); held < tickets/2 && n.mostLackTickets() {
		return false
	}
	if _, counted := n.holding[fanIn]; !counted {
		n.holding[fanIn] = n.job.Entrants(uint32(fanIn))
	}
	return n.holding[fanIn] >= n.enough(fanIn)
}

// mostLackTickets reports whether further fresh cards could still make the holders many more.
func (n *entrants) mostLackTickets() bool {
	held, _ := n.job.Tickets()
	return 2*held < len(n.fleet.reachable)
}

func (n *entrants) listedWithRoom(room int) int {
	if _, counted := n.present[room]; !counted {
		n.present[room] = 0
		for _, e := range n.listed {
			if int(n.job.Room(e)) >= room && n.fleet.isReachable(e) {
				n.present[room]++
			}
		}
	}
	return n.present[room]
}

// fewAfford reports whether a smaller combine would have many more entrants, where it needs them.
func (n *entrants) fewAfford(fanIn int) bool {
	return n.listedWithRoom(fanIn) < min(n.enough(fanIn), n.listedWithRoom(1)/2)
}

// relist lists the reachable owners who have room. A list costs the transcript some bytes for each, so the last one stands
// while it has half of those that a new one would, and half of it is there, unless it is known to be of no use.
func (n *entrants) relist(useless bool) {
	j, f := n.job, n.fleet
	if n.relisted && !useless {
		return
	}
	n.relisted = true
	full := func(e ident.Enrollment) bool { return j.Room(e) == 0 }
	n.listed = slices.DeleteFunc(n.listed, full)
	owners := slices.DeleteFunc(slices.Clone(f.reachable), full)
	lacksHolder := slices.ContainsFunc(owners, func(e ident.Enrollment) bool {
		_, listed := slices.BinarySearch(n.listed, e)
		return !listed && j.HasTicket(e)
	})
	if len(owners) == 0 || !useless && !lacksHolder && 2*n.listedWithRoom(1) > max(len(n.listed), min(len(owners), tickets)) {
		return
	}
	// To leave out a holder of a ticket is to pass over it.
	if all := len(owners); all > 2*tickets {
		owners = slices.DeleteFunc(owners, func(e ident.Enrollment) bool { return !j.HasTicket(e) && f.random.IntN(all) >= tickets })
	}
	n.listed, *j.commands = owners, j.commands.List(j.order.ID, owners)
	clear(n.present)
}

func (n *entrants) drawLot(task ident.Task, cards int, listed bool) {
	*n.job.commands = n.job.commands.DrawLot(n.job.order.ID, task, kernel.Lot{Names: uint8(cards + freePasses), Listed: listed})
}
