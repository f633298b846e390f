package replicasim

import (
	"testing"
	"time"

	"capline/internal/ledger/replica"
)

func TestAFollowerThatHasYetToAnswerIsNotSentTheSameEntriesAgain(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	leader := f.Leader()
	late := f.others(leader)[0]
	f.Kill(late)
	f.Propose(leader, make([]byte, 20<<10), func(replica.Applied[uint64], error) {})
	f.Run(time.Second)
	f.Conditions.LosesBulk = func(_, to replica.NodeID) bool { return to == late }
	f.Start(late)
	f.Run(time.Second)
	f.Conditions.LosesBulk, f.Conditions.BulkLatency = nil, 2*time.Second
	before := f.bulkBytes
	if f.Run(15 * time.Second); f.Status(late).LastIndex != f.Status(leader).LastIndex || f.bulkBytes-before > 2*20<<10 {
		t.Fatalf("%d bytes were sent\n%s", f.bulkBytes-before, f.Describe())
	}
}

func TestAFollowerWhoseSnapshotTakesMinutesNeedsOnlyOne(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.load(time.Second)
	f.Run(90 * time.Second)
	late := f.others(f.Leader())[0]
	f.Conditions.SnapshotLatency = 5 * time.Minute
	f.Wipe(late)
	f.Start(late)
	if f.Run(6 * time.Minute); f.Leader() == 0 || f.Status(late).LastIndex+1 < f.Status(f.Leader()).LastIndex {
		t.Fatal(f.Describe())
	}
}
