package audit_test

import (
	"slices"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/lab/hostile"
	"capline/internal/proto/transcript"
)

func TestCardsThatTookASearchPassOnlyIfTheRecordSaysSo(t *testing.T) {
	t.Parallel()
	c := &cluster{Rig: hostile.New(1)}
	run := c.Open(hostile.Terms(1100, 1100))
	if c.SearchOut(run); run.Job.Counts().Reads != 1100 {
		t.Fatalf("the owner drew %d cards", run.Job.Counts().Reads)
	}
	c.pass(t, run)
	untold := slices.DeleteFunc(eventsOf(c.bundle(run)), func(e transcript.Event) bool {
		return e.Kind == transcript.Open && e.Number == transcript.SearchVersion
	})
	wantViolation(t, verify(t, sign(run.ID, run.Manifest, run.Proof, encode(untold)), audit.Known{}), audit.Draws)
}
