package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/proto/ident"
)

// A raffle is a job whose 40 owners have each drawn a card. Owners 1 and 2 have the first group, which is the one to be retried.
type raffle struct {
	*cluster
	run *hostile.Run
	seq uint64
}

var retried = ident.GroupTask(0)

func newRaffle() *raffle {
	r := &raffle{cluster: &cluster{Rig: hostile.New(1)}}
	r.Enroll(60, 1)
	r.run = r.Open(hostile.Terms(100, 10))
	r.Supply(r.run)
	r.Decide(kernel.Commands{}.SetLimit(r.run.ID, 5).SetWindow(r.run.ID, 1).SetTickets(r.run.ID, 100))
	for e := range ident.Enrollment(40) {
		r.offer(e+1, kernel.Fresh)
	}
	return r
}

func (r *raffle) offer(e ident.Enrollment, from kernel.Deck) {
	r.seq++
	turn := &kernel.Turn{Machine: ident.Machine(e), Enrollment: e, Seq: r.seq, Want: 1, Offers: []kernel.Offer{{Job: 1, Deck: from, N: 1, Task: retried}}}
	r.Apply(kernel.Entry(nil).Turn(turn), turn)
}

func (r *raffle) cards(n uint8) {
	r.Decide(kernel.Commands{}.SetReaders(r.run.ID, retried, uint8(r.run.Job.Standing(retried).Readers)+n))
}

func (r *raffle) draw(lot kernel.Lot) []ident.Enrollment {
	r.Decide(kernel.Commands{}.DrawLot(r.run.ID, retried, lot))
	return r.run.Job.View().Named(retried)
}

func TestTheAuditGivesTheSmallestLotAndCountsEveryWayOfPassingOwnersOver(t *testing.T) {
	for name, c := range map[string]struct {
		play             func(r *raffle)
		smallest, passes int
	}{
		"the winner":      {func(r *raffle) { r.offer(r.draw(kernel.Lot{Names: 4})[0], kernel.Won) }, 38, 0},
		"the fourth name": {func(r *raffle) { r.offer(r.draw(kernel.Lot{Names: 4})[3], kernel.Won) }, 38, 3},
		"the fifth name":  {func(r *raffle) { r.offer(r.draw(kernel.Lot{Names: 9})[4], kernel.Won) }, 38, 4},
		"a second lot": {func(r *raffle) {
			r.draw(kernel.Lot{Names: 4})
			r.offer(r.draw(kernel.Lot{Names: 4})[1], kernel.Won)
		}, 38, 5},
		"a card that is withdrawn and given again": {func(r *raffle) {
			r.draw(kernel.Lot{Names: 4})
			r.cards(0)
			r.cards(1)
			r.offer(r.draw(kernel.Lot{Names: 4})[0], kernel.Won)
		}, 38, 4},
		"two cards, taken in the other order": {func(r *raffle) {
			r.cards(2)
			named := r.draw(kernel.Lot{Names: 5})
			r.offer(named[4], kernel.Won)
			r.offer(named[3], kernel.Won)
		}, 38, 3},
		"cards for those ahead, which are then withdrawn": {func(r *raffle) {
			r.cards(10)
			r.offer(r.draw(kernel.Lot{Names: 10})[9], kernel.Won)
			r.cards(0)
		}, 38, 9},
		"a least room that few have": {func(r *raffle) {
			for e := range ident.Enrollment(30) {
				r.offer(e+11, kernel.Fresh)
			}
			r.offer(r.draw(kernel.Lot{Names: 4, LeastRoom: 4})[0], kernel.Won)
		}, 8, 0},
		"a list that leaves out holders of tickets": {func(r *raffle) {
			r.Decide(kernel.Commands{}.List(r.run.ID, []ident.Enrollment{1, 3, 50}))
			r.offer(r.draw(kernel.Lot{Names: 4, Listed: true})[0], kernel.Won)
		}, 2, 37},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRaffle()
			r.cards(1)
			c.play(r)
			report := r.pass(t, r.run)
			var excessive []audit.Passed
			if c.passes > audit.FreePasses {
				excessive = []audit.Passed{{Task: retried, Owners: c.passes}}
				wantWords(t, report, audit.Verified, fmt.Sprintf("Passed over: for 1 card, the cluster passed over more than 3 owners who were ahead in the lot (%d for g0)", c.passes))
			}
			if lots := report.Lots; lots.Drawn != 1 || lots.Smallest != c.smallest || lots.Passes != uint64(c.passes) || !slices.Equal(lots.Excessive, excessive) || lots.Cards.Late == 0 {
				t.Errorf("%+v", lots)
			}
		})
	}
}

