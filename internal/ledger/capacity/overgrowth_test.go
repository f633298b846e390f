package capacity

import (
	"slices"
	"testing"
	"time"

	"capline/internal/proto/ident"
)

func TestOvergrownJobsGoOnOneAtATimeOnlyWhileTheyCrowdALedger(t *testing.T) {
	m := newMarket(t, 3, 1<<30)
	m.expect(1, 4, 600_000, 4, "")
	jobs := slices.Clone(m.state.Jobs())
	// expect has each shard tell of its jobs, twice so that all have heard of all.
	expect := func(when string, readers uint64, unable int, waiting ...int) {
		t.Helper()
		var got []int
		for round := range 2 {
			for i, j := range jobs {
				told := map[ident.Job]Overgrowth{j.Order.ID: {Bytes: j.Order.Overgrowth(readers*600_000, 0), Able: i != unable}}
				if slices.Contains(m.crowding(m.state, j.Shard, told, m.now), j.Order.ID) && round == 1 {
					got = append(got, i)
				}
			}
		}
		if !slices.Equal(got, waiting) {
			t.Errorf("%s, jobs %v wait, and not %v", when, got, waiting)
		}
	}
	expect("with memory to spare", 3, -1)
	expect("on a crowded ledger", 7, -1, 1, 2, 3)
	expect("on a full ledger", 60, -1, 0, 1, 2, 3)
	expect("once it has more room", 7, -1, 1, 2, 3)
	m.expect(2, 1, 600_000, 0, "no room")
	expect("while the oldest is held", 7, 0, 2, 3)
	expect("once it is resumed", 7, -1, 1, 2, 3)
	m.now, jobs = m.now.Add(overgrowthLasts+time.Second), jobs[1:]
	expect("while the oldest's shard is down", 7, -1, 1, 2)
	m.archive(1)
	expect("once it has ended", 7, -1)
}

func TestALoneJobStopsGrowingWhileItStillFitsTwice(t *testing.T) {
	const memory, groups = 1 << 30, 2_400_000
	m := newMarket(t, 3, memory)
	m.expect(1, 1, groups, 1, "")
	j, grants := m.state.Jobs()[0], uint64(2*groups)
	takes := func() int64 { return j.Order.Reservation() + j.Order.Overgrowth(grants, 0) }
	for len(m.crowding(m.state, j.Shard, map[ident.Job]Overgrowth{j.Order.ID: {Bytes: takes() - j.Order.Reservation(), Able: true}}, m.now)) == 0 {
		if 2*takes() > memory {
			t.Fatalf("it goes on with %d of the ledger's %d bytes", takes(), memory)
		}
		grants += groups / 100
	}
	if 2*takes() < memory {
		t.Errorf("it waits with only %d of the ledger's %d bytes", takes(), memory)
	}
}
