package policy

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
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
// A machine's word can put it on a short list, or another off it, but such a list is long enough for the bound on placement.
type entrants struct {
	setting
	listed []ident.Enrollment
	// holding counts the holders of tickets, and listedWith the listed owners who are there.
	holding, listedWith tallies
	// The list is next looked over at relistAt. It had every owner with room as of wholeIn, which is a census and a limit.
	relistAt Moment
	wholeIn  [3]int
	// shortUntil is set while the list has only some of the owners, to when it is made again. ofQuickest tells how they were chosen.
	shortUntil Moment
	ofQuickest bool
	// Until tooFewUntil no short list is tried again.
	tooFewUntil Moment
}

// tallies has the last counts of some owners, by the room that they must have.
type tallies map[int]tally

type tally struct {
	owners, grants int
	limit          uint32
	version        uint64
	at             Moment
}

// upTo is the lesser of wanted and a count. A grant leaves at most one more owner without the room,
// so a count that is ample spares the lots that follow a pass over their entrants. News from the directory may take any number.
func (n *entrants) upTo(wanted int, last tallies, room int, recount func() int) int {
	t, grants, limit := last[room], int(n.job.Counts().Grants), n.job.JobView.Limit()
	isAmple := t.version == n.fleet.version && t.owners-(grants-t.grants) >= wanted
	if age := n.fleet.now - t.at; t.limit != limit || age >= 2*slack || age >= surveyEvery && !isAmple {
		t = tally{recount(), grants, limit, n.fleet.version, n.fleet.now}
		last[room] = t
	}
	return min(wanted, t.owners)
}

// enough is how many must be able to take a task for none to have a better chance of it than of a chosen fresh card,
// 2 × limit / groups, even if all who are named before it are passed over.
func (n *entrants) enough(fanIn int) int { return min(n.needed(fanIn), tickets/2) }

func (n *entrants) needed(fanIn int) int {
	terms := n.job.terms
	names, readers := terms.Quorum()+freePasses, fanIn*terms.Quorum()
	least := names * int(terms.Groups) / int(2*max(1, n.job.Limit()))
	return least*spareOneIn/(spareOneIn-1) + readers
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
	return n.upTo(n.enough(fanIn), n.holding, room, func() int { return n.holdersWith(uint32(room)) }) == n.enough(fanIn)
}

// holdersWith counts the holders of tickets who have so much room.
func (n *entrants) holdersWith(room uint32) (count int) {
	for e := range n.job.Holders() {
		if n.job.Room(e) >= room {
			count++
		}
	}
	return count
}

// mostLackTickets reports whether further fresh cards could still make the holders many more.
func (n *entrants) mostLackTickets() bool {
	held, _ := n.job.Tickets()
	return 2*held < n.job.unexcluded(n.job.pool().reachable)
}

// fewAfford reports whether a smaller combine would have many more entrants, where it needs them.
func (n *entrants) fewAfford(fanIn int) bool {
	enough := n.enough(fanIn)
	if affording := n.countListed(enough, fanIn); affording < enough {
		withRoom := n.countListed(2*enough, 1)
		return affording < withRoom-withRoom/unableOneIn
	}
	return false
}

func (n *entrants) countListed(wanted, room int) int {
	return n.upTo(wanted, n.listedWith, room, func() int {
		return count(slices.Values(n.listed), func(e ident.Enrollment) bool {
			return int(n.job.Room(e)) >= room && n.fleet.isThere(e) && (n.shortUntil == 0 || !n.fleet.hasLeft(e))
		})
	})
}

// quickNames is how many a lot among the quickest names.
func (n *entrants) quickNames() int { return max(1+freePasses, 1+n.job.terms.Quorum()) }

// leastShort is how many of a short list must be able to afford a task. A list of the quickest is as short as the bound allows, but for a sixteenth.
func (n *entrants) leastShort(fanIn int, haste bool) int {
	least := n.needed(fanIn)
	if terms := n.job.terms; haste {
		least = n.quickNames()*int(terms.Groups)/int(2*max(1, n.job.Limit()))*17/16 + fanIn*terms.Quorum()
	}
	return max(least, 2*job.LeastShortList+fanIn)
}

