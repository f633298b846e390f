package policy

import (
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// How long a machine that got nothing should be left alone, by cause.
const (
	// passedRest is for an owner with budget that could take none of the present cards.
	passedRest = 100 * time.Millisecond
	// slowRest is for a machine that would hold up the end of a job, and unfitRest for one that is too small for it.
	slowRest, unfitRest = 2 * time.Second, 5 * time.Second
	barredRest          = 5 * time.Second
	// longestAllowanceRest is for the machines of an owner that has far more of them than its allowance can keep busy.
	longestAllowanceRest = time.Minute
)

const (
	// mostOffers is how many jobs one turn draws fresh cards from.
	mostOffers = 8
	// aheadTime is about the most work that a core holds ahead, beyond one task.
	aheadTime = 4 * time.Second
	// blindAhead is the most tasks that a core holds ahead while a job's times are those of its quickest tasks.
	blindAhead = 8
	// undealtAfter is how long cards lie, on top of an eighth of a long task, before any machine will do.
	undealtAfter = 400 * time.Millisecond
	// guessedTask stands for the time of a task before any has come back.
	guessedTask = 50 * time.Millisecond
)

// A market is the jobs that have fresh cards, and how the fleet's time is divided between them.
type market struct {
	open []*run
	// shares is the directory's word on each job's part of its customer's share.
	shares map[ident.Job]float64
	// virtualTime is the highest pass that has been served. No job's falls behind what that was a second or two ago.
	virtualTime, recentTime, floorTime float64
	floorAt                            Moment
	// epoch changes when an owner who was spent may no longer be.
	epoch uint64
}

// dealing is a job's place in the market.
type dealing struct {
	allowance
	// pass is the core time that it has had, over its share. The job with the least is served first.
	share, pass float64
	// promised counts the fresh cards that are offered in entries on their way, and left those that this entry can still offer.
	promised, left int
	// drawnAt is when a fresh card was last drawn, and refusedAt when an owner last lacked the allowance for one.
	drawnAt, refusedAt Moment
	// offeredLimit is the limit under which owners may have been told that they are spent.
	offeredLimit uint32
}

// dealable is how many fresh cards a job could give now. While tasks queue to be retried it gives none, since the function may be broken.
func (p *Policy) dealable(r *run) int {
	if !p.mayDeal(r) || len(r.waiting) > 0 || r.job.Cards(kernel.Fresh) == 0 {
		return 0
	}
	cards, frontier := r.job.Cards(kernel.Fresh), uint32(0)
	if _, frontier = r.job.Window(); r.job.Counts().Stored < r.terms().Groups {
		return 1 + int(r.job.Counts().Stored-frontier)*r.terms().Quorum() + cards - int(r.window()) - r.promised
	}
	return r.job.FreshLeft() - r.promised
}

func (p *Policy) openMarket() {
	if p.now >= p.floorAt+time.Second {
		p.floorAt, p.floorTime, p.recentTime = p.now, p.recentTime, p.virtualTime
	}
	clear(p.open)
	p.open = p.open[:0]
	for _, r := range p.runs {
		if r.left = p.dealable(r); r.left <= 0 {
			continue
		}
		if share := p.shares[r.id()]; share > 0 {
			r.share = share
		}
		r.pass = max(r.pass, p.floorTime)
		r.openAllowance()
		p.open = append(p.open, r)
	}
}

// Offer returns what placers should know of the shard. Its list of calls never changes.
func (p *Policy) Offer() wire.Offer {
	var offer wire.Offer
	for _, r := range p.runs {
		cards := p.dealable(r)
		if cards <= 0 {
			continue
		}
		if r.offeredLimit != r.job.Limit() {
			r.offeredLimit = r.job.Limit()
			p.epoch++
		}
		offer.Cards += uint64(cards)
		offer.Weight += r.share
	}
	if offer.Epoch = p.epoch; p.serving {
		offer.Called = p.called
	}
	return offer
}

// offerFresh offers up to want fresh cards to a machine that has so many idle cores, and holds so many tasks here.
// A machine asks for work, never for a job or a task. If it is offered none, the ask says why.
func (p *Policy) offerFresh(a *Ask, m *machine, want, idle, held int) {
	owner, first := p.k.Owner(a.Enrollment), len(a.promises)
	rest, spent := never, len(p.open) > 0
	if want <= 0 {
		rest, spent = slowRest, false
	}
	for offers := 0; offers < mostOffers && want > 0; offers++ {
		var best *run
		var cards int
		for _, r := range p.open {
			if best != nil && r.pass >= best.pass || slices.ContainsFunc(a.promises[first:], func(made promise) bool { return made.run == r }) {
				continue
			}
			if r.job.Exposure(owner) >= r.job.Limit() && r.job.Room(owner) == 0 {
				continue
			}
			spent = false
			if n, wait := p.cardsFor(r, m, owner, want, idle, held); n > 0 {
				best, cards = r, n
			} else {
				rest = min(rest, wait)
			}
		}
		if best == nil {
			break
		}
		p.virtualTime = max(p.virtualTime, best.pass)
		best.pass += float64(cards) * best.taskSeconds(p.now) / best.share
		best.left, best.promised = best.left-cards, best.promised+cards
		best.take(owner, cards)
		p.offer(a, promise{run: best, deck: kernel.Fresh, n: cards})
		want, idle, held = want-cards, idle-cards, held+cards
	}
	switch {
	case idle <= 0 || len(a.promises) > 0 && rest == never:
	case spent && len(a.promises) == 0 && !p.mayYetDeal(owner):
		a.Dry = wire.Spent
	case spent:
		a.Dry, a.Rest = wire.Resting, slowRest/2
	case rest == never:
		a.Dry = wire.Empty
	default:
		a.Dry, a.Rest = wire.Resting, rest
	}
}

// mayYetDeal reports whether a job that has been on offer, and has no cards just now, will have more for an owner.
func (p *Policy) mayYetDeal(owner ident.Enrollment) bool {
	return slices.ContainsFunc(p.runs, func(r *run) bool {
		return r.offeredLimit != 0 && r.job.FreshLeft() > 0 && r.job.Exposure(owner) < r.job.Limit()
	})
}

func (r *run) taskSeconds(now Moment) float64 {
	if r.confirmed == 0 {
		return max(guessedTask, now-r.drawnAt).Seconds()
	}
	return max(r.mean, time.Millisecond.Seconds())
}

// cardsFor is how many of a job's fresh cards a machine should get or, if none, how long before that may change.
func (p *Policy) cardsFor(r *run, m *machine, owner ident.Enrollment, want, idle, held int) (int, time.Duration) {
	undealt := p.now-r.drawnAt > undealtAfter+r.long/8
	switch {
	case r.left <= 0:
		return 0, never
	case !r.fits(m):
		return 0, unfitRest
	case !undealt && !r.inTime(m, p.quickPace, 1):
		return 0, slowRest
	}
	n := idle
	if rounds := p.roundsAhead(r, m); rounds > 0 {
		n = max(idle, m.cores*(1+rounds)-held)
	}
	if n = min(n, want, r.left, int(r.job.Room(owner))); n <= 0 {
		return 0, passedRest
	}
	// An owner that waits for its allowance gets it in lumps, or each card would cost a request.
	if allowed := r.allowed(owner, n); allowed >= min(n, leastBurst) || allowed > 0 && undealt {
		return allowed, 0
	}
	if r.refusedAt = p.now; undealt || r.rate == 0 {
		return 0, 4 * passedRest
	}
	// Between them, the owner's machines should ask about as often as it earns a card for each core of one.
	cards := float64(len(p.owners[m.enrollment].machines)*max(m.cores, leastBurst)) / float64(len(p.open))
	wait := min(cards*float64(r.cost)/r.rate, longestAllowanceRest.Seconds(), r.freshLeft.Seconds()/4)
	return 0, max(passedRest, time.Duration(wait*float64(time.Second)))
}

// roundsAhead is how many tasks each of a machine's cores may hold beyond the one that it runs.
// They are charged, and are lost with the machine, so it holds none on a tight budget or with a poor record, nor any that would hold up the job's end.
func (p *Policy) roundsAhead(r *run, m *machine) int {
	long := max(r.longTask(m), time.Microsecond)
	if r.confirmed == 0 || r.spare < int64(r.awaited/4) && long > passedRest || m.overdue() > 0 || p.trust(m) < 0.5 {
		return 0
	}
	rounds := int(min(max(aheadTime/long, 1), exchange.MaxGrants))
	if !r.timed() {
		rounds = min(rounds, blindAhead)
	}
	for rounds > 0 && !r.inTime(m, 0, 1+rounds) {
		rounds /= 2
	}
	return rounds
}
