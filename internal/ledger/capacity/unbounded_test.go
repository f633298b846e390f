package capacity

import (
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

func TestTheBoundOnUnsubmittedJobsOutlastsAnElection(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	for i := range maxUnsubmitted {
		if err := m.ticket(m.state, 1, ident.Job{byte(i), byte(i >> 8)}, m.now); err != nil {
			t.Fatal(err)
		}
	}
	knownbugs.Expect(t, "election-renews-room-for-unsubmitted-jobs", New(m.Config).ticket(m.state, 1, ident.Job{9, 9}, m.now) == nil, "the next leader is asked for one more")
}

func TestADeletedJobLeavesTheDirectorysMemory(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.expect(1, 1, 1000, 1, "")
	m.archive(1)
	for _, purged := range []bool{false, true} {
		m.do(directory.Command{Delete: &directory.Delete{Job: m.state.Jobs()[0].Order.ID, Purged: purged}})
	}
	knownbugs.Expect(t, "ledgers-memory-grows-with-history", len(m.state.Jobs()) > 0, "the only job was archived and deleted")
}
