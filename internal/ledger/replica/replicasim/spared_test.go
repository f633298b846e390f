package replicasim

import (
	"fmt"
	"testing"
	"time"
)

// Two replicas and the store go back, and confirm other commands. The third returns with the first history. Either may have the later terms.
func TestAReplicaThatARollbackSparedReturnsToASecondHistory(t *testing.T) {
	for _, restarts := range [][2]int{{3, 1}, {3, 0}, {1, 1}, {1, 5}, {0, 3}} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			const spared = 3
			f := newFixture(Options{Nodes: 3}, 3)
			f.timeToConfirm(t)
			f.mustSettle(t)
			old, mark, history, highest := f.backUpAll(), f.store.contents(), len(f.history), f.highest
			f.timeToConfirm(t)
			f.mustSettle(t)
			for range restarts[0] {
				f.rollBack(f.backUpAll())
				f.timeToConfirm(t)
				f.mustSettle(t)
			}
			f.Isolate(spared)
			f.CutFromStore(spared)
			f.Run(5 * time.Second)
			f.store.objects, f.history, f.highest = mark, f.history[:history], highest
			f.rollBack(old[:2])
			f.timeToConfirm(t)
			for range restarts[1] {
				f.timeToConfirm(t)
				f.Run(time.Second)
				f.rollBack(f.backUpAll()[:2])
			}
			had := f.Status(spared)
			f.Heal()
			if f.RunUntil(20*time.Second, func() bool { return f.IsLeader(spared) }) || f.Err() != nil {
				t.Fatalf("it leads, or the group fails: %v\n%s", f.Err(), f.Describe())
			}
			if has := f.Status(spared); !has.Estranged || has.CommitIndex != had.CommitIndex || f.Status(1).Estranged || f.Status(2).Estranged {
				t.Fatalf("it alone should be estranged, with all that it had:\n%s", f.Describe())
			}
			f.timeToConfirm(t) // as the verdict must be
		})
	}
}
