package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// FreePasses is how many owners the cluster may pass over for a card, for absence or speed. More are a finding.
const FreePasses = 3

// Lots sums up how further cards were given out. Only lots that led to a draw count.
type Lots struct {
	// Cards counts the cards by cause.
	Cards struct {
		Combine      uint64 `json:"combine"`
		Failure      uint64 `json:"failure"`
		Disagreement uint64 `json:"disagreement"`
		Merge        uint64 `json:"merge"`
		Late         uint64 `json:"late"`
	} `json:"cards"`
	// Drawn counts the lots, and Listed those among owners whom the cluster said to be reachable.
	Drawn  uint64 `json:"drawn"`
	Listed uint64 `json:"listed"`
	// Smallest is the fewest owners who could have won one.
	Smallest int `json:"smallest"`
	// Passes counts the owners who were passed over, and Excessive lists the cards with more than FreePasses.
	Passes    uint64   `json:"passes"`
	Excessive []Passed `json:"excessive,omitempty"`
	// LeftOut is the most holders of tickets who could have taken a card, and whom a list lacked that was long enough for the bound on placement.
	// Lopsided counts the lots whose list so lacked most of them, and more than FreePasses.
	LeftOut  int    `json:"left_out,omitempty"`
	Lopsided uint64 `json:"lopsided,omitempty"`
	// Unverified counts the further cards that were drawn under earlier rules, by a lot that is not on the record.
	Unverified uint64 `json:"unverified,omitempty"`
}

// add counts one slice's in.
func (l *Lots) add(slice Lots, place job.Slice) {
	to, from := &l.Cards, slice.Cards
	to.Combine, to.Failure, to.Disagreement = to.Combine+from.Combine, to.Failure+from.Failure, to.Disagreement+from.Disagreement
	to.Merge, to.Late = to.Merge+from.Merge, to.Late+from.Late
	l.Drawn, l.Listed, l.Passes = l.Drawn+slice.Drawn, l.Listed+slice.Listed, l.Passes+slice.Passes
	l.Lopsided, l.Unverified = l.Lopsided+slice.Lopsided, l.Unverified+slice.Unverified
	l.Smallest, l.LeftOut = leastKnown(l.Smallest, slice.Smallest), max(l.LeftOut, slice.LeftOut)
	for _, p := range slice.Excessive {
		l.Excessive = append(l.Excessive, Passed{place.Task(p.Task), p.Owners})
	}
}

// Passed is how many owners were passed over for a task's card.
type Passed struct {
	Task   ident.Task `json:"task"`
	Owners int        `json:"owners"`
}

func (p Passed) String() string { return fmt.Sprintf("%d for %v", p.Owners, p.Task) }

// byPasses sorts the cards with more than FreePasses, the most passes first, into those that stand out and those that are usual for the job.
//
// Where owners are often away, many cards have so many. If a share s of the job's other cards do, about s² have twice as many, and so on.
// A card stands out if at that rate fewer than one job in a hundred would have its like. The share counts as at most a half,
// so that passing over on every card cannot make any number usual.
func (l Lots) byPasses() (unusual, usual []Passed) {
	cards := slices.SortedStableFunc(slices.Values(l.Excessive), func(a, b Passed) int { return b.Owners - a.Owners })
	share := min(float64(len(cards)-1)/float64(l.Drawn), 0.5)
	at := slices.IndexFunc(cards, func(p Passed) bool {
		return float64(l.Drawn)*math.Pow(share, float64(p.Owners)/(FreePasses+1)) >= 0.01
	})
	if at < 0 {
		return cards, nil
	}
	return cards[:at], cards[at:]
}

// A lottery is a job's tickets, and the lots that are under way.
type lottery struct {
	tickets, listed *deck.Drum[reader]
	lots            map[ident.Task]*lot
	summary         Lots
	// acquainted has, by owner, the number of the last count of entrants in which it knew something of the task.
	acquainted []uint64
	counted    uint64
}

type lot struct {
	// named is those who have yet to take a card. The first so many of them were ahead of one who has.
	named     []reader
	overtaken int
	// entrants is how many could have been named, and skipped how many owners earlier lots, or a list, have left out.
	entrants, skipped int
	listed, taken     bool
	// leftOut and lopsided are as in Lots.
	leftOut  int
	lopsided bool
	// passes is the most so far, and finding one more than the lot's place in Lots.Excessive, or zero.
	passes, finding int
}

func (r *replay) beginLots() {
	r.tickets, r.listed = deck.NewDrum(r.seed, deck.TicketStream, r.owners.root), deck.NewDrum(r.seed, deck.ListStream, r.owners.root)
	r.lots = map[ident.Task]*lot{}
}

func (r *replay) setTickets(event transcript.Event) error {
	r.tickets.Resize(int(event.Number))
	return nil
}

func (r *replay) list(event transcript.Event) error {
	if !slices.IsSorted(event.List) {
		return violation(Draws, "the reachable owners were listed in an order of the cluster's choosing")
	}
	readers := make([]reader, len(event.List))
	for i, e := range event.List {
		readers[i] = r.owners.readerOf(ident.Enrollment(e))
	}
	r.listed.Resize(len(readers))
	r.listed.Refill(readers)
	return nil
}

// card allows a further card only for a group that has been drawn, so that its first reader is always the seed's choice.
func (r *replay) card(event transcript.Event, t *task) error {
	if !r.mayHaveCard(t) {
		return violation(Procedure, "%v was given a card that it may not have", t)
	}
	cause, count := r.causeOfCard(t)
	if event.Number != uint32(cause) {
		return violation(Procedure, "%v was given a card for a cause that the record does not show", t)
	}
	*count++
	t.extra++
	return nil
}

