package audit_test

import (
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/lab/hostile"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/job"
)

func TestKnownAnAuditThatLacksADeletedRunIsVerified(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	terms.Readers.Exclude = job.EnrollmentsOf(900)
	first := c.Open(terms)
	c.Finish(first)
	trial := c.runAgain(first, terms)
	last := c.runAgain(trial, terms)
	c.deleted = append(c.deleted, trial.ID)
	report := c.pass(t, last)
	knownbugs.Expect(t, "audit-verifies-without-a-deleted-run", report.Verdict == audit.Verified, report.Opinion().Conclusion)
}
