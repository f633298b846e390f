package jobtext

import (
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

func TestAHoldForOwnersOffersAResumeJustWhenThatWouldRaiseTheLimit(t *testing.T) {
	for _, grants := range []uint64{0, 100} {
		for _, liftable := range []bool{false, true} {
			held := job.Status{State: job.Held, Hold: job.HoldOwners, Terms: job.Terms{Groups: 100, Cap: 50}, Limit: 25, Grants: grants, Reads: grants, Liftable: liftable}
			choices := Choices(api.JobStatus{Status: held})
			if offered := slices.ContainsFunc(choices, func(c Choice) bool { return strings.Contains(c.Command, "resume") }); offered != liftable {
				t.Errorf("after %d grants, and liftable %t, it offers %v", grants, liftable, choices)
			}
		}
	}
}
