package replicasim

import (
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
)

// Two replicas and the store go back, and confirm another command. The third returns with the first history, which is longer and has later terms.
func TestAReplicaThatARollbackSparedReturnsToASecondHistory(t *testing.T) {
	const spared = 3
	f := newFixture(Options{Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	old, mark, history, highest := f.backUpAll(), f.mark, len(f.history), f.highest
	for range 3 {
		f.rollBack(f.backUpAll())
		f.timeToConfirm(t)
		f.mustSettle(t)
	}
	f.Isolate(spared)
	f.CutFromStore(spared)
	f.Run(5 * time.Second)
	f.mark.mark, f.mark.version, f.history, f.highest = mark.mark, mark.version, f.history[:history], highest
	f.rollBack(old[:2])
	f.timeToConfirm(t)
	f.send(f.Leader())
	f.Run(time.Second)
	f.rollBack(f.backUpAll()[:2])
	if f.Heal(); f.Err() != nil {
		t.Fatal(f.Err())
	}
	led := f.RunUntil(10*time.Second, func() bool { return f.IsLeader(spared) })
	knownbugs.Expect(t, "spared-ledger-returns-to-a-second-history", led, f.Describe())
}
