package policy

import (
	"cmp"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// A window lets an owner draw usualBurst cards at once, or a whole reply of tiny tasks, and has at least leastWindow.
	usualBurst, leastWindow = 16, 2048
	// Where groups are large it is narrower, so as to fit in windowBytes of cache, down to these.
	leastBurst, narrowestWindow = 4, 256
	windowBytes                 = 128 << 20
	// A window doubles when no card has been drawn for starvedAfter and two long tasks, though owners were turned away.
	starvedAfter = 500 * time.Millisecond
)

// surveyWindow keeps a job's window as narrow as lets its owners draw.
func (p *Policy) surveyWindow(r *run) {
	if r.job.Limit() == 0 {
		r.drawnAt = p.now
		return
	}
	terms, cards := r.terms(), uint64(r.window())
	whole := uint64(terms.Groups) * uint64(terms.Quorum())
	switch wanted := r.wantedWindow(whole); {
	case cards < wanted:
		cards = wanted
	case r.refusedAt > r.drawnAt && r.job.Cards(kernel.Fresh) > 0 && p.now-r.drawnAt > starvedAfter+2*r.long:
		cards, r.saved, r.drawnAt = 2*cards, uint32(min(2*cards, whole)), p.now
		p.epoch++
	default:
		return
	}
	p.commands = p.commands.SetWindow(r.id(), uint32(min(cards, whole)))
}

func (r *run) wantedWindow(whole uint64) uint64 {
	burst := uint64(usualBurst)
	if r.tiny() {
		burst = exchange.MaxGrants
	}
	fitting := windowBytes * whole / max(1, r.job.Order().InputBytes)
	return min(whole, max(min(max(burst*r.cardCost(), leastWindow), fitting), leastBurst*r.cardCost(), narrowestWindow))
}

func (r *run) window() uint32 {
	cards, _ := r.job.Window()
	return cards
}

// cardCost is how many fresh cards the whole fleet draws for each that one owner earns.
func (r *run) cardCost() uint64 {
	return uint64(r.terms().Groups) * uint64(r.terms().Quorum()) / uint64(max(1, r.job.Limit()))
}

// An allowance spreads an owner's limit over the job. It accrues as the window moves, up to one window's worth.
// Without it an owner could spend its whole limit while one chosen group was in the window. With it, that group
// is in the window for one window's accrual, on top of at most one saved up: twice the owner's fair chance.
type allowance struct {
	// paidUntil is indexed by owner. It is the count of cards drawn by which the owner will have earned all that it has taken.
	paidUntil []uint32
	// These are as of the start of the entry. cost is zero if the window is the whole job.
	drawn, cost, saved, advance uint32
}

func (r *run) openAllowance() {
	whole := r.terms().Groups * uint32(r.terms().Quorum())
	drawn, last := whole-uint32(r.job.FreshLeft())+uint32(r.promised), whole-min(whole, r.window())
	// The last window does not move, so what would accrue over it is given at its start. The bound is the same.
	if r.advance = 0; drawn >= last {
		drawn, r.advance = last, r.window()
	}
	drawn = max(drawn, r.drawn)
	// A wider window lets owners save more, but gives them nothing.
	r.drawn, r.saved, r.cost = drawn, max(r.saved, min(r.window(), cmp.Or(r.saved, whole)+drawn-r.drawn)), uint32(r.cardCost())
	if r.saved >= whole {
		r.cost = 0
	}
}

// allowed is how many of n cards an owner may draw now.
func (a *allowance) allowed(owner ident.Enrollment, n int) int {
	if a.cost == 0 {
		return n
	}
	from := a.drawn
	if int(owner) < len(a.paidUntil) {
		from = max(from, a.paidUntil[owner])
	}
	if until := a.drawn + a.saved + a.advance; from < until {
		return min(n, int((until-from)/a.cost))
	}
	return 0
}

func (a *allowance) take(owner ident.Enrollment, n int) {
	if a.cost != 0 {
		a.paidUntil = roster.Grow(a.paidUntil, owner)
		a.paidUntil[owner] = max(a.paidUntil[owner], a.drawn) + uint32(n)*a.cost
	}
}
