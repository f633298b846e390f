package audit

import (
	"strings"
	"testing"

	"capline/internal/proto/job"
)

func TestAStatusNeedShowNoOverrunOfABrokenUploadAndARestoreLeavesNone(t *testing.T) {
	terms := job.Terms{Groups: 100, Cap: 50}
	for reason, want := range map[string]Verdict{"the customer cancelled the job": Qualified, job.RestoredFrom: Verified} {
		report := &Report{Terms: terms, Verdict: Qualified, Recount: &Recount{
			State: job.Cancelled, Stored: 10, Overruns: []job.Overrun{{Groups: make([]uint32, 8)}},
		}}
		shown := job.Status{Terms: terms, State: job.Cancelled, Reason: reason, Stored: 10}
		if err := report.compareStatus(shown); err != nil || report.Verdict != want {
			t.Errorf("where %s, the audit gives %s: %v", reason, report.Verdict, err)
		}
		if whole := want == Verified; (shown.CapInForce() == terms.Cap) != whole || strings.Contains(report.conclusion(), "arrived") == whole {
			t.Errorf("where %s, the cap is %d, and the audit says %q", reason, shown.CapInForce(), report.conclusion())
		}
		if report.Overruns = []job.Overrun{{Groups: make([]uint32, 51)}}; report.compareStatus(shown) == nil {
			t.Errorf("where %s, the status may hide an overrun of the whole cap", reason)
		}
	}
}

func TestABundleDoesNotTakeACancelledJobsRecordForAllThatHappened(t *testing.T) {
	report := &Report{Terms: job.Terms{Groups: 100, Cap: 50}, Verdict: Qualified, Recount: &Recount{
		State: job.Cancelled, Stored: 10, Overruns: []job.Overrun{{Groups: make([]uint32, 8)}},
	}}
	said := report.conclusion()
	if strings.Contains(said, "Only 10 groups arrived") || !strings.Contains(said, "EXCEEDED, unless a restore") || !strings.Contains(said, "up to the whole cap") {
		t.Errorf("of an owner over the share of a partial record, it says %q", said)
	}
	report.Stored, report.Overruns = 100, []job.Overrun{{Groups: make([]uint32, 51)}}
	if said = report.conclusion(); !strings.Contains(said, "EXCEEDED.") || !strings.Contains(said, "up to the whole cap") {
		t.Errorf("of an owner over the whole cap, it says %q", said)
	}
	if report.State = job.Finished; strings.Contains(report.conclusion(), "restore") {
		t.Errorf("of a finished job, it says %q", report.conclusion())
	}
}