func (r *replay) causeOfCard(t *task) (transcript.Cause, *uint64) {
	lacking, waiting, counts := r.quorum, int(t.cards+t.extra), &r.summary.Cards
	for _, a := range t.attempts {
		if a.stage == reported {
			lacking = min(lacking, max(1, votesNeeded(a.answer, r.quorum)-t.votes(a.answer)))
		}
	}
	switch {
	case waiting+t.count(working) >= lacking:
		return transcript.Lateness, &counts.Late
	case waiting+t.readers() < r.quorum:
		return transcript.NewCombine, &counts.Combine
	case t.count(discounted) > 0:
		return transcript.Dependence, &counts.Merge
	case t.count(failed) > 0:
		return transcript.Failure, &counts.Failure
	}
	return transcript.Disagreement, &counts.Disagreement
}

func (r *replay) mayTake(who reader, t *task, leastRoom int) bool {
	owner := r.owners.root(who)
	return r.room(owner) >= leastRoom && r.owners.exposure(owner) <= int(r.terms.Cap) && r.mayRead(owner) && r.barOf(owner, t) == notBarred
}

func (r *replay) countTakers(among []reader, t *task) (n int) {
	for _, who := range among {
		if r.mayTake(who, t, 0) {
			n++
		}
	}
	return n
}

// drawLot names owners as the seed does. It passes over those whom the last lot named, and those with a ticket whom a list lacks,
// unless the list is so long that no owner's chance passes the bound on placement. Those are counted apart, since every sample of a large fleet lacks many.
func (r *replay) drawLot(event transcript.Event, t *task) error {
	if t.extra == 0 || len(event.List) != 1 {
		return violation(Procedure, "a lot was drawn for %v, which has no card to give", t)
	}
	next, drum, leastRoom := &lot{listed: event.Kind == transcript.ListedLot}, r.tickets, int(event.List[0])
	if last := r.lots[t.id]; last != nil {
		next.skipped = last.skipped + r.countTakers(last.named, t)
	}
	if next.listed {
		drum = r.listed
	}
	next.entrants = r.entrants(drum.Tickets(), t, leastRoom)
	withinBound := int64(event.Number)*int64(r.terms.Groups) <= 2*int64(r.limit)*int64(next.entrants)
	if next.listed {
		unlisted := r.entrants(slices.DeleteFunc(slices.Clone(r.tickets.Tickets()), drum.Has), t, 0)
		if !withinBound || next.entrants < job.LeastShortList {
			next.skipped += unlisted
		} else {
			next.leftOut, next.lopsided = unlisted, unlisted > FreePasses && 2*unlisted > r.entrants(r.tickets.Tickets(), t, 0)
		}
	}
	next.named = drum.Name(int(event.Number), func(who reader) bool { return r.mayTake(who, t, leastRoom) })
	r.lots[t.id] = next
	return nil
}

// entrants counts those who may take a card. For all but the few who know something of the task, that is a matter of room.
func (r *replay) entrants(among []reader, t *task, leastRoom int) (n int) {
	r.counted++
	r.acquainted = append(r.acquainted, make([]uint64, len(r.owners.list)-len(r.acquainted))...)
	meet := func(t *task) {
		for _, a := range t.attempts {
			r.acquainted[r.owners.root(a.reader)] = r.counted
		}
	}
	groups := r.groupsUnder(t)
	for _, group := range groups {
		meet(&r.groups[group])
	}
	if covering := r.groups[groups[0]].combine; covering != 0 {
		meet(r.task(covering))
	}
	for _, who := range among {
		if owner := r.owners.root(who); r.acquainted[owner] == r.counted {
			if r.mayTake(owner, t, leastRoom) {
				n++
			}
		} else if r.room(owner) >= max(leastRoom, len(groups)) && r.mayRead(owner) {
			n++
		}
	}
	return n
}

// take checks that a further card went to an owner whom the task's lot has named.
func (r *replay) take(e ident.Enrollment, owner reader, t *task) error {
	l, at := r.lots[t.id], -1
	if l != nil && t.extra > 0 {
		at = slices.IndexFunc(l.named, func(who reader) bool { return r.owners.root(who) == owner })
	}
	if at < 0 {
		return violation(Draws, "enrollment %d was given %v, when no lot had named its owner for it", e, t)
	}
	if !l.taken {
		l.taken, r.summary.Smallest = true, min(l.entrants, cmp.Or(r.summary.Smallest, l.entrants))
		r.summary.Drawn++
		if l.listed {
			r.summary.Listed++
		}
		r.summary.LeftOut = max(r.summary.LeftOut, l.leftOut)
		if l.lopsided {
			r.summary.Lopsided++
		}
	}
	l.named, l.overtaken = slices.Delete(l.named, at, at+1), max(at, l.overtaken-1)
	r.loseCard(t)
	if t.extra == 0 {
		delete(r.lots, t.id)
	}
	return nil
}

// loseCard follows a further card's being taken or withdrawn. An owner who was overtaken is passed over once no card is left for it.
func (r *replay) loseCard(t *task) {
	t.extra--
	l := r.lots[t.id]
	if l == nil || !l.taken {
		return
	}
	passes := l.skipped + max(0, r.countTakers(l.named[:l.overtaken], t)-int(t.extra))
	if passes <= l.passes {
		return
	}
	r.summary.Passes, l.passes = r.summary.Passes+uint64(passes-l.passes), passes
	if passes > FreePasses {
		if l.finding == 0 {
			r.summary.Excessive = append(r.summary.Excessive, Passed{Task: t.id})
			l.finding = len(r.summary.Excessive)
		}
		r.summary.Excessive[l.finding-1].Owners = passes
	}
}
