package sim

import (
	"testing"
	"time"

	"capline/client"
	jobs "capline/internal/proto/job"
)

// The later slices get their input after the first, so they are still dealing when that is held for its failures.
func TestNoSliceDealsOnceAStatusHasShownItsJobHeld(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		s.fails.Store(true)
		j, rest := s.submitFirstSlice()
		held := s.until(j.ID(), "dealt", func(status client.JobStatus) bool { return status.Grants > 0 })
		time.Sleep(300 * time.Millisecond)
		for rest(); held.Hold != jobs.HoldFailing; held = s.statusOf(j.ID()) {
		}
		if time.Sleep(5 * time.Second); s.statusOf(j.ID()).Grants != held.Grants {
			s.failf("the other slices dealt after the job was shown as held: %+v", held.Slices)
		}
	})
}
