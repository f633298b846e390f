package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// The little jobs of a customer who has lately had well under its share of the fleet go first, at every shard. That goes by all of its jobs together,
// so to split one gains nothing, and it ends before the customer has had its share, so it starves nobody. journal/little-work-first.md has the measurements.
const (
	// latelySpan is about how far back use counts, unless a job's tasks are long.
	latelySpan = 30 * time.Second
	// They go first until it has had firstUntil of its share, and meanwhile weigh firstWeight times as much.
	firstUntil, firstWeight = 0.75, 64
	// A customer with up to fewJobs is not taken to have split one.
	fewJobs = 8
)

// shares is how the directory and all shards say that the fleet is to be divided, and has been.
type shares struct {
	// ofJob has each job's part of its customer's share, and ofCustomer those that are not one whole.
	ofJob      map[ident.Job]float64
	ofCustomer map[uint32]float64
	backlogs   []feed.Backlog
	// used and lately sum what those say of each customer.
	used, lately map[uint32]float64
	// These are over all customers: the shares of those that can deal, and their use.
	allShares, allLately, allCores float64
	// firstShards counts those with cards of a little job that goes first.
	firstShards int
	// briskPace is the least of theirs.
	briskPace float32
}

func (s *shares) follow(update *feed.Update) {
	if update.Shares != nil {
		s.ofJob, s.ofCustomer = update.Shares, update.CustomerShares
	}
	*s = shares{ofJob: s.ofJob, ofCustomer: s.ofCustomer, backlogs: update.Backlogs, used: map[uint32]float64{}, lately: map[uint32]float64{}}
	for _, b := range update.Backlogs {
		for customer, share := range b.Used {
			if _, counted := s.used[customer]; !counted {
				s.allShares += s.whole(customer)
			}
			s.used[customer] += share
		}
		for _, customer := range slices.Sorted(maps.Keys(b.Lately)) { // The order of a sum changes its rounding.
			s.lately[customer], s.allLately = s.lately[customer]+b.Lately[customer], s.allLately+b.Lately[customer]
		}
		if b.BriskPace > 0 {
			s.briskPace = min(b.BriskPace, cmp.Or(s.briskPace, b.BriskPace))
		}
		s.allCores += b.Cores
		if b.First {
			s.firstShards++
		}
	}
}

func (s *shares) whole(customer uint32) float64 { return cmp.Or(s.ofCustomer[customer], 1) }

// due is a customer's part of the fleet, beside those that can deal.
func (s *shares) due(customer uint32) float64 {
	if _, counted := s.used[customer]; counted {
		return s.whole(customer) / s.allShares
	}
	return s.whole(customer) / (s.allShares + s.whole(customer))
}

// had is what a customer has lately had of what is due to it. One who has the fleet to itself has had just that.
func (s *shares) had(customer uint32) float64 {
	if due := s.due(customer); due < 1 && s.allLately > 0 {
		return s.lately[customer] / (due * s.allLately)
	}
	return 1
}

// partOf is a job's part of its customer's share, of which the whole goes to the jobs that can deal.
func (s *shares) partOf(r *run) float64 {
	part := s.ofJob[r.order.ID]
	if used := s.used[r.order.Customer]; part > 0 && used > 0 {
		return min(1, part/used)
	}
	return cmp.Or(part, r.terms.Weight)
}

// weigh sets a job's share.
func (s *shares) weigh(r *run) {
	customer := r.order.Customer
	r.share = s.whole(customer) * s.partOf(r)
	// A customer's trial also passes its own large job, which costs nobody else anything: in the deal if it has the fleet to itself,
	// and on the machines unless it is one of many.
	besideItsOwn := r.isLittle() && s.partOf(r) < 1 && s.partOf(r) >= 1.0/fewJobs
	r.first = r.isLittle() && s.had(customer) < firstUntil || besideItsOwn && s.due(customer) == 1
	r.jumpsQueues = r.first || besideItsOwn
	if r.first {
		r.share *= firstWeight
	} else if had := s.had(customer); had > 1 { // A job is charged by a guess until it has a result, and a stream of little ones would pay too little.
		r.share /= min(farOff, math.Pow(had, 2*farOff))
	}
}

