package cli

import (
	"strings"
	"testing"

	"capline/internal/customer/audit"
)

func TestAMatterWithALostRecordGetsNoBound(t *testing.T) {
	for _, lost := range []bool{false, true} {
		m := matterAudit{Verdict: audit.Verified, Exposure: &exposure{}, Audits: []auditResult{{Report: &audit.Report{}}, {Report: &audit.Report{Incomplete: lost}}}}
		if m.conclude(); (m.Exposure == nil) != lost || strings.Contains(m.Conclusion, "the most that") == lost {
			t.Errorf("with a record lost: %t, the exposure is %v, and the conclusion %q", lost, m.Exposure, m.Conclusion)
		}
	}
}