// shortlist lists only as many owners as keep each one's chance within the bound, and reports whether the fleet has more than so many.
// They are those who deliver if nearly all fail, or else the quickest if the task is worth haste, and any others by chance. So a job in a large fleet makes no pass over all owners.
func (n *entrants) shortlist(id ident.Task) bool {
	j, f, fanIn := n.job, n.fleet, n.job.FanIn(id)
	haste := j.isWorthHaste(id) || n.ofQuickest && f.now < n.shortUntil
	least := n.leastShort(fanIn, haste)
	size, favoured := 5*least/2, f.fewSound()
	if haste || len(favoured) > 0 {
		size /= 2
	}
	switch {
	case f.isFaulty() && len(favoured) == 0 || size >= len(j.pool().reachable) || f.now < n.tooFewUntil:
		return false
	case f.now < n.shortUntil && n.ofQuickest == haste && n.countListed(least, fanIn) == least:
		return true
	}
	var chosen []ident.Enrollment
	affording := 0
	choose := func(e ident.Enrollment) {
		if n.hasRoom(e) && !f.hasLeft(e) && f.isThere(e) && n.willFit(e) {
			if chosen = append(chosen, e); int(j.Room(e)) >= fanIn {
				affording++
			}
		}
	}
	for i := 0; affording < size && i < len(favoured); i++ {
		choose(favoured[i])
	}
	stands := max(silentAfter, j.long)
	if len(favoured) > 0 && 2*affording < size { // More will soon have shown themselves.
		stands = max(2*slack, j.long)
	}
	for i := 0; haste && len(favoured) == 0 && affording < size && i < len(f.quickest(j)); i++ {
		choose(f.quickest(j)[i].owner)
	}
	slices.Sort(chosen)
	quick := len(chosen)
	for e := range n.someReachable(8 * size) {
		if affording >= size {
			break
		} else if _, has := slices.BinarySearch(chosen[:quick], e); !has {
			choose(e)
		}
	}
	if affording < least+least/8 {
		n.tooFewUntil = f.now + exchange.StillEvery
		return false
	}
	slices.Sort(chosen)
	// A new leader has yet to hear who is quick, so its first lists are soon made again.
	n.listed, n.listedWith, n.shortUntil, n.ofQuickest = chosen, tallies{}, f.now+min(stands, f.now+slack), haste
	*j.commands = j.commands.List(j.order.ID, chosen)
	return true
}

// relist lists the reachable owners who have room. A list costs the transcript some bytes for each, so the last one stands
// while it has half of those that a new one would, and half of it is there, unless it is known to be of no use.
func (n *entrants) relist(id ident.Task, useless bool) {
	j, f := n.job, n.fleet
	if (!useless || len(n.listed) == 0) && n.shortlist(id) {
		return
	}
	useless, n.shortUntil = useless || n.shortUntil > 0, 0
	news := [3]int{int(f.version), len(j.pool().reachable), int(j.JobView.Limit())}
	if !useless && (f.now < n.relistAt || news == n.wholeIn) {
		return
	}
	n.relistAt, n.wholeIn, n.listedWith = f.now+surveyEvery, [3]int{}, tallies{}
	// Those who may never fetch the job's data would only be named and passed over.
	unable := func(e ident.Enrollment) bool {
		return !n.hasRoom(e) || j.holdersSuffice && !n.willFit(e) && !j.HasTicket(e)
	}
	n.listed = slices.DeleteFunc(n.listed, unable)
	owners := slices.DeleteFunc(slices.Clone(j.pool().reachable), unable)
	lacksHolder := slices.ContainsFunc(owners, func(e ident.Enrollment) bool {
		_, listed := slices.BinarySearch(n.listed, e)
		return !listed && j.HasTicket(e)
	})
	stands := len(owners) == 0 || !useless && !lacksHolder && 2*n.countListed(len(n.listed), 1) > max(len(n.listed), min(len(owners), tickets))
	if j.terms.Function.Data.IsZero() && (slices.Equal(owners, n.listed) || !stands && len(owners) <= 2*tickets) {
		n.wholeIn = news
	}
	if stands {
		return
	}
	// To leave out a holder of a ticket is to pass over it.
	if all := len(owners); all > 2*tickets {
		owners = slices.DeleteFunc(owners, func(e ident.Enrollment) bool { return !j.HasTicket(e) && f.random.IntN(all) >= tickets })
	}
	clear(n.listedWith)
	n.listed, *j.commands = owners, j.commands.List(j.order.ID, owners)
}
