package lottery

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A room is a lottery, its machines and a clock. Machine n is the only one of enrollment n, unless a test joins it anew.
type room struct {
	*Lottery[int]
	tickets []Ticket[int]
	woken   []wakeUp
	now     Moment
}

type wakeUp struct {
	machine int
	at      ident.Shard
}

func newRoom(machines int, seed uint64) *room {
	r := &room{tickets: make([]Ticket[int], machines), now: time.Second}
	r.Lottery = New(rand.New(rand.NewPCG(seed, 0)), func(m int, at ident.Shard, _ bool) { r.woken = append(r.woken, wakeUp{m, at}) })
	for m := range machines {
		r.connect(m, ident.Machine(m), ident.Enrollment(m))
	}
	return r
}

func (r *room) connect(m int, machine ident.Machine, enrollment ident.Enrollment) {
	r.Leave(&r.tickets[m])
	r.tickets[m].Holder = m
	r.Join(&r.tickets[m], machine, enrollment, r.now)
	r.Park(&r.tickets[m], r.now)
}

func (r *room) offer(at ident.Shard, cards uint64) {
	r.Offer(at, wire.Offer{Cards: cards, Weight: 1}, r.now)
}

func (r *room) pass(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += TickEvery
		r.Tick(r.now)
	}
}

func (r *room) takeWoken() []wakeUp {
	woken := r.woken
	r.woken = nil
	return woken
}

// ask plays one request. It gets the outcome only if it may draw, and reports whether it did.
func (r *room) ask(m int, at ident.Shard, outcome Outcome) (drew bool) {
	if drew, _ = r.Ask(&r.tickets[m], at, r.now); !drew {
		outcome = Outcome{Busy: outcome.Busy}
	}
	outcome.Drew = drew
	if next := r.Settle(&r.tickets[m], at, outcome, r.now); next != 0 {
		r.woken = append(r.woken, wakeUp{m, next})
	}
	return drew
}

// dealOne offers a single card, lets meddle act, and returns the machine that got it.
func (r *room) dealOne(meddle func() (drew bool)) (winner int) {
	r.offer(1, 1)
	if !meddle() {
		winner = r.woken[0].machine
		r.ask(winner, 1, Outcome{Grants: 1})
	}
	r.offer(1, 0)
	for _, w := range append(r.takeWoken(), wakeUp{machine: winner}) {
		r.Park(&r.tickets[w.machine], r.now)
	}
	return winner
}

func TestEveryParkedMachineHasTheSameChanceHoweverMachineZeroBehaves(t *testing.T) {
	const machines, cards = 20, 40_000
	grab := Outcome{Grants: 1}
	for name, meddle := range map[string]func(*room) bool{
		"it waits like the rest": func(*room) bool { return false },
		"it asks the moment that a card appears": func(r *room) (drew bool) {
			for i := 0; i < 3 && !drew; i++ {
				drew = r.ask(0, 1, grab)
			}
			return drew
		},
		"it tops up the work that it holds": func(r *room) (drew bool) {
			for i := 0; i < 3 && !drew; i++ {
				drew = r.ask(0, 1, Outcome{Busy: true, Grants: 1})
			}
			r.Park(&r.tickets[0], r.now)
			return drew
		},
		"it parks again and again": func(r *room) bool {
			for i := 0; i < 5 && r.woken[0].machine != 0; i++ {
				r.Park(&r.tickets[0], r.now)
			}
			return false
		},
		"it reconnects": func(r *room) bool {
			if r.woken[0].machine != 0 {
				r.connect(0, 0, 0)
			}
			return false
		},
	} {
		r, wins := newRoom(machines, 1), make([]float64, machines)
		for range cards {
			wins[r.dealOne(func() bool { return meddle(r) })]++
		}
		chiSquare := 0.0
		for _, won := range wins {
			off := won - cards/machines
			chiSquare += off * off / (cards / machines)
		}
		if chiSquare > 43.8 { // the 0.999 quantile at 19 degrees of freedom
			t.Errorf("%s: the wins are %v", name, wins)
		}
	}
}

func TestEnrollingMoreMachinesBuysAnOwnerNoBetterChance(t *testing.T) {
	const honest, farm, cards = 9, 2000, 10_000
	for _, dry := range []int{0, 500} {
		r, won := newRoom(honest+farm+dry, 1), 0
		for m := range farm {
			r.connect(honest+m, ident.Machine(honest+m), honest)
		}
		r.offer(1, 1<<20)
		for _, w := range r.takeWoken() {
			if w.machine >= honest+farm {
				r.ask(w.machine, 1, Outcome{Dry: wire.Spent})
			}
		}
		r.offer(1, 0)
		for m := range honest + farm {
			r.Park(&r.tickets[m], r.now)
		}
		for range cards {
			if r.dealOne(func() bool { return false }) >= honest {
				won++
			}
		}
		if won < 900 || won > 1100 {
			t.Errorf("beside %d dry owners, one owner of ten won %d of %d cards", dry, won, cards)
		}
	}
}

