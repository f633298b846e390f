package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/job"
)

// The honest owners alone have the room for the job's 240 reads.
func TestKnownATightJobAmongHoardersIsHeld(t *testing.T) {
	t.Parallel()
	const jobs = 200
	held := 0
	for seed := range uint64(jobs) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.enroll(16, 1)
		f.misbehave(f.enroll(8, 1), 1, hoard)
		j := f.submit(terms(60, 30))
		if f.runUntil(10*time.Minute, func() bool { return j.Ended() || f.status(j).Hold == job.HoldOwners }) && !j.Ended() {
			held++
		}
	}
	knownbugs.Expect(t, "hoarders-hold-a-tight-job", held > 0, fmt.Sprint(held, " of ", jobs, " jobs were held"))
}
