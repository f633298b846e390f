package kernel_test

import (
	"bytes"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// dealing returns a shard with a job, where machine 1 of enrollment 1 has spent the number 5.
func dealing(t *testing.T) *kernel.Kernel {
	k, order := new(kernel.Kernel), job.Order{ID: ident.Job{1}, Terms: job.Terms{Groups: 20, Cap: 20, Checks: 1}}
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(order.ID, 0, 20, ident.Hash{}).
		Decided(kernel.Commands{}.SetLimit(order.ID, 20).SetWindow(order.ID, 20)), false)
	if grantsOf(k, kernel.NewEntry(nil), 5) != 1 {
		t.Fatal("the job does not deal")
	}
	return k
}

// grantsOf ends an entry with a turn of machine 1.
func grantsOf(k *kernel.Kernel, entry kernel.Entry, seq uint64) int {
	turn := kernel.Turn{Machine: 1, Enrollment: 1, Seq: seq, Want: 1, Offers: []kernel.Offer{{Job: 1, Deck: kernel.Fresh, N: 1}}}
	return len(k.Apply(entry.Turn(&turn), true).Replies[0].Grants)
}

func TestAShardStopsOnlyForANumberThatItsLogLacks(t *testing.T) {
	for _, c := range []struct {
		machine    ident.Machine
		enrollment ident.Enrollment
		seq        uint64
		stops      bool
	}{{1, 1, 4, false}, {1, 1, 5, false}, {9, 1, 0, false}, {1, 1, 6, true}, {9, 1, 1, true}, {1, 2, 1, true}} {
		k := dealing(t)
		if grants := grantsOf(k, kernel.NewEntry(nil).Confront(c.machine, c.enrollment, c.seq), 7); k.RolledBack() != c.stops || (grants == 0) != c.stops {
			t.Errorf("%+v: stopped is %v, and the next turn got %d keys", c, k.RolledBack(), grants)
		}
	}
}

func TestAVerdictOutlastsASnapshotAndEndsOnlyWithEveryJob(t *testing.T) {
	k, loaded := dealing(t), new(kernel.Kernel)
	k.Apply(kernel.NewEntry(nil).Stop().Confront(1, 1, 5), false)
	var snapshot bytes.Buffer
	must.Get(0, k.Snapshot()(&snapshot))
	must.Get(0, loaded.Restore(&snapshot))
	if !loaded.RolledBack() || grantsOf(loaded, kernel.NewEntry(nil), 0)+grantsOf(loaded, kernel.NewEntry(nil), 7) > 0 {
		t.Error("the shard lists or deals again")
	}
	if grantsOf(loaded, kernel.NewEntry(nil).CancelAll(""), 8) > 0 || loaded.RolledBack() {
		t.Error("after a restore the old job deals, or the shard is still stopped")
	}
}
