package policy

import (
	"sort"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// stallAfter is how long cards lie undealt before the policy asks whether anyone could take them.
	stallAfter = time.Second
	// patienceMinutes is how long a job lacks reachable owners before its limit rises to what those need.
	patienceMinutes = 60
)

// budget is how a job's needs compare with what its owners may still read.
type budget struct {
	// spare is the reachable owners' room beyond what guarantees the finish.
	spare int64
	// owners is how many of those there are.
	owners int
	// hopeless jobs could not finish even if every known owner came, so reading more would be exposure for nothing.
	// stalled jobs have cards that no reachable owner may take.
	hopeless, stalled bool
	// surveyed is set once this leader has held the job against the whole fleet.
	surveyed bool
	countAt  Moment
	// shortSince is when the minute began that the job has been stalled for.
	shortSince Moment
}

func (r *run) groupsUnder(id ident.Task) int {
	if id.IsCombine() {
		return len(r.job.Inputs(id))
	}
	return 1
}

// spend takes another reader of a task out of the spare budget, if it is there.
func (r *run) spend(id ident.Task) bool {
	reads := int64(r.groupsUnder(id))
	if reads > r.spare || !r.leavesCombiners(id) {
		return false
	}
	r.spare -= reads
	return true
}

// leavesCombiners reports whether, after one more reader, enough owners would be left who have not read a group to combine it.
// Room cannot tell: among a handful of owners, what one group spares is of no use to another.
func (r *run) leavesCombiners(id ident.Task) bool {
	if id.IsCombine() || !r.terms().Combine {
		return true
	}
	s, quorum := r.job.Standing(id), r.terms().Quorum()
	return max(s.Readers+s.Fresh+s.Extra, quorum+int(r.state(id).copies))+1+quorum <= r.owners
}

// needs returns the reads that the rest of a job takes if every card goes to a new reader who answers,
// and the part of those that no owner can have paid for already.
func (r *run) needs() (reads, certain int64) {
	j, terms := r.job, r.terms()
	counts := j.Counts()
	certain = int64(j.FreshLeft())
	reads = int64(j.Cards(kernel.Retries) + j.Cards(kernel.Large))
	if terms.Combine {
		certain += int64(terms.Quorum()) * int64(terms.Groups-counts.Skipped-counts.GivenUp-counts.Accepted)
		reads += int64(terms.Quorum()) * int64(j.Uncovered())
		for at := range j.Cards(kernel.Combines) {
			reads += int64(r.groupsUnder(j.Card(kernel.Combines, uint32(at))))
		}
	}
	return reads + certain, certain
}

// A headroom is how much each of some owners has read.
type headroom []uint32

// headroomOf leaves out the owners whose machines are all too small for the job, or in bad standing.
func (p *Policy) headroomOf(r *run, owners []ident.Enrollment) headroom {
	useful := func(m *machine) bool { return r.fits(m) && p.trust(m) > -1 }
	h := make(headroom, 0, len(owners))
	for _, e := range owners {
		if p.hasMachine(e, useful) {
			h = append(h, r.job.Exposure(e))
		}
	}
	return h
}

// under returns how many more groups the owners could read under a limit, and how many of them could read any.
func (h headroom) under(limit uint32) (room, owners int64) {
	for _, read := range h {
		if read < limit {
			room, owners = room+int64(limit-read), owners+1
		}
	}
	return room, owners
}

// beyond is the room that is left once so many reads are certain to find owners. See job.Terms.EnoughOwners.
func (r *run) beyond(room, reads int64, limit uint32) int64 {
	if limit >= r.terms().Groups {
		return room - reads
	}
	return room - reads - int64(r.terms().ReadsPerGroup()-1)*int64(limit)
}

// limitFor is the lowest limit, from half the cap up, under which the owners can make so many reads with some slack.
func (r *run) limitFor(h headroom, reads int64) uint32 {
	terms := r.terms()
	lowest := max(1, terms.FirstLimit())
	reads += terms.Slack()
	return lowest + uint32(sort.Search(int(terms.HighestLimit()-lowest), func(i int) bool {
		room, _ := h.under(lowest + uint32(i))
		return r.beyond(room, reads, lowest+uint32(i)) >= 0
	}))
}

