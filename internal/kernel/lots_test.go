package kernel_test

import (
	"math"
	"slices"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Each attacker has many machines, draws ten times as often as the others, fails every task to call a retry,
// and is the quickest, so that the policy passes over three others whenever that gives it the card.
func TestAnOwnerAmong2000IsNamedForAChosenCardNoMoreThanTwiceAsOftenAsItWouldDrawAFreshOne(t *testing.T) {
	const owners, attackers, groups, limit, names = 2000, 20, 600_000, 1500, 4
	k, id := new(kernel.Kernel), ident.Job{1}
	apply := func(commands kernel.Entry) kernel.Outcome {
		return k.Apply(append(kernel.NewEntry(nil), commands...), true)
	}
	order := job.Order{ID: id, Seed: ident.Hash{1}, Terms: job.Terms{Groups: groups, Cap: 2 * limit, Checks: 1}}
	apply(kernel.Entry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(id, 0, groups, ident.Hash{}).
		Decided(kernel.Commands{}.SetLimit(id, limit).SetWindow(id, 2048).SetTickets(id, 4096)))
	var seq uint64
	turn := func(machine ident.Machine, e ident.Enrollment, want uint8, reports ...kernel.Report) []kernel.Grant {
		seq++
		offers := []kernel.Offer{{Job: 1, N: want}}
		return apply(kernel.Entry(nil).Turn(&kernel.Turn{Machine: machine, Enrollment: e, Seq: seq, Reports: reports, Want: want, Offers: offers})).Replies[0].Grants
	}
	for e := range ident.Enrollment(owners) {
		turn(ident.Machine(e+1), e+1, 1)
	}
	var lots, theirs float64
	for machine := ident.Machine(owners + 1); lots < 20_000; machine++ {
		e := 1 + ident.Enrollment(machine%attackers)
		for _, grant := range turn(machine, e, 10) {
			task := grant.Held().Task
			turn(machine, e, 0, kernel.Report{Held: grant.Held(), Failure: exchange.NoRoom})
			apply(kernel.Entry(nil).Decided(kernel.Commands{}.SetReaders(id, task, 3).DrawLot(id, task, kernel.Lot{Names: names})))
			named := k.Job(id).View().Named(task)
			if len(named) != names || slices.Contains(named, e) {
				t.Fatalf("for a task that %d has failed, the lot names %v", e, named)
			}
			lots++
			theirs += float64(len(slices.DeleteFunc(named, func(e ident.Enrollment) bool { return e > attackers })))
		}
	}
	chance, fair := theirs/lots/(attackers-1), float64(names)/owners
	t.Logf("an accomplice is named for %.3f%% of cards, where even lots give %.3f%%, and the bound is %.3f%%", 100*chance, 100*fair, 200.0*limit/groups)
	if chance > 2.0*limit/groups || math.Abs(chance/fair-1) > 0.15 {
		t.Error("that is not the chance of one ticket")
	}
}

// BenchmarkLot names five of 4,096 owners for a combine of 64 groups.
func BenchmarkLot(b *testing.B) {
	const owners, groups = 4096, 4096
	k, id := new(kernel.Kernel), ident.Job{1}
	order := job.Order{ID: id, Terms: job.Terms{Groups: groups, Cap: 100, Checks: 1, Combine: true}}
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(id, 0, groups, ident.Hash{}).
		Decided(kernel.Commands{}.SetLimit(id, 100).SetWindow(id, 1).SetTickets(id, owners)), false)
	var inputs []uint32
	for n := range uint32(owners) {
		turn := kernel.Turn{Machine: ident.Machine(n + 1), Enrollment: ident.Enrollment(n + 1), Seq: 1, Want: 1, Offers: []kernel.Offer{{Job: 1, N: 1}}}
		entry := kernel.NewEntry(nil).Turn(&turn)
		turn.Reports, inputs = []kernel.Report{{Held: kernel.Held{Job: 1, Task: ident.GroupTask(n / 2)}}}, append(inputs, n)
		k.Apply(entry.Turn(&turn), false)
	}
	k.Apply(kernel.NewEntry(nil).Decided(kernel.Commands{}.FormCombine(id, inputs[:exchange.MaxFanIn])), false)
	entry := kernel.NewEntry(nil).Decided(kernel.Commands{}.DrawLot(id, ident.CombineTask(0), kernel.Lot{Names: 5}))
	for b.Loop() {
		k.Apply(entry, false)
	}
	if named := k.Job(id).View().Named(ident.CombineTask(0)); len(named) != 5 {
		b.Fatalf("the lot names %v", named)
	}
}
