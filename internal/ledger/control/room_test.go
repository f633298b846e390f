package control

import (
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// usableOf is what a ledger may use on a machine that is sold as having so many GiB, of which the kernel keeps some.
func usableOf(gib int64) int64 { return gib << 30 / 100 * 95 / 10 * 9 }

// ledgers returns a directory with two shards for each ledger, in three replicas.
func ledgers(count int) *directory.State {
	var l layout.Layout
	for id := range 1 + 2*count {
		group := layout.Group{ID: ident.Shard(id)}
		for replica := range 3 {
			group.Members = append(group.Members, layout.NodeID(1+(id+replica)%count))
		}
		l.Groups = append(l.Groups, group)
	}
	return directory.Found(l, ident.Hash{1}, ident.Hash{2})
}

// submitUntilRefused returns how many of so many jobs get in.
func submitUntilRefused(t *testing.T, r *room, state *directory.State, jobs int, groups uint32) int {
	t.Helper()
	terms := job.Terms{Groups: groups, Cap: groups, Checks: 1, Weight: 1}
	for i := range jobs {
		if admitted, refusal := r.reserve(state, ident.Job{}, terms.Reservation()); api.CodeOf(refusal) == api.Refused {
			return i
		} else if !admitted {
			t.Fatalf("a lone submit has to wait: %v", refusal)
		}
		n := len(state.Jobs())
		bind := directory.Bind{Customer: 1, Order: job.Order{ID: ident.Job{byte(n), byte(n >> 8), 1}, Terms: terms}}
		if err := state.Apply(directory.Encode(directory.Command{Bind: &bind}), true)[0].Err; err != nil {
			t.Fatal(err)
		}
		r.binding = 0
	}
	return jobs
}

func TestTheReferenceLoadsFitAndOverloadDoesNot(t *testing.T) {
	for _, test := range []struct {
		ledgers, gib, jobs int
		groups             uint32
		admitted           int
	}{
		{3, 8, 50, 600_000, 50},
		{3, 8, 1, 10_000_000, 1},
		{3, 4, 500, 20_000, 500},
		{3, 4, 12, 250_000, 12},
		{12, 4, 48, 250_000, 48},
		{3, 4, 50, 600_000, 25},
		{6, 4, 50, 600_000, 49},
		{3, 4, 1, 20_000_000, 0},
	} {
		if got := submitUntilRefused(t, newRoom(usableOf(int64(test.gib))), ledgers(test.ledgers), test.jobs, test.groups); got != test.admitted {
			t.Errorf("%+v: %d were admitted", test, got)
		}
	}
}

func TestSubmitsThatRaceCannotShareTheSameRoom(t *testing.T) {
	r, state := newRoom(1000<<20), ledgers(3)
	if admitted, _ := r.reserve(state, ident.Job{}, 200<<20); !admitted {
		t.Fatal("the first did not fit")
	}
	if admitted, refusal := r.reserve(state, ident.Job{}, 200<<20); admitted || refusal != nil {
		t.Errorf("the second did not wait for the first: admitted %v, %v", admitted, refusal)
	}
}

func TestARepeatedSubmitIsNotRefusedForTheRoomThatItTook(t *testing.T) {
	r, state := newRoom(usableOf(4)), ledgers(3)
	submitUntilRefused(t, r, state, 50, 600_000)
	order := state.Jobs()[0].Order
	if admitted, refusal := r.reserve(state, order.ID, order.Terms.Reservation()); !admitted {
		t.Errorf("it got %v", refusal)
	}
}

func TestASmallLedgerAndOvergrownJobsCountAtSubmit(t *testing.T) {
	for name, shrink := range map[string]func(*room){
		"a small ledger":   func(r *room) { r.memory[2] = 100 << 20 },
		"an overgrown job": func(r *room) { r.usage[4] = usage{Excess: usableOf(8) / 3, All: load{Largest: usableOf(8) / 3}} },
	} {
		r := newRoom(usableOf(8))
		if shrink(r); submitUntilRefused(t, r, ledgers(3), 1, 600_000) != 0 {
			t.Errorf("a job was admitted beside %s", name)
		}
	}
}

func TestOnlyTheJobFurthestPastItsReservationIsShedAndOnlyInNeed(t *testing.T) {
	running := func(id byte, bytes, reserved int64) usage {
		return usage{Running: load{bytes, bytes}, All: load{bytes, bytes}, Worst: overgrown{Job: ident.Job{id}, Bytes: bytes, Reserved: reserved}}
	}
	ended := usage{All: load{400, 400}}
	for name, test := range map[string]struct {
		first, second usage
		shed          byte
	}{
		"with memory to spare":        {running(1, 300, 1), running(2, 50, 40), 0},
		"beside a larger, honest job": {running(1, 150, 1), running(2, 300, 290), 1},
		"within their reservations":   {running(1, 300, 300), running(2, 300, 400), 0},
		"a little over, behind one":   {ended, running(2, 100, 90), 0},
		"far over, behind one":        {ended, running(2, 100, 1), 2},
		"tiny, behind a vast one":     {usage{All: load{440, 440}}, running(2, 4, 1), 0},
		"beside one that is silent":   {running(1, 360, 1).unanswered(), running(2, 50, 40), 0},
		"far over, beside that one":   {running(1, 360, 1).unanswered(), running(2, 150, 1), 2},
	} {
		r := newRoom(1000)
		r.usage[1], r.usage[2] = test.first, test.second
		if worst, found := r.mustShed(ledgers(3).Layout()); found != (test.shed != 0) || worst.Job[0] != test.shed {
			t.Errorf("%s: %+v is shed: %v", name, worst, found)
		}
	}
}
