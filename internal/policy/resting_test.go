package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/job"
)

// The sound owners run out of room. The others take a few tasks after each rest, which would go on for hours.
func TestAJobThatOnlyFailingMachinesMayTakeAsksForOwners(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newFleet(t, seed)
		f.enroll(11, 1)
		failing := f.enroll(4, 1)
		f.misbehave(failing, 1, fail)
		j := f.submit(terms(300, 100))
		f.enroll(f.held(j, job.HoldOwners, 3*time.Minute).OwnersMissing, 1)
		f.ends(j, 2*time.Minute)
	}
}
