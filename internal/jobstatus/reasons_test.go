package jobstatus

import (
	"strings"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/job"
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
