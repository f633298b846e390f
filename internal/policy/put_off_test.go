package policy_test

import (
	"strings"
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestAJobThatMachinesPutOffWaitsItsTurnAndIsNotBlamed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	machines := f.enroll(10, 1)
	j := f.submit(terms(400, 400))
	f.runUntil(time.Minute, func() bool { return j.Counts().Reads > 0 })
	for _, m := range machines {
		m.shunned = []ident.Job{{}, j.Order().ID}
	}
	f.runFor(10 * time.Minute)
	if s := f.status(j); s.State != job.Running || !strings.Contains(s.Reason, "busy with other jobs") {
		t.Errorf("it is %s: %s", s.State, s.Reason)
	}
	for _, m := range machines {
		m.shunned = nil
	}
	f.finish(j, time.Hour)
}