func TestManyConnectionsOfOneMachineHoldOneTicket(t *testing.T) {
	r := newRoom(100, 1)
	for m := 1; m < 100; m++ {
		r.connect(m, 1, 1)
	}
	if r.offer(1, 1000); len(r.woken) != 2 {
		t.Fatalf("%d connections were woken for 2 machines", len(r.woken))
	}
}

func TestATurnCannotBeSavedForLater(t *testing.T) {
	r := newRoom(10, 1)
	r.offer(1, 1)
	saver := r.takeWoken()[0].machine
	r.offer(1, 0)
	r.pass(turnLasts)
	if r.offer(1, 1); r.ask(saver, 1, Outcome{Grants: 1}) {
		t.Fatal("an old turn drew ahead of parked machines")
	}
}

func TestAPlacerWakesOnlyItsShareOfTheCards(t *testing.T) {
	r := newRoom(1000, 1)
	r.SetPlacers(4)
	if r.offer(1, 40); len(r.woken) != 10 {
		t.Fatalf("%d were woken for a quarter of 40 cards", len(r.woken))
	}
	if r.offer(1, 100_000); len(r.woken) != 1000 {
		t.Fatalf("only %d of 1000 were woken at once for a large job", len(r.woken))
	}
}

func TestALastCardFindsTheOneMachineThatMayTakeItInAFewRoundTrips(t *testing.T) {
	for seed := range uint64(20) {
		r, trips := newRoom(7000, seed), 0
		r.offer(1, 1)
		for found := false; !found; trips++ {
			for _, w := range r.takeWoken() {
				if found = found || w.machine == 0; w.machine != 0 {
					r.ask(w.machine, 1, Outcome{Dry: wire.Spent})
				}
			}
		}
		if trips > 8 {
			t.Fatalf("seed %d: it took %d round trips", seed, trips)
		}
	}
}

func TestFrozenMachinesAreReplaced(t *testing.T) {
	r := newRoom(100, 1)
	r.offer(1, 1)
	if r.pass(10 * leastPatience); len(r.woken) < 50 {
		t.Fatalf("only %d were woken, though none answered", len(r.woken))
	}
}

func TestOneSpentMachineSpeaksForItsEnrollmentUntilTheEpochChanges(t *testing.T) {
	r := newRoom(50, 1)
	for m := range r.tickets {
		r.connect(m, ident.Machine(m), 7)
	}
	r.offer(1, 1)
	r.ask(r.takeWoken()[0].machine, 1, Outcome{Dry: wire.Spent})
	if r.pass(time.Second); len(r.woken) != 0 {
		t.Fatalf("%d machines of a spent owner were woken", len(r.woken))
	}
	if r.Offer(1, wire.Offer{Cards: 50, Epoch: 1}, r.now); len(r.woken) != 50 {
		t.Fatalf("%d of 50 were woken for a new epoch", len(r.woken))
	}
}

func TestSpentFromBeforeAnEpochLeavesNoFlag(t *testing.T) {
	r := newRoom(1, 1)
	r.offer(1, 1)
	r.takeWoken()
	r.Ask(&r.tickets[0], 1, r.now)
	r.Offer(1, wire.Offer{Cards: 1, Epoch: 1}, r.now) // overtakes the answer
	if next := r.Settle(&r.tickets[0], 1, Outcome{Dry: wire.Spent}, r.now); next != 1 {
		t.Fatal("the machine was not sent back to ask")
	}
}

func TestACalledEnrollmentIsWokenThoughSpentButNotPestered(t *testing.T) {
	r := newRoom(5, 1)
	r.offer(1, 100)
	for _, w := range r.takeWoken() {
		r.ask(w.machine, 1, Outcome{Dry: wire.Spent})
	}
	r.Offer(1, wire.Offer{Called: []ident.Enrollment{3}}, r.now)
	calls := 0
	for range 10 * time.Second / TickEvery {
		for _, w := range r.takeWoken() {
			if calls++; w.machine != 3 || !r.Called(&r.tickets[3], 1) || r.Called(&r.tickets[2], 1) {
				t.Fatalf("machine %d was woken, or might not draw", w.machine)
			}
			r.Settle(&r.tickets[3], 1, Outcome{}, r.now)
		}
		r.pass(TickEvery)
	}
	if calls < 3 || calls > 12 {
		t.Fatalf("it was called %d times in 10 s", calls)
	}
}

