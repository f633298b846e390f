package ledger_test

import (
	"fmt"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

func TestARestoreAdmitsThatAnOwnerWhoLostATagMayHaveRead(t *testing.T) {
	m := newMatter(t)
	m.holdCombines.Store(true)
	ousted := m.enroll(false)
	m.tag(ousted, true)
	j := must.Get(client.NewJob(t.TempDir(), documents(30), client.JobOptions{Cap: client.Percent(100), Readers: needsNDA}))
	must.Get(m.customer.Submit(t.Context(), j, documents(30), nil))
	backup := m.backUp()
	m.tag(ousted, false)
	names := []string{nameOf(ousted)}
	for range 6 {
		names = append(names, nameOf(m.enroll(true)))
	}
	m.await("keys", func() bool { return m.keysSeen(j.ID()) > 0 })
	m.restore(backup)
	must.Get(m.operator.Merge(t.Context(), names...))
	s := m.status(j)
	knownbugs.Expect(t, "restore-clears-a-forbidden-reader-in-silence", len(s.Overruns) == 0 && !s.ReadersIncomplete,
		fmt.Sprintf("an owner got %d keys without the tag. The findings are %v, and incomplete: %t", m.keysSeen(j.ID()), s.Overruns, s.ReadersIncomplete))
}
