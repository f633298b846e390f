package bids

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A world is a book, machines that bid whenever they have idle cores, and shards that answer by a rule.
type world struct {
	*Book
	now      Moment
	machines []*machine
	// verdict is the shards' rule, and delay the time from an offer to its delivery.
	verdict func(*machine, Offer) wire.Verdict
	delay   func(tasks int) time.Duration
	task    time.Duration
	events  []event

	offers, inFlight, mostInFlight int
	dealt                          map[ident.Shard]int
}

type event struct {
	at Moment
	do func()
}

type machine struct {
	Bidder
	w                *world
	cores, busy      int
	seats            map[ident.Shard]int
	seen             uint32
	offers, renewals int
}

func newWorld() *world {
	w := &world{Book: New(), now: time.Hour, task: time.Second, dealt: map[ident.Shard]int{}}
	w.verdict, w.delay = fill, func(int) time.Duration { return 50 * time.Millisecond }
	return w
}

func fill(m *machine, o Offer) wire.Verdict {
	n := uint8(max(1, m.want-int(o.Taken)))
	return wire.Verdict{Grants: n, Used: n, Sealed: []byte("reply")}
}

func (w *world) add(count, cores int, enrollment func(i int) int) {
	for i := range count {
		m := &machine{w: w, cores: cores, seats: map[ident.Shard]int{}}
		m.Holder, w.machines = m, append(w.machines, m)
		w.Join(&m.Bidder, ident.Enrollment(enrollment(i)))
		m.bid()
	}
}

func each(i int) int { return i + 1 }

func (w *world) after(d time.Duration, do func()) {
	at, _ := slices.BinarySearchFunc(w.events, w.now+d, func(e event, at Moment) int { return int(min(max(e.at-at, -1), 0))*2 + 1 })
	w.events = slices.Insert(w.events, at, event{w.now + d, do})
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.Tick(w.now) {
		for w.now += TickEvery; len(w.events) > 0 && w.events[0].at <= w.now; {
			next := w.events[0]
			w.events = w.events[1:]
			next.do()
		}
	}
}

func (m *machine) bid() {
	idle := uint8(max(0, m.cores-m.busy))
	m.Place(&wire.Bid{Want: idle, Idle: idle, Seen: m.seen, Sealed: []byte("bid")})
	m.w.Stand(&m.Bidder, m.w.now)
}

func (m *machine) BidAgain() {
	m.renewals++
	m.w.after(TickEvery, m.bid)
}

func (m *machine) Forward(o Offer) {
	w, verdict := m.w, m.w.verdict(m, o)
	n := int(verdict.Grants)
	w.offers, m.offers, w.inFlight = w.offers+1, m.offers+1, w.inFlight+n
	w.mostInFlight = max(w.mostInFlight, w.inFlight)
	w.after(w.delay(n), func() {
		id := o.Shard
		m.seats[id] += n
		verdict.Cores = uint16(m.seats[id])
		if w.Settle(&m.Bidder, id, &o, &verdict, w.now); n == 0 {
			w.Release(&o)
			return
		}
		w.Delivered(&o, w.now)
		w.inFlight, w.dealt[id], m.busy, m.seen = w.inFlight-n, w.dealt[id]+n, m.busy+n, m.seen+uint32(n)
		w.after(w.task, func() {
			m.busy, m.seats[id] = m.busy-n, m.seats[id]-n
			w.seat(&m.Bidder, id, uint16(m.seats[id]))
			m.bid()
		})
	})
}

// serveAt makes all deliveries wait for one server, after a fixed delay.
func (w *world) serveAt(tasksPerSecond int, distance time.Duration) {
	var busyUntil Moment
	w.delay = func(tasks int) time.Duration {
		busyUntil = max(busyUntil, w.now) + time.Duration(tasks)*time.Second/time.Duration(tasksPerSecond)
		return busyUntil - w.now + distance
	}
}

func (w *world) rateOver(d time.Duration) (tasksPerSecond int) {
	clear(w.dealt)
	w.mostInFlight = 0
	w.run(d)
	for _, n := range w.dealt {
		tasksPerSecond += n
	}
	return tasksPerSecond / int(d.Seconds())
}

var plenty = wire.Offer{Cards: 1 << 20, Weight: 1}

func TestAnOverloadedServerIsKeptBusyAndItsQueueShort(t *testing.T) {
	const capacity = 1000
	for _, load := range []int{1, 4, 16} {
		w := newWorld()
		w.serveAt(capacity, 20*time.Millisecond)
		w.add(load*capacity/4, 4, each)
		for shard := range ident.Shard(6) {
			w.Post(shard+1, plenty, w.now)
		}
		w.run(2 * time.Minute)
		if rate := w.rateOver(20 * time.Second); rate < capacity*85/100 || w.mostInFlight > 3*capacity/2 {
			t.Errorf("at %d times its capacity it served %d tasks a second, with up to %d waiting", load, rate, w.mostInFlight)
		}
		if load > 1 && !w.Crowded(1, w.now) {
			t.Errorf("at %d times its capacity it does not say that it is crowded", load)
		}
	}
}