func TestACallGoesToAnIdleMachineFirstAndThenToEveryOther(t *testing.T) {
	r := newRoom(4, 1)
	for m := range r.tickets {
		r.connect(m, ident.Machine(m), 7)
	}
	r.offer(2, 3)
	idle := 0 + 1 + 2 + 3
	for _, w := range r.takeWoken() {
		r.ask(w.machine, 2, Outcome{Grants: 1})
		idle -= w.machine
	}
	r.offer(2, 0)
	r.takeWoken()
	r.Park(&r.tickets[idle], r.now)
	r.Offer(1, wire.Offer{Called: []ident.Enrollment{7}}, r.now)
	r.pass(time.Second)
	told := map[int]bool{}
	for _, w := range r.woken {
		if told[w.machine] = true; w.machine != idle && r.Called(&r.tickets[w.machine], 1) {
			r.Settle(&r.tickets[w.machine], 1, Outcome{Busy: true, Aside: true}, r.now)
		}
	}
	if r.woken[0].machine != idle || len(told) != 4 || r.tables[2].seated != 3 {
		t.Fatalf("the calls were %v with machine %d idle, and %d machines kept their shard", r.woken, idle, r.tables[2].seated)
	}
}

func TestAnEnrollmentThatTakesWhatItIsCalledForIsCalledAgainSoon(t *testing.T) {
	r, deals := newRoom(1, 1), 0
	r.Offer(1, wire.Offer{Called: []ident.Enrollment{0}}, r.now)
	for range time.Second / TickEvery {
		for range r.takeWoken() {
			deals++
			r.Settle(&r.tickets[0], 1, Outcome{Grants: 1}, r.now)
		}
		r.pass(TickEvery)
	}
	if deals < 20 {
		t.Fatalf("it was dealt to %d times in a second", deals)
	}
}

func TestAMachineThatAShardDeclinesIsNotSentStraightBack(t *testing.T) {
	for _, busy := range []bool{false, true} {
		r := newRoom(1, 1)
		r.offer(1, 1000)
		r.ask(r.takeWoken()[0].machine, 1, Outcome{Busy: busy})
		if r.pass(declinedRest / 2); len(r.woken) > 0 {
			t.Errorf("with busy=%v it was woken at once", busy)
		}
		if r.pass(declinedRest); (len(r.woken) == 0) != busy {
			t.Errorf("with busy=%v it was woken %d times", busy, len(r.woken))
		}
	}
}

func TestANewShardGetsTheFirstTopUpsOfABusyFleet(t *testing.T) {
	r := newRoom(100, 1)
	r.offer(1, 1<<20)
	for _, w := range r.takeWoken() {
		r.ask(w.machine, 1, Outcome{Grants: 8})
	}
	r.offer(2, 20)
	for m := range 20 {
		r.ask(m, 1, Outcome{Busy: true, Grants: 4})
	}
	if moved := r.takeWoken(); len(moved) != 20 || moved[0].at != 2 {
		t.Fatalf("the first 20 to ask were sent on as %v", moved)
	}
}

func TestAnOfferThatDealsNothingDoesNotKeepTheFleetAsking(t *testing.T) {
	r, asks := newRoom(100, 1), 0
	r.offer(1, 1000)
	for range 10 * time.Second / TickEvery {
		for _, w := range r.takeWoken() {
			asks++
			r.ask(w.machine, 1, Outcome{Dry: wire.Empty})
		}
		r.pass(TickEvery)
	}
	if asks < 2*100 || asks > 30*100 {
		t.Fatalf("100 machines asked %d times in 10 s", asks)
	}
}

func TestShardsShareMachinesByWeightWithFewMoves(t *testing.T) {
	for _, machines := range []int{1, 600} {
		r, asks, moves := newRoom(machines, 1), [4]float64{}, 0
		for at := ident.Shard(1); at <= 3; at++ {
			r.Offer(at, wire.Offer{Cards: 1 << 40, Weight: 1000 * float64(at)}, r.now)
		}
		const total = 60_000
		for queue := r.takeWoken(); asks[1]+asks[2]+asks[3] < total; queue = queue[1:] {
			if w := queue[0]; r.ask(w.machine, w.at, Outcome{Busy: w.machine%2 == 1, Grants: 1}) {
				asks[w.at]++
				queue = append(queue, w)
			} else {
				moves++
				queue = append(queue, r.takeWoken()...)
			}
		}
		for at := 1; at <= 3; at++ {
			if got, want := asks[at]/total, float64(at)/6; math.Abs(got-want) > 0.01+0.1/float64(machines) {
				t.Errorf("%d machines: shard %d dealt %.3f of the asks, want %.3f", machines, at, got, want)
			}
		}
		if machines > 1 && moves > total/50 {
			t.Errorf("%d asks took %d moves", total, moves)
		}
	}
}