// surveyBudget sets a job's limit, and finds out whether it can go on.
func (p *Policy) surveyBudget(r *run) {
	j, terms := r.job, r.terms()
	reads, certain := r.needs()
	// Only a grant ends a stall. A sample may hit on a card that somebody could take, but that no draw from a large deck finds.
	r.stalled = p.now-r.grantedAt >= stallAfter && p.mayDeal(r) && !p.isUnserved(r) && (r.stalled || p.isStalled(r))
	p.countShortage(r)
	limit := j.Limit()
	// In a large fleet a bound will do, which spares each job a pass over the owners.
	atLeast := int64(len(p.reachable))*int64(limit)/2 - int64(j.Counts().Reads)
	if spare := r.beyond(atLeast, reads, limit); limit != 0 && limit == terms.FirstLimit() && spare > reads && !r.stalled {
		r.spare, r.owners, r.hopeless = spare, len(p.reachable), false
		r.chooseFanIn(int64(len(p.reachable)), 2*atLeast+int64(j.Counts().Reads))
		return
	}
	if p.now < r.countAt && limit != 0 {
		return
	}
	r.countAt = p.now + surveyEvery + time.Duration(len(p.known))*100*time.Microsecond

	known, reachable := p.headroomOf(r, p.known), p.headroomOf(r, p.reachable)
	if r.hopeless = r.isHopeless(p.everyone(r), certain); r.hopeless {
		return
	}
	// The limit follows the owners who are known, and not those who are connected, so that no outage moves it.
	room, _ := known.under(limit)
	wanted := max(r.limitFor(known, reads), terms.Plan(len(known)).Limit)
	switch {
	case limit == 0 || r.beyond(room, reads, limit) < 0:
		limit = max(limit, wanted)
	case r.note.Impatient:
		limit = min(limit, max(r.limitFor(reachable, reads), terms.Plan(len(reachable)).Limit))
	default:
		limit = min(limit, wanted)
	}
	p.setLimit(r, limit)
	room, owners := reachable.under(limit)
	// What is not certain counts twice: a combine that has to be split may cost its first reader's reads again.
	r.spare, r.owners = r.beyond(room, 2*reads-certain, limit), len(reachable)
	r.chooseFanIn(owners, room)
}

func (p *Policy) setLimit(r *run, limit uint32) {
	if limit != r.job.Limit() {
		p.commands, p.surveyAt, r.countAt = p.commands.SetLimit(r.id(), limit), p.now, p.now
	}
}

// everyone is how much every known owner has read, whatever its machines are like.
func (p *Policy) everyone(r *run) headroom {
	h := make(headroom, len(p.known))
	for i, e := range p.known {
		h[i] = r.job.Exposure(e)
	}
	return h
}

// isHopeless asks for enough owners in any order of asking before a job starts, and afterwards only for enough room.
func (r *run) isHopeless(known headroom, certain int64) bool {
	terms, started := r.terms(), r.job.Counts().Grants > 0
	highest := terms.HighestLimit()
	room, _ := known.under(highest)
	switch {
	case highest >= terms.Groups:
		return !started && len(known) < terms.ReadsPerGroup()
	case started:
		return room < certain
	}
	return r.beyond(room, certain, highest) < 0
}

// isStalled reports whether the job has cards, and a sample of them finds no reachable owner who may take one, or a part of one.
func (p *Policy) isStalled(r *run) (stalled bool) {
	for deck := range kernel.Decks {
		for range min(4, r.job.Cards(deck)) {
			card := r.job.Card(deck, p.random.Uint32())
			large := func(m *machine) bool { return r.fits(m) && p.trust(m) > -1 }
			for _, e := range p.reachable {
				if (r.job.MayDraw(e, card) || r.groupsUnder(card) > 1 && r.job.Room(e) > 0) && p.hasMachine(e, large) {
					return false
				}
			}
			// A job that is being uploaded gains room.
			stalled = r.job.Counts().Stored == r.terms().Groups
		}
	}
	return stalled
}

// countShortage raises the limit after a long shortage. Time in which most of the fleet is unreachable is an outage, and does not count.
func (p *Policy) countShortage(r *run) {
	if !r.stalled || 2*len(p.reachable) < len(p.known) {
		r.shortSince = p.now
		return
	}
	if p.now-r.shortSince < time.Minute {
		return
	}
	r.shortSince = p.now
	if r.note.ShortMinutes++; r.note.ShortMinutes >= patienceMinutes {
		p.stopWaiting(r)
	}
	p.saveNote(r)
}

// stopWaiting raises the limit to what the reachable owners need.
func (p *Policy) stopWaiting(r *run) {
	reads, _ := r.needs()
	r.note.Impatient, r.note.ShortMinutes = true, 0
	p.setLimit(r, max(r.job.Limit(), r.limitFor(p.headroomOf(r, p.reachable), reads)))
}

// missingOwners is how many more would be enough for so many reads, beside those that have this room.
func (r *run) missingOwners(reads, room int64) int {
	terms := r.terms()
	if terms.HighestLimit() >= terms.Groups {
		return int(max(1, min(int64(terms.ReadsPerGroup()), reads)))
	}
	missing := job.OwnersFor(max(0, reads-room), terms.HighestLimit()) + terms.ReadsPerGroup() - 1
	return int(max(1, min(int64(missing), reads)))
}
