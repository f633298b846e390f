package kernel

import (
	"capline/internal/base/sparse"
	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A Deck is where a task that a machine is offered comes from.
type Deck uint8

// The decks. Their numbers are stored.
const (
	// Fresh has the first cards of the groups in the window, of which the seed picks one.
	Fresh Deck = iota
	// Won is a further card of one task, for an owner whom its lot has named.
	Won
	// Again is a task that the owner has paid for already.
	Again
	// Searched is Fresh with a draw that never gives up.
	Searched
)

// shuffle gives the job an empty deck, and no tickets.
func (j *Job) shuffle() {
	j.fresh, j.named = deck.New(j.order.Seed, uint8(Fresh)), sparse.Map[ident.Task, []ident.Enrollment]{}
	j.tickets, j.listed = deck.NewDrum(j.order.Seed, deck.TicketStream, j.owner), deck.NewDrum(j.order.Seed, deck.ListStream, j.owner)
}

// Cards is how many fresh cards may be drawn now.
//
// A window that waits for an upload gives none. If it drained, an owner who timed its requests
// would know which few groups it was drawing from.
func (j *Job) Cards() int {
	cards := j.fresh.Len()
	if j.frontier < j.terms().Groups && cards < int(j.window) {
		return 0
	}
	return cards
}

// store records packs in order and once each, so what a group holds is fixed before anyone can draw it.
func (j *Job) store(first, groups uint32, pack ident.Hash) {
	if j.ended != 0 || j.order.Rerun != nil || first != j.counts.Stored || groups == 0 || groups > j.terms().Groups-first {
		return
	}
	j.counts.Stored += groups
	j.record(transcript.Event{Kind: transcript.Pack, Number: groups, List: transcript.HashList(pack)})
	j.fillWindow()
}

func (j *Job) setWindow(cards uint32) {
	if j.ended == 0 && cards != j.window {
		j.window = cards
		j.record(transcript.Event{Kind: transcript.Window, Number: cards})
		j.fillWindow()
	}
}

// fillWindow lets in the next stored groups, with a quorum of cards each, until the deck is full.
func (j *Job) fillWindow() {
	for ; j.fresh.Len() < int(j.window) && j.frontier < j.counts.Stored; j.frontier++ {
		if int(j.frontier) == j.groups.Len() {
			j.groups.Append(task{})
		}
		id := ident.GroupTask(j.frontier)
		j.pass(id)
		for t := j.task(id); t.verdict == Open && int(t.fresh) < j.terms().Quorum(); t.fresh++ {
			j.fresh.Add(id)
		}
	}
}

// pass counts a group behind the frontier, if a rerun leaves it out.
func (j *Job) pass(id ident.Task) {
	if j.peek(id).verdict == Retired {
		j.passed++
	}
}

// setReaders gives a group further cards only once it has been drawn, so a group's first reader is always the seed's choice.
func (j *Job) setReaders(id ident.Task, n int) {
	if !j.needsWork(id) || n > MaxReaders {
		return
	}
	if t := j.peek(id); id.IsCombine() || t.readers > 0 {
		j.setExtra(id, max(0, n-int(t.readers)-int(t.fresh)))
		j.changed(id)
	}
}

func (j *Job) setExtra(id ident.Task, cards int) {
	t := j.task(id)
	for ; int(t.extra) > cards; t.extra-- {
		j.record(transcript.Event{Kind: transcript.Withdraw, Task: id, Number: uint32(Won)})
	}
	for ; int(t.extra) < cards; t.extra++ {
		j.record(transcript.Event{Kind: transcript.Card, Task: id, Number: uint32(j.causeOfCard(id))})
	}
}

// withdrawAll follows every verdict, so that only a task that needs work has cards.
func (j *Job) withdrawAll(id ident.Task) {
	t := j.task(id)
	j.named.Delete(id)
	if j.setExtra(id, 0); t.fresh == 0 {
		return
	}
	for ; t.fresh > 0; t.fresh-- {
		j.fresh.Withdraw(id)
		j.record(transcript.Event{Kind: transcript.Withdraw, Task: id, Number: uint32(Fresh)})
	}
	j.fillWindow()
}