// The bound is 2 × 5 / 100, so 150 entrants allow 15 names.
func TestAListPassesOverNobodyOnlyIfItIsLongEnoughForTheBound(t *testing.T) {
	for _, c := range []struct{ listed, names, passes int }{{150, 15, 0}, {150, 16, 38}, {99, 4, 38}} {
		r := newRaffle()
		r.Enroll(200, 1)
		r.cards(1)
		var list []ident.Enrollment
		for e := range ident.Enrollment(c.listed) {
			list = append(list, 41+e)
		}
		r.Decide(kernel.Commands{}.List(r.run.ID, list))
		r.offer(r.draw(kernel.Lot{Names: uint8(c.names), Listed: true})[0], kernel.Won)
		if lots := r.pass(t, r.run).Lots; lots.Listed != 1 || lots.Passes != uint64(c.passes) {
			t.Errorf("%+v: %+v", c, lots)
		}
	}
}

func TestACardWithManyPassesStandsOutAmongThoseOfAFleetThatComesAndGoes(t *testing.T) {
	r := newRaffle()
	report := r.pass(t, r.run)
	report.Lots = audit.Lots{Drawn: 640}
	// A quarter of the lots have over three passes, a sixteenth over seven, and so on.
	for i, cards := range []int{120, 30, 8, 2} {
		for range cards {
			report.Lots.Excessive = append(report.Lots.Excessive, audit.Passed{Task: retried, Owners: 4 * (i + 1)})
		}
	}
	const usual = "Often passed over: in 160 of 640 lots, the cluster passed over more than 3 owners, and at most 16."
	if wantWords(t, report, audit.Verified, usual); len(report.Opinion().Findings) != 2 {
		t.Errorf("want that finding and the job's not having ended, have %q", report.Opinion().Findings)
	}
	report.Lots.Excessive = append(report.Lots.Excessive, audit.Passed{Task: ident.GroupTask(7), Owners: 40}, audit.Passed{Task: ident.GroupTask(9), Owners: 300})
	wantWords(t, report, audit.Verified, usual, "Passed over: for 2 cards,", "(300 for g9, 40 for g7)")

	// A cluster that steers every card cannot make that usual.
	report.Lots = audit.Lots{Drawn: 640, Excessive: slices.Repeat([]audit.Passed{{Task: retried, Owners: 100}}, 640)}
	wantWords(t, report, audit.Verified, "Passed over: for 640 cards,")
}

func TestALongListThatLeavesOutEveryHolderOfATicketIsAFinding(t *testing.T) {
	r := newRaffle()
	r.Enroll(200, 1)
	r.cards(1)
	var strangers []ident.Enrollment
	for e := range ident.Enrollment(150) {
		strangers = append(strangers, 41+e)
	}
	r.Decide(kernel.Commands{}.List(r.run.ID, strangers))
	r.offer(r.draw(kernel.Lot{Names: 4, Listed: true})[0], kernel.Won)
	report := r.pass(t, r.run)
	if wantWords(t, report, audit.Verified, "Left off a list: in 1 of 1 lot", "at most 38"); report.Lots.LeftOut != 38 {
		t.Errorf("38 holders were left out, and the audit has %+v", report.Lots)
	}
}
