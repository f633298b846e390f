package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/proto/job"
)

func TestAShardThatIsBehindItsDirectoryFindsNoReaderForATagThatWasLostSince(t *testing.T) {
	m, j := newHeldMatter(t)
	backup := m.backUp()
	m.tag(1, false)
	m.loseDisks(m.Ledgers...)
	for _, log := range must.Get(filepath.Glob(m.inStore("logs", "*", "*", "[1-9]*"))) {
		check(t, os.RemoveAll(log))
	}
	m.restore(backup)
	must.Get(m.operator.Merge(t.Context(), nameOf(1), nameOf(2)))
	if s := m.status(j); len(s.Overruns) > 0 || !s.ReadersIncomplete {
		t.Errorf("the findings are %v, and incomplete: %t", s.Overruns, s.ReadersIncomplete)
	}
	if report, _, err := audit.Job(t.Context(), m.customer, audit.Known{Job: j.ID()}); err != nil || report.Violation != nil || len(job.Forbidden(report.Overruns)) > 0 {
		t.Errorf("the audit gives %+v, %v", report, err)
	}
}

func TestARestoreKnowsWhetherAKeyLeftAfterATagWasLost(t *testing.T) {
	for name, readsOn := range map[string]bool{"none did": false, "one did": true} {
		t.Run(name, func(t *testing.T) {
			m, j := newHeldMatter(t)
			m.setEverybody(client.Suspended)
			backup := m.backUp()
			m.tag(1, false)
			if readsOn {
				late := m.enroll(true)
				m.enroll(true)
				m.await("a later key", func() bool { return len(must.Get(m.customer.GivenTo(t.Context(), j.ID(), nameOf(late))).Groups) > 0 })
			}
			m.restore(backup)
			must.Get(m.operator.Merge(t.Context(), m.everybody()...))
			if found := m.status(j).Overruns; len(found) > 0 != readsOn {
				t.Errorf("the findings are %v", found)
			}
		})
	}
}