func TestDistanceIsNotTakenForAQueue(t *testing.T) {
	w := newWorld()
	w.task = 10 * time.Second
	w.add(2000, 4, each)
	w.Post(1, plenty, w.now)
	w.run(20 * time.Second)
	w.serveAt(1_000_000, 2*time.Second)
	w.run(2 * time.Minute)
	if rate, most := w.rateOver(24*time.Second), 2000*4/12; rate < most*9/10 || w.Crowded(1, w.now) {
		t.Errorf("with a store that has moved 2 s away it deals %d tasks a second of %d", rate, most)
	}
}

func TestDealingComesBackAfterAStall(t *testing.T) {
	w := newWorld()
	w.serveAt(1000, 20*time.Millisecond)
	w.add(250, 4, each)
	w.Post(1, plenty, w.now)
	w.run(10 * time.Second)
	before := w.rateOver(10 * time.Second)
	w.delay(15 * 1000)
	w.run(15*time.Second + 10*time.Second)
	if after := w.rateOver(10 * time.Second); after < before*9/10 {
		t.Errorf("it dealt %d tasks a second before, and %d after", before, after)
	}
}

func TestShardsShareTheCoresByWeight(t *testing.T) {
	w := newWorld()
	w.add(300, 2, each)
	w.add(20, 30, each)
	w.Post(1, plenty, w.now)
	w.run(3 * time.Second)
	w.Post(2, wire.Offer{Cards: 1 << 20, Weight: 3}, w.now)
	w.run(3 * time.Second)
	w.rateOver(20 * time.Second)
	if ratio := float64(w.dealt[2]) / float64(w.dealt[1]); ratio < 2.7 || ratio > 3.3 {
		t.Errorf("weights of 3 and 1 gave %v", w.dealt)
	}
}

func TestALetterTakesTheBidAlongUnlessAnotherShardIsShort(t *testing.T) {
	w := newWorld()
	w.add(100, 1, each)
	w.Post(1, plenty, w.now)
	w.run(w.task / 2)
	goesAlong := func(m *machine) bool {
		m.Place(&wire.Bid{Want: 1, Seen: m.seen, Sealed: []byte("bid")})
		offer := w.Accompany(&m.Bidder, 1, w.now)
		return offer.Made()
	}
	alone := goesAlong(w.machines[0])
	if w.Post(2, plenty, w.now); !alone || goesAlong(w.machines[1]) {
		t.Errorf("with one shard it went along: %v, and with a second that has no machine it did", alone)
	}
}

func TestBidsThatGetNothingCostOneOfferForEachRest(t *testing.T) {
	for dry, rest := range map[wire.Dry]time.Duration{wire.Resting: 2 * time.Second, wire.Spent: longestRest} {
		w := newWorld()
		w.verdict = func(*machine, Offer) wire.Verdict { return wire.Verdict{Dry: dry, Rest: 2 * time.Second} }
		w.add(50, 1, each)
		if w.run(time.Second); w.offers > 0 {
			t.Fatalf("%d bids were offered with no cards", w.offers)
		}
		w.Post(1, plenty, w.now)
		if w.run(rest - time.Second/10); w.offers != 50 {
			t.Errorf("50 machines that rest for %v were offered %d times", rest, w.offers)
		}
		w.Post(1, wire.Offer{Cards: 100, Weight: 1, Epoch: 1}, w.now)
		if w.offers != 100 {
			t.Errorf("a new epoch ended %d of 50 rests", w.offers-50)
		}
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.renewals > 0 }) {
			t.Error("a machine heard of it")
		}
	}
}

func TestALargeOwnersMachinesComeOneToEachRest(t *testing.T) {
	w := newWorld()
	w.verdict = func(*machine, Offer) wire.Verdict { return wire.Verdict{Dry: wire.Earning, Rest: time.Second} }
	w.add(50, 1, func(int) int { return 1 })
	w.Post(1, plenty, w.now)
	if w.run(100*time.Second + time.Second/2); w.offers != 50+100 {
		t.Errorf("after one offer for each machine, 100 s brought %d", w.offers-50)
	}
}

func TestALastCardFindsTheOneMachineThatMayTakeItInAFewRounds(t *testing.T) {
	w := newWorld()
	w.SetPlacers(8)
	w.add(3000, 1, each)
	w.verdict = func(m *machine, o Offer) wire.Verdict {
		if m == w.machines[2999] {
			return fill(m, o)
		}
		return wire.Verdict{Dry: wire.Spent}
	}
	w.Post(1, wire.Offer{Cards: 1, Weight: 1}, w.now)
	if w.run(time.Second); w.dealt[1] != 1 {
		t.Errorf("it is undealt after %d offers", w.offers)
	}
}

