package capacity

import (
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/proto/spec"
)

func TestListsOfSentDocumentsCountTowardTheQuota(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(1e9))}})
	m.NoteLists(1, 5e8)
	m.expect(1, 1, 1000, 1, "")
	m.AddToLists(1, 5e8)
	m.expect(1, 1, 1000, 0, "the lists of the documents")
	m.expect(2, 1, 1000, 1, "")
}

func TestARerunReservesResultsOnlyForTheGroupsThatItRuns(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(100e6))}})
	order := m.order(1, 1000)
	order.Terms.Function = spec.Spec{Format: spec.Current, Module: spec.Hash{1}, Large: true, ResultBytes: 100_000}
	order.RunDocuments = order.Terms.Documents / 1000
	for _, order.Skipped = range []uint32{0, 999} {
		if admitted, refusal := m.reserve(m.state, m.now, order); admitted != (order.Skipped > 0) {
			t.Errorf("with %d groups left out: %v", order.Skipped, refusal)
		}
	}
}

func TestARerunReservesRoomForTheDocumentsThatItDeclaresOrElseCouldHave(t *testing.T) {
	for documents, want := range map[uint64]bool{100: true, 4000: false, 0: false} {
		m := newMarket(t, 3, usableOf(8))
		m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(100e6))}})
		order := m.order(1, 1000)
		order.Terms.Function = spec.Spec{Format: spec.Current, Module: spec.Hash{1}, Large: true, ResultBytes: 30_000}
		order.Terms.Documents, order.Skipped, order.RunDocuments = 5000, 998, documents
		if admitted, err := m.reserve(m.state, m.now, order); admitted != want {
			t.Errorf("with %d documents: %t, %v", documents, admitted, err)
		}
	}
}
