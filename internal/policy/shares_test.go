package policy_test

import (
	"math"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A market has a fleet whose machines hold seconds of work ahead, and counts the cards that each customer is dealt.
type market struct {
	*fleet
	customerShares map[uint32]float64
	dealt          map[uint32]float64
}

func newMarket(t *testing.T) *market {
	m := &market{fleet: newFleet(t, 1), dealt: map[uint32]float64{}}
	m.step, m.batches = 100*ms, true
	m.takes(time.Second, 2*time.Second)
	m.enroll(300, 1)
	m.granted = func(_ *machine, g *kernel.Grant) {
		if g.From() == kernel.Fresh {
			m.dealt[g.Order().Customer]++
		}
	}
	return m
}

// add submits a job, and divides each customer's share as the directory does.
func (m *market) add(customer, groups uint32) *kernel.Job {
	m.customer = customer
	asked := terms(groups, groups/4)
	asked.Combine = false
	j := m.submit(asked)
	jobs, shares := map[uint32][]ident.Job{}, map[ident.Job]float64{}
	for _, j := range m.k.Jobs() {
		if !j.Ended() {
			jobs[j.Order().Customer] = append(jobs[j.Order().Customer], j.Order().ID)
		}
	}
	for _, own := range jobs {
		for _, id := range own {
			shares[id] = 1 / float64(len(own))
		}
	}
	m.tell(feed.Update{Shares: shares, CustomerShares: m.customerShares}, len(m.presence))
	return j
}

// partOf is a customer's part of the cards that are dealt in some time.
func (m *market) partOf(customer uint32, during time.Duration) float64 {
	clear(m.dealt)
	m.runFor(during)
	all := 0.0
	for _, cards := range m.dealt {
		all += cards
	}
	return m.dealt[customer] / all
}

func (m *market) isFirstAnywhere(j *kernel.Job) (first bool) {
	for _, machine := range m.machines {
		first = first || machine.advice.IsFirst(j.Order().ID)
	}
	return first
}

func TestATrialIsDealtAheadOfLargeJobsAndGoesFirstOnMachines(t *testing.T) {
	t.Parallel()
	// Where machines filled their hands with the large jobs, those were dealt 2,650 and 1,000.
	for name, c := range map[string]struct{ others, customer, most uint32 }{"a new customer's": {3, 9, 700}, "beside its customer's own": {1, 1, 400}} {
		m := newMarket(t)
		var large *kernel.Job
		for customer := range c.others {
			large = m.add(1+customer, 40_000)
		}
		m.runFor(time.Minute)
		trial := m.add(c.customer, 200)
		m.runUntil(time.Minute, func() bool { return trial.FreshLeft() < 380 })
		before := large.FreshLeft()
		m.runUntil(time.Minute, func() bool { return trial.FreshLeft() < 100 })
		if beside := int(c.others) * (before - large.FreshLeft()); beside > int(c.most) {
			t.Errorf("%s: large jobs were dealt %d cards beside 280 of the trial's", name, beside)
		}
		if !m.isFirstAnywhere(trial) || m.isFirstAnywhere(large) {
			t.Errorf("%s: on machines, the trial goes first: %v, and a large job: %v", name, m.isFirstAnywhere(trial), m.isFirstAnywhere(large))
		}
	}
}

// The splitter keeps so many little jobs open, and adds one as each is dealt.
func TestToSplitAJobGainsNothingAndStarvesNobody(t *testing.T) {
	t.Parallel()
	for _, atOnce := range []int{1, 4, 20} {
		m := newMarket(t)
		m.add(1, 100_000)
		m.runFor(time.Minute)
		clear(m.dealt)
		pieces := make([]*kernel.Job, atOnce)
		for end := m.now + 3*time.Minute; m.now < end; m.tick() {
			for i, j := range pieces {
				if j == nil || j.FreshLeft() == 0 {
					pieces[i] = m.add(2, 200)
				}
			}
		}
		if part := m.dealt[2] / (m.dealt[1] + m.dealt[2]); part > 0.52 || part < 0.3 {
			t.Errorf("with %d at once the splitter had %.2f of the fleet, where half is due", atOnce, part)
		}
	}
}

func TestCustomersDivideTheFleetInTheRatioOfTheirShares(t *testing.T) {
	t.Parallel()
	m := newMarket(t)
	m.customerShares = map[uint32]float64{2: 3}
	usual := m.add(1, 40_000)
	m.add(2, 40_000)
	m.add(2, 40_000)
	m.runFor(time.Minute)
	if part := m.partOf(2, time.Minute); math.Abs(part-0.75) > 0.03 {
		t.Errorf("a share of 3 had %.2f of the fleet", part)
	}
	if b := m.p.Bounds(usual.View()); b.DueShare != 0.25 || math.Abs(b.Share-0.25) > 0.1 || b.Customers != 2 {
		t.Errorf("the other's bounds are %+v", b)
	}
}
