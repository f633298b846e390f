package deck

import (
	"slices"

	"capline/internal/base/image"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// The streams of a job's two drums. Its decks have the lowest.
const (
	TicketStream byte = 0xff - iota
	ListStream
)

// A Drum holds at most one ticket for each owner, and draws lots among them. A ticket bears one of its owner's enrollments.
type Drum[E ~uint32] struct {
	dice
	owner func(E) E
	// tickets is in the order of entry, and entered has a bit for each of their owners.
	tickets []E
	entered []uint64
	size    int
	lots    uint64
}

// NewDrum returns a drum of size zero.
func NewDrum[E ~uint32](seed ident.Hash, stream byte, owner func(E) E) *Drum[E] {
	return &Drum[E]{dice: newDice(seed, stream), owner: owner}
}

// Tickets returns them, oldest first. The caller must not change the list, or keep it.
func (d *Drum[E]) Tickets() []E { return d.tickets }

// Size is the most tickets that the drum keeps.
func (d *Drum[E]) Size() int { return d.size }

// Has reports whether the enrollment's owner has a ticket.
func (d *Drum[E]) Has(e E) bool {
	owner := d.owner(e)
	return int(owner/64) < len(d.entered) && d.entered[owner/64]&(1<<(owner%64)) != 0
}

func (d *Drum[E]) flip(e E) {
	owner := d.owner(e)
	d.entered = roster.Grow(d.entered, owner/64)
	d.entered[owner/64] ^= 1 << (owner % 64)
}

// Enter gives a ticket to an owner who has none. A full drum then drops its oldest.
func (d *Drum[E]) Enter(e E) {
	if !d.Has(e) {
		d.flip(e)
		if d.tickets = append(d.tickets, e); len(d.tickets) > d.size {
			d.Resize(d.size)
		}
	}
}

// Resize drops the oldest tickets beyond the new size.
func (d *Drum[E]) Resize(size int) {
	for d.size = size; len(d.tickets) > size; d.tickets = d.tickets[1:] {
		d.flip(d.tickets[0])
	}
}

// Refill replaces the tickets with the first of each owner's among these. After a merge, refill a drum with its own.
func (d *Drum[E]) Refill(tickets []E) {
	d.tickets = make([]E, 0, len(tickets))
	clear(d.entered)
	for _, e := range tickets {
		d.Enter(e)
	}
}

// Name shuffles the tickets by the seed, anew for each lot, and returns the first n that pass every test.
func (d *Drum[E]) Name(n int, tests ...func(E) bool) (named []E) {
	d.lots++
	// This is Fisher and Yates's shuffle, taken only as far as it is needed, and then undone. Each step is taken
	// for as many tickets as are lacking, so that their misses in the processor's cache overlap.
	t, swaps := d.tickets, make([]int, 0, 32)
	for len(swaps) < len(t) && len(named) < n {
		first, end := len(swaps), min(len(t), len(swaps)+n-len(named))
		for i := first; i < end; i++ {
			swaps = append(swaps, i+d.random(d.lots, i, len(t)-i))
		}
		for i := first; i < end; i++ {
			t[i], t[swaps[i]] = t[swaps[i]], t[i]
		}
		passed := len(named)
		named = append(named, t[first:end]...)
		for _, test := range tests {
			named = named[:passed+len(slices.DeleteFunc(named[passed:], func(e E) bool { return !test(e) }))]
		}
	}
	for i, at := range slices.Backward(swaps) {
		t[i], t[at] = t[at], t[i]
	}
	return named
}

// Forecast returns where the ticket lies that a later lot will likely try in some place, after so many other lots.
// It does not read the ticket, so that the caller can read many together.
func (d *Drum[E]) Forecast(after, place int) *E {
	return &d.tickets[place+d.random(d.lots+uint64(after)+1, place, len(d.tickets)-place)]
}

// Visit saves or loads the drum. After a load it must be refilled, once its owners are known.
func (d *Drum[E]) Visit(im *image.Image) {
	image.Table(im, &d.tickets, image.Int)
	image.Int(im, &d.size)
	image.Int(im, &d.lots)
}
