package kernel1

import (
	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A Deck names one of a job's decks.
type Deck uint8

// The decks. The kernel fills Fresh. The others hold what the policy puts there, so that it can choose who draws from each.
const (
	// Fresh has the first cards of the groups in the window.
	Fresh Deck = iota
	// Retries has further cards of groups, and Large those of groups that need a large machine.
	Retries
	Large
	// Combines has every card of a combine.
	Combines
	// Decks is the number of decks.
	Decks
	// Again is no deck, but a task that its owner has drawn before.
	Again = Decks
)

func (j *Job) makeDecks() {
	for d := range Decks {
		j.decks[d] = deck.New(j.order.Seed, uint8(d))
	}
}

// Cards is how many cards of a deck may be drawn now.
//
// A window that waits for an upload gives none. If it drained, an owner who timed its requests
// would know which few groups it was drawing from.
func (j *Job) Cards(in Deck) int {
	cards := j.decks[in].Len()
	if in == Fresh && j.frontier < j.terms().Groups && cards < int(j.window) {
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

// fillWindow lets in the next stored groups, with a quorum of cards each, until the deck Fresh is full.
func (j *Job) fillWindow() {
	for ; j.decks[Fresh].Len() < int(j.window) && j.frontier < j.counts.Stored; j.frontier++ {
		if int(j.frontier) == j.groups.Len() {
			j.groups.Append(task{})
		}
		id := ident.GroupTask(j.frontier)
		for t := j.task(id); t.verdict == Open && int(t.fresh) < j.terms().Quorum(); t.fresh++ {
			j.decks[Fresh].Add(id)
		}
	}
}

// setReaders gives a group further cards only once it has been drawn, so a group's first reader is always the seed's choice.
func (j *Job) setReaders(id ident.Task, n int, in Deck) {
	if !j.needsWork(id) || in == Fresh || in >= Decks || id.IsCombine() != (in == Combines) || n > MaxReaders {
		return
	}
	if t := j.peek(id); id.IsCombine() || t.readers > 0 {
		j.setExtra(id, max(0, n-int(t.readers)-int(t.fresh)), in)
	}
}

func (j *Job) setExtra(id ident.Task, cards int, in Deck) {
	t := j.task(id)
	for ; t.extra > 0 && (int(t.extra) > cards || t.extraIn != in); t.extra-- {
		j.withdraw(id, t.extraIn)
	}
	for t.extraIn = in; int(t.extra) < cards; t.extra++ {
		j.decks[in].Add(id)
		j.record(transcript.Event{Kind: transcript.AddCard, Task: id, Number: uint32(in)})
	}
}

func (j *Job) withdraw(id ident.Task, from Deck) {
	j.decks[from].Withdraw(id)
	j.record(transcript.Event{Kind: transcript.Withdraw, Task: id, Number: uint32(from)})
}

// withdrawAll follows every verdict, so that only a task that needs work has cards.
func (j *Job) withdrawAll(id ident.Task) {
	t := j.task(id)
	if j.setExtra(id, 0, t.extraIn); t.fresh == 0 {
		return
	}
	for ; t.fresh > 0; t.fresh-- {
		j.withdraw(id, Fresh)
	}
	j.fillWindow()
}
