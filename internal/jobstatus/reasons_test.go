package jobstatus

import (
	"strings"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// Machines are not told of the data of a job that has no key, so none is fetching it.
func TestAJobThatWaitsForDataNamesWhatTheStoreHasLost(t *testing.T) {
	for want, p := range map[string]job.Progress{
		"are fetching it":                    {},
		"the job's key from the blob store":  {NoKey: true},
		"module or data from the blob store": {NoInput: true},
	} {
		p.NeedData, p.SinceGrant = 9, stillAfter
		if why := whyStill(new(kernel.Job), &p); !strings.Contains(why, want) {
			t.Errorf("%q lacks %q", why, want)
		}
	}
}

func TestAHoldNamesAllThatAResumeAccepts(t *testing.T) {
	s := job.Status{Disputed: []ident.Task{4}, Overruns: []job.Overrun{{Owner: 1, Groups: []uint32{1, 2}}, {Owner: 2, Groups: []uint32{3}, Forbidden: true}}}
	_, reason := finding(&s)
	for _, want := range []string{"2 groups, which is over the cap", "tag, has read 1 group;", "those owners", "1 result marked as disputed"} {
		if !strings.Contains(reason, want) {
			t.Errorf("%q lacks %q", reason, want)
		}
	}
	if hold, reason := finding(&job.Status{Overruns: []job.Overrun{{Acknowledged: true}}}); hold != job.HoldOverrun {
		t.Errorf("with no disputed result, the reason is %q", reason)
	}
}

func TestAJobThatEarlierWorkersCannotRunNamesTheUpgrade(t *testing.T) {
	for _, needs := range []spec.Abilities{0, spec.Fits, spec.Workspace, spec.Declines} {
		if why := whyUnfit(5, needs); strings.Contains(why, "upgrade") != (needs != 0) || !strings.Contains(why, "--function-memory") {
			t.Errorf("with the needs %b it says %q", needs, why)
		}
	}
}