func TestTheShardThatOpenedFirstKeepsItsShareOfTheCores(t *testing.T) {
	const machines = 600
	r := newRoom(machines, 1)
	cores := func(m int) int { return 1 + m%8 }
	at := make([]ident.Shard, machines)
	follow := func() {
		for _, w := range r.takeWoken() {
			at[w.machine] = w.at
		}
	}
	for shard := ident.Shard(1); shard <= 3; shard++ {
		r.offer(shard, 1<<40)
		follow()
		for round := range 40 {
			for m := range machines {
				if (round+m/8)%8 < cores(m) { // a machine asks as often as its cores finish tasks
					r.ask(m, at[m], Outcome{Busy: true, Grants: 1, Cores: cores(m)})
					follow()
				}
			}
		}
	}
	var working [4]float64
	for m := range machines {
		working[at[m]] += float64(cores(m)) / (4.5 * machines)
	}
	if math.Abs(working[1]-1.0/3) > 0.01 {
		t.Errorf("three equal shards have %.3f of the cores", working[1:])
	}
}

// After any history, with no further bulletin, every parked machine is in time offered a card that stays undealt.
func TestNoHistoryStrandsACard(t *testing.T) {
	for seed := range uint64(200) {
		r, dice := newRoom(12, seed), rand.New(rand.NewPCG(seed, 1))
		for range 300 {
			r.stir(dice)
		}
		r.takeWoken()
		for m := range r.tickets {
			r.Park(&r.tickets[m], r.now)
		}
		r.Withdraw(2, r.now)
		r.Offer(1, wire.Offer{Cards: 1, Epoch: r.tables[1].offer.Epoch}, r.now)
		r.pass(2 * flagsLast)
		if r.Parked() != 0 {
			t.Fatalf("seed %d: %d machines were never woken", seed, r.Parked())
		}
		for m := range r.tickets {
			r.Leave(&r.tickets[m])
		}
		if at := r.tables[1]; len(r.households)+len(at.pool)+at.seated+at.awaited != 0 {
			t.Fatalf("seed %d: machines that left are still counted", seed)
		}
	}
}

// stir makes one random call, in or out of its proper order.
func (r *room) stir(dice *rand.Rand) {
	m, at := dice.IntN(len(r.tickets)), ident.Shard(1+dice.IntN(2))
	switch dice.IntN(6) {
	case 0:
		r.Offer(at, wire.Offer{Cards: dice.Uint64N(4), Epoch: dice.Uint64N(2), Called: []ident.Enrollment{0, 1}[:dice.IntN(3)]}, r.now)
	case 1:
		r.Ask(&r.tickets[m], at, r.now)
	case 2:
		r.Settle(&r.tickets[m], at, Outcome{Busy: dice.IntN(2) == 0, Drew: true, Aside: dice.IntN(4) == 0, Again: dice.IntN(4) == 0, Grants: dice.IntN(2), Dry: wire.Dry(dice.IntN(4)), Rest: time.Duration(dice.IntN(1e9))}, r.now)
	case 3:
		r.Park(&r.tickets[m], r.now)
	case 4:
		r.connect(m, ident.Machine(m), ident.Enrollment(m%3))
	case 5:
		r.pass(time.Duration(dice.IntN(1e8)))
	}
}

func TestANewJobEndsTheRestsAtItsShardAlone(t *testing.T) {
	r := newRoom(1, 1)
	for _, at := range []ident.Shard{1, 2} {
		r.offer(at, 100)
		r.ask(0, at, Outcome{Dry: wire.Resting, Rest: time.Minute})
	}
	r.takeWoken()
	r.offer(1, 200)
	if r.pass(10 * time.Second); len(r.woken) != 0 {
		t.Fatalf("a resting machine was woken for the same jobs: %v", r.woken)
	}
	r.Offer(1, wire.Offer{Cards: 200, Weight: 1, Epoch: 1}, r.now)
	if woken := r.takeWoken(); len(woken) != 1 || woken[0] != (wakeUp{0, 1}) {
		t.Fatalf("a new job at shard 1 woke %v", woken)
	}
	r.ask(0, 1, Outcome{Dry: wire.Resting, Rest: time.Minute})
	if r.pass(45 * time.Second); len(r.woken) != 0 {
		t.Fatalf("the rest at shard 2, or the new one at shard 1, ended early: %v", r.woken)
	}
}