// A use is what has been dealt, which fades. A job's is in cards, since their cost is known only later.
type use struct {
	amount float64
	at     Moment
}

func (r *run) useSpan() time.Duration { return max(latelySpan, farOff*r.long) }

func (u use) fadedTo(now Moment, span time.Duration) float64 {
	return u.amount * math.Exp(-float64(now-u.at)/float64(span))
}

func (r *run) addUse(cards int) {
	r.use = use{r.use.fadedTo(r.fleet.now, r.useSpan()) + float64(cards), r.fleet.now}
}

// latelyOf is how many cores a job has had. Until it has any time, each attempt counts as a usual owner's cores, since it may take them for long.
func (k *market) latelyOf(r *run) float64 {
	cost := k.costOfCard(r)
	if r.groupTime.Samples == 0 && len(r.guess.times) == 0 {
		return float64(r.awaited) * k.allCores / float64(max(1, len(r.fleet.reachable)))
	}
	return r.use.fadedTo(r.fleet.now, r.useSpan()) * cost.Seconds() / r.useSpan().Seconds()
}

// Backlog is for the directory to pass on to all shards.
func (p *Policy) Backlog() (b feed.Backlog) {
	b.BriskPace = p.fleet.briskPace
	for _, r := range p.runs {
		b.Cores += r.cores()
		if r.onOffer > 0 {
			b.Work, b.Share, b.First = b.Work+float64(r.FreshLeft())*r.size().Seconds(), b.Share+r.share, b.First || r.first
		}
		// A job of an earlier release may name no customer.
		if customer := r.order.Customer; customer != 0 && r.isWilling() && r.Cards() > 0 && !r.dataWait.lasts && r.note.Hold == "" {
			b.Used = addTo(b.Used, customer, p.market.ofJob[r.order.ID])
		}
		if cores := p.market.latelyOf(r); cores > 0 {
			b.Lately = addTo(b.Lately, r.order.Customer, cores)
		}
	}
	for customer, ended := range p.endedUse {
		b.Lately = addTo(b.Lately, customer, ended.fadedTo(p.fleet.now, latelySpan)/latelySpan.Seconds())
	}
	return b
}

// keepUse leaves an ended job's use with its customer, or one small job after another would always go first.
func (p *Policy) keepUse(r *run) {
	before, now := p.endedUse[r.order.Customer], p.fleet.now
	maps.DeleteFunc(p.endedUse, func(_ uint32, u use) bool { return now-u.at > farOff*latelySpan })
	p.endedUse[r.order.Customer] = use{before.fadedTo(now, latelySpan) + p.market.latelyOf(r)*latelySpan.Seconds(), now}
}

func addTo(sums map[uint32]float64, customer uint32, more float64) map[uint32]float64 {
	if sums == nil {
		sums = map[uint32]float64{}
	}
	sums[customer] += more
	return sums
}

// firstJobs appends the jobs whose tasks a machine should put before its others.
func (p *Policy) firstJobs(jobs []ident.Job, m *machine) []ident.Job {
	for i := range m.held {
		if j := m.held[i].job; !j.over && j.jumpsQueues && !slices.Contains(jobs, j.order.ID) {
			jobs = append(jobs, j.order.ID)
		}
	}
	return jobs
}

// isLittle reports whether a job has no more cards than a quarter of the owners, or than the least window holds, so that it takes about as long as its slowest task.
func (j *liveJob) isLittle() bool {
	return j.freshCards() <= uint64(max(leastWindow, len(j.pool().reachable)/4))
}

// waitsForBrisker reports whether a little job keeps its cards from a machine that is far slower than many, or may be.
// It does so only while those draw them, and until each has had time to ask.
func (s *shares) waitsForBrisker(r *run, m *machine) bool {
	f := r.fleet
	return s.briskPace > 0 && (m.saidPace == 0 || m.saidPace > 2*farOff*s.briskPace) && r.isLittle() &&
		f.now-r.drawnAt < slack && f.now-cmp.Or(r.firstOffered, f.now) < 2*aheadTime
}
