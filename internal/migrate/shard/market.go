package shard

import (
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
)

// How long a machine that got nothing should be left alone, by cause.
const (
	// passedRest is for an owner with budget that may take none of the present cards.
	passedRest = 100 * time.Millisecond
	// spentRest is for an owner whose only budget is in jobs that have no cards just now.
	spentRest = time.Second
	// slowRest is for a machine that would hold up the end of a job, or put it at risk.
	slowRest   = 2 * time.Second
	barredRest = 5 * time.Second
)

const (
	// calledEvery is how often the bulletin moves on to other called enrollments, and calledClaims how many it covers.
	calledEvery  = 50 * time.Millisecond
	calledClaims = 1024
)

// A market is the jobs that have something to give, as of the start of a command.
type market struct {
	// dealing has the jobs with cards, and shares the running sum of their shares.
	dealing []*run
	shares  []uint64
	// offering has the jobs with attempts to hand over, or cards for guests only.
	offering []*run
}

func (s *State) openMarket() {
	m := &s.market
	clear(m.dealing)
	clear(m.offering)
	m.dealing, m.shares, m.offering = m.dealing[:0], m.shares[:0], m.offering[:0]
	var total uint64
	for _, r := range s.runs {
		if limit := r.dealingLimit(); limit != r.lastLimit {
			r.lastLimit = limit
			s.epoch++
		}
		if r.stuckAnew(s.world.Now) {
			s.epoch++
		}
		if !s.serving || !s.granting() {
			continue
		}
		if r.job.Cards() > 0 && !r.closed {
			total += r.share(s.world.Now)
			m.dealing, m.shares = append(m.dealing, r), append(m.shares, total)
		}
		if r.job.Offering() || r.closed {
			m.offering = append(m.offering, r)
		}
	}
}

// deal fills a machine's empty hand, or says why not. A machine asks for work, never for a job or a task.
func (s *State) deal(machine ident.Machine, request *exchange.Request) (Dry, time.Duration) {
	m, cores := &s.sessions[machine], max(1, request.Cores)
	if m.benchedUntil > s.world.Now {
		return Resting, m.benchedUntil - s.world.Now
	}
	for _, r := range s.market.offering {
		if !s.restsFrom(r, machine) {
			m.hand = r.job.HandOver(m.enrollment, m.hand, s.handSize(r, m, request.Want, cores))
		}
		if len(m.hand) == 0 {
			s.dealToGuest(r, machine)
		}
		if len(m.hand) > 0 {
			s.openHand(machine, r, cores)
			return NotDry, 0
		}
	}
	dealing, rest := s.market.dealing, time.Duration(0)
	if len(dealing) == 0 {
		return Empty, 0
	}
	first := s.drawLots()
	for i := range dealing {
		r := dealing[(first+i)%len(dealing)]
		switch {
		case r.job.Cards() == 0:
		case r.job.Spent(m.enrollment):
			rest = shorter(rest, spentRest)
		case r.tooSlow(&m.speed) || s.keptFrom(r, machine):
			rest = shorter(rest, slowRest)
		default:
			if m.hand = r.job.Deal(m.enrollment, m.hand, s.handSize(r, m, request.Want, cores)); len(m.hand) > 0 {
				s.openHand(machine, r, cores)
				return NotDry, 0
			}
			rest = passedRest
		}
	}
	switch {
	case !slices.ContainsFunc(s.runs, func(r *run) bool { return r.job.Dealing() && !r.job.Spent(m.enrollment) }):
		return Spent, 0
	case rest == 0:
		return Empty, 0
	}
	return Resting, rest
}

func shorter(rest, other time.Duration) time.Duration {
	if rest == 0 {
		return other
	}
	return min(rest, other)
}

// drawLots picks one of the dealing jobs, by share.
func (s *State) drawLots() int {
	shares := s.market.shares
	if len(shares) == 1 {
		return 0
	}
	var generator rand.PCG
	generator.Seed(s.lots, s.epoch)
	s.lots = generator.Uint64()
	at, _ := slices.BinarySearch(shares, 1+s.lots%shares[len(shares)-1])
	return at
}

// Bulletin returns what placers should know of the shard.
func (s *State) Bulletin() Bulletin {
	b := Bulletin{Epoch: s.epoch}
	for _, r := range s.market.dealing {
		if cards := r.job.Cards(); cards > 0 {
			b.Cards += uint64(cards)
			b.Weight += r.job.Order().Terms.Weight
		}
	}
	for _, r := range s.market.offering {
		b.Called = r.job.AppendCalled(s.appendGuests(b.Called, r), int(s.world.Now/calledEvery), max(1, calledClaims/len(s.market.offering)))
	}
	slices.Sort(b.Called)
	b.Called = slices.Compact(b.Called)
	return b
}
