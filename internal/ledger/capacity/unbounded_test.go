package capacity

import (
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/directory"
)

func TestADeletedJobLeavesTheDirectorysMemory(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.expect(1, 1, 1000, 1, "")
	m.archive(1)
	for _, purged := range []bool{false, true} {
		m.do(directory.Command{Delete: &directory.Delete{Job: m.state.Jobs()[0].Order.ID, Purged: purged}})
	}
	knownbugs.Expect(t, "ledgers-memory-grows-with-history", len(m.state.Jobs()) > 0, "the only job was archived and deleted")
}
