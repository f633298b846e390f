package capacity

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/directory"
	"capline/internal/proto/spec"
)

func TestKnownARerunOfTwoLargeGroupsPassesTheQuota(t *testing.T) {
	const quota, largest = 100e6, 2000
	m := newMarket(t, 3, usableOf(8))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(quota))}})
	order := m.order(1, 1000)
	order.Terms.Function = spec.Spec{Format: spec.Current, Module: spec.Hash{1}, Large: true, ResultBytes: 30_000}
	order.Skipped = 998
	admitted, _ := m.reserve(m.state, order, m.now)
	made := order.Terms.Function.StoredRoom(2, 2*largest)
	knownbugs.Expect(t, "rerun-of-large-groups-passes-quota", admitted && made > quota, fmt.Sprint("it reserves ", order.StoredRoom(), " bytes, and may store ", made))
}

func TestARerunReservesRoomForTheDocumentsThatItDeclares(t *testing.T) {
	for documents, want := range map[uint64]bool{100: true, 4000: false} {
		m := newMarket(t, 3, usableOf(8))
		m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(100e6))}})
		order := m.order(1, 1000)
		order.Terms.Function = spec.Spec{Format: spec.Current, Module: spec.Hash{1}, Large: true, ResultBytes: 30_000}
		order.Terms.Documents, order.Skipped, order.RunDocuments = 5000, 998, documents
		if admitted, err := m.reserve(m.state, order, m.now); admitted != want {
			t.Errorf("with %d documents: %t, %v", documents, admitted, err)
		}
	}
}
