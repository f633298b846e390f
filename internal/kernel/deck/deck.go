// Package deck draws cards and lots in an order that only the holder of a job's seed can predict, and that anyone
// with the seed can replay. The ledger deals with it and the audit checks with it.
package deck

import (
	"capline/internal/base/image"
	"capline/internal/base/paged"
	"capline/internal/proto/ident"
)

const (
	// probes is how many cards a draw tries at random before it concludes that few will do.
	probes = 64
	// SearchLimit is the largest deck that a draw then searches whole. In a larger one it gives up,
	// so that an owner who has read nearly everything cannot make each draw cost a pass over the job.
	SearchLimit = 1024
	// sweepShare is the share of withdrawn cards, as a divisor, at which they are swept out.
	sweepShare = 64
)

// A Deck is a multiset of tasks.
type Deck struct {
	dice
	cards paged.List[ident.Task]
	// withdrawn counts cards that are still in the list but no longer count. Sweeping them
	// out together keeps a withdrawal cheap without an index from task to position.
	withdrawn      map[ident.Task]int
	withdrawnCount int
	draws          uint64
}

// New returns an empty deck. The decks of one job differ in their stream.
func New(seed ident.Hash, stream byte) *Deck {
	return &Deck{dice: newDice(seed, stream), withdrawn: map[ident.Task]int{}}
}

// Len is the number of cards.
func (d *Deck) Len() int { return d.cards.Len() - d.withdrawnCount }

// Add puts in one more card for a task.
func (d *Deck) Add(task ident.Task) {
	if !d.forget(task) {
		d.cards.Append(task)
	}
}

// Withdraw takes out one card of a task that has one.
func (d *Deck) Withdraw(task ident.Task) {
	d.withdrawn[task]++
	d.withdrawnCount++
	d.sweep()
}

// Draw removes and returns a card chosen uniformly from those that may be taken.
// If it finds none it changes nothing, so only successful draws need to be on the record.
func (d *Deck) Draw(may func(ident.Task) bool) (ident.Task, bool) { return d.take(false, may) }

// Search gives the card that Draw would, and goes on where that gives up.
func (d *Deck) Search(may func(ident.Task) bool) (ident.Task, bool) { return d.take(true, may) }

func (d *Deck) take(search bool, may func(ident.Task) bool) (ident.Task, bool) {
	at, found := d.find(search, func(task ident.Task) bool {
		return (d.withdrawnCount == 0 || d.withdrawn[task] == 0) && may(task)
	})
	if !found {
		return 0, false
	}
	task, last := *d.cards.Peek(at), d.cards.Len()-1
	*d.cards.At(at) = *d.cards.Peek(last)
	d.cards.Truncate(last)
	d.draws++
	d.sweep()
	return task, true
}

func (d *Deck) find(search bool, may func(ident.Task) bool) (int, bool) {
	tries := probes
	if search && d.cards.Len() > SearchLimit { // So only an owner's very last cards cost a pass.
		tries = d.cards.Len()
	}
	for probe := range min(tries, d.cards.Len()) {
		if at := d.random(d.draws, probe, d.cards.Len()); may(*d.cards.Peek(at)) {
			return at, true
		}
	}
	if !search && d.cards.Len() > SearchLimit {
		return 0, false
	}
	var fit []int
	for at := range d.cards.Len() {
		if may(*d.cards.Peek(at)) {
			fit = append(fit, at)
		}
	}
	if len(fit) == 0 {
		return 0, false
	}
	return fit[d.random(d.draws, tries, len(fit))], true
}

// Forecast returns where the card lies that a later draw will likely give, after so many others, if the deck has then grown by so much.
// It does not read the card, so that the caller can read many together.
func (d *Deck) Forecast(after, growth int) *ident.Task {
	at := d.random(d.draws+uint64(after), 0, d.cards.Len()+growth)
	return d.cards.Peek(min(at, d.cards.Len()-1))
}

func (d *Deck) sweep() {
	if d.withdrawnCount*sweepShare <= d.cards.Len() {
		return
	}
	kept := 0
	for at := range d.cards.Len() {
		if task := *d.cards.Peek(at); !d.forget(task) {
			*d.cards.At(kept) = task
			kept++
		}
	}
	d.cards.Truncate(kept)
}

// forget cancels one withdrawal of the task, if there is one.
func (d *Deck) forget(task ident.Task) bool {
	if d.withdrawn[task] == 0 {
		return false
	}
	if d.withdrawn[task]--; d.withdrawn[task] == 0 {
		delete(d.withdrawn, task)
	}
	d.withdrawnCount--
	return true
}

// Visit saves or loads the deck.
func (d *Deck) Visit(im *image.Image) {
	d.cards.Visit(im, image.Int)
	image.Map(im, &d.withdrawn, image.Int)
	image.Int(im, &d.withdrawnCount)
	image.Int(im, &d.draws)
}