func TestADealOnItsWayCountsAgainstTheNextBid(t *testing.T) {
	w := newWorld()
	w.add(1, 4, each)
	w.Post(1, plenty, w.now)
	m := w.machines[0]
	m.bid() // while the first is with the shard
	w.run(w.task / 2)
	m.Place(&wire.Bid{Want: 4, Idle: 4, Sealed: []byte("bid")}) // as if sent before the deal came
	if w.Stand(&m.Bidder, w.now); w.dealt[1] != 4 || w.offers != 1 {
		t.Errorf("four cores got %d tasks in %d offers", w.dealt[1], w.offers)
	}
}

func TestACallReachesABusyMachineWithoutCreditOrCards(t *testing.T) {
	w := newWorld()
	w.task = time.Hour
	w.add(2, 1, each)
	w.Post(1, plenty, w.now)
	w.run(time.Second)
	w.Hold(true)
	w.verdict = func(m *machine, o Offer) wire.Verdict {
		if m != w.machines[1] || !o.NoFresh {
			t.Errorf("%+v was offered for machine 0, or for fresh cards", o)
		}
		return fill(m, o)
	}
	w.Post(1, wire.Offer{Called: []ident.Enrollment{2, 99}}, w.now)
	if m := w.machines[1]; m.offers != 2 || m.renewals != 0 {
		t.Fatalf("its standing bid was offered %d times, and it was told %d times to bid again", m.offers-1, m.renewals)
	}
	if w.run(150 * time.Millisecond); w.machines[1].renewals == 0 || w.dealt[1] != 4 {
		t.Errorf("for a second task it was told %d times to bid again, and %d were dealt", w.machines[1].renewals, w.dealt[1]-2)
	}
}

func TestACallInVainTriesEveryMachineAndThenEverLessOften(t *testing.T) {
	w := newWorld()
	w.verdict = func(*machine, Offer) wire.Verdict { return wire.Verdict{} }
	w.Post(1, wire.Offer{Called: []ident.Enrollment{1}}, w.now)
	w.add(10, 1, func(int) int { return 1 }) // after the call
	if w.run(time.Second); slices.ContainsFunc(w.machines, func(m *machine) bool { return m.offers == 0 }) {
		t.Error("a machine was left out")
	}
	if w.run(20 * time.Second); w.offers > 30 {
		t.Errorf("it made %d offers", w.offers)
	}
}

func TestAShardThatDoesNotAnswerKeepsNoMachineFromTheOthers(t *testing.T) {
	w := newWorld()
	w.add(3, 1, each)
	w.delay = func(int) time.Duration { return time.Hour }
	w.Post(1, plenty, w.now)
	w.delay = func(int) time.Duration { return TickEvery }
	w.Post(2, plenty, w.now)
	w.run(strandedAfter - time.Second/10)
	early := w.dealt[2]
	if w.run(time.Second / 2); early != 0 || w.dealt[2] != 3 {
		t.Errorf("the other shard dealt %d before its time, and %d after", early, w.dealt[2])
	}
}

func TestNoHistoryStrandsAMachineOrLeaksCredit(t *testing.T) {
	for seed := range uint64(200) {
		w, dice := newWorld(), rand.New(rand.NewPCG(seed, 0))
		w.add(12, 1+dice.IntN(4), func(int) int { return 1 + dice.IntN(5) })
		w.delay = func(int) time.Duration { return time.Duration(dice.ExpFloat64() * float64(time.Second)) }
		w.verdict = func(m *machine, o Offer) wire.Verdict {
			return []wire.Verdict{
				fill(m, o), {Again: true}, {Used: 1, Dry: wire.Resting}, {}, {Dry: wire.Dry(dice.IntN(5)), Rest: time.Duration(dice.IntN(60)) * time.Second},
			}[dice.IntN(5)]
		}
		for range 60 {
			shard := 1 + ident.Shard(dice.IntN(3))
			if dice.IntN(5) == 0 {
				w.Vacate(shard, w.now)
			} else {
				w.Post(shard, wire.Offer{Cards: dice.Uint64N(3), Weight: 1, Epoch: dice.Uint64N(2), Called: []ident.Enrollment{ident.Enrollment(dice.IntN(9))}}, w.now)
			}
			w.machines[dice.IntN(12)].bid()
			w.run(time.Duration(dice.IntN(1000)) * time.Millisecond)
		}
		w.verdict, w.task = fill, time.Hour
		for shard := range ident.Shard(3) {
			w.Post(shard+1, wire.Offer{Cards: uint64(shard) / 2, Weight: 1, Epoch: 1}, w.now)
		}
		w.run(12*longestRest + time.Minute)
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.busy < m.cores }) {
			t.Errorf("seed %d leaves a core idle", seed)
		}
		if slices.ContainsFunc(w.tables[1:], func(at *table) bool { return at.credit.spent != 0 || at.asked != 0 }) || w.Book.offers != 0 {
			t.Errorf("seed %d leaks credit", seed)
		}
	}
}
