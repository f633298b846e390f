package policy

import (
	"slices"

	"capline/internal/proto/ident"
)

const (
	// The last so many owners to draw a job's fresh cards hold tickets for its lots.
	tickets = 4096
	// freePasses is how many of those whom a lot names may be passed over before the audit takes note.
	freePasses = 3
	// A combine is cut up until at most one in unableOneIn of the owners with room cannot afford it.
	unableOneIn = 4
	// One in spareOneIn of a lot's entrants is spare, since some tasks have several lots.
	spareOneIn = 4
)

// entrants is who a job's lots are drawn among: the holders of tickets or, where those are too few, a list of the reachable owners.
// It goes by the accounts and the directory, and never by what a machine has said.
type entrants struct {
	setting
	listed []ident.Enrollment
	// holding counts the holders of tickets by the room that they have, and relisted tells that the list has been looked over. Each survey clears them.
	holding  map[int]int
	relisted bool
	// listedWith counts the listed owners who are there by the room that they have, as of when the list was last looked over.
	listedWith map[int]int
}

// enough is how many must be able to take a task for none to have a better chance of it than of a chosen fresh card,
// 2 × limit / groups, even if all who are named before it are passed over.
func (n *entrants) enough(fanIn int) int {
	terms := n.job.terms
	names, readers := terms.Quorum()+freePasses, fanIn*terms.Quorum()
	least := names * int(terms.Groups) / int(2*max(1, n.job.Limit()))
	return min(least*spareOneIn/(spareOneIn-1)+readers, tickets/2)
}

// names is how many a lot for so many cards names. Where few owners have room it passes over fewer, to keep to the same bound.
func (n *entrants) names(cards int, withRoom int64) uint8 {
	affording := withRoom - withRoom/unableOneIn
	return uint8(min(cards+freePasses, max(cards+1, int(affording*2*int64(n.job.Limit())/int64(n.job.terms.Groups)))))
}

// holdersAreEnough also asks that they are not just the first to have come, since bad machines stand idle and come first.
func (n *entrants) holdersAreEnough(fanIn, room int) bool {
	if held, _ := n.job.Tickets(); held < tickets/2 && n.mostLackTickets() {
		return false
	}
	if _, counted := n.holding[room]; !counted {
		n.holding[room] = n.job.Entrants(uint32(room))
	}
	return n.holding[room] >= n.enough(fanIn)
}

// mostLackTickets reports whether further fresh cards could still make the holders many more.
func (n *entrants) mostLackTickets() bool {
	held, _ := n.job.Tickets()
	return 2*held < len(n.fleet.reachable)
}

// fewAfford reports whether a smaller combine would have many more entrants, where it needs them.
func (n *entrants) fewAfford(fanIn int) bool {
	withRoom := n.countListed(1)
	return n.countListed(fanIn) < min(n.enough(fanIn), withRoom-withRoom/unableOneIn)
}

func (n *entrants) countListed(room int) int {
	there, counted := n.listedWith[room]
	if counted {
		return there
	}
	for _, e := range n.listed {
		if int(n.job.Room(e)) >= room && n.fleet.isThere(e) {
			there++
		}
	}
	n.listedWith[room] = there
	return there
}

// relist lists the reachable owners who have room. A list costs the transcript some bytes for each, so the last one stands
// while it has half of those that a new one would, and half of it is there, unless it is known to be of no use.
func (n *entrants) relist(useless bool) {
	j, f := n.job, n.fleet
	if n.relisted && !useless {
		return
	}
	n.relisted, n.listedWith = true, map[int]int{}
	full := func(e ident.Enrollment) bool { return !n.hasRoom(e) }
	n.listed = slices.DeleteFunc(n.listed, full)
	owners := slices.DeleteFunc(slices.Clone(f.reachable), full)
	lacksHolder := slices.ContainsFunc(owners, func(e ident.Enrollment) bool {
		_, listed := slices.BinarySearch(n.listed, e)
		return !listed && j.HasTicket(e)
	})
	if len(owners) == 0 || !useless && !lacksHolder && 2*n.countListed(1) > max(len(n.listed), min(len(owners), tickets)) {
		return
	}
	// To leave out a holder of a ticket is to pass over it.
	if all := len(owners); all > 2*tickets {
		owners = slices.DeleteFunc(owners, func(e ident.Enrollment) bool { return !j.HasTicket(e) && f.random.IntN(all) >= tickets })
	}
	clear(n.listedWith)
	n.listed, *j.commands = owners, j.commands.List(j.order.ID, owners)
}
