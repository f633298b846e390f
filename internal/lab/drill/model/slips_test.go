package model

import (
	"fmt"
	"testing"
	"time"
)

// This is a quarter of drills/everyone-slips.json. Its machines disown so many tasks that a read a group is kept for losses, which is about all that is spare.
// While that was kept to the end, no abandoned attempt could be copied, and each round of them took two minutes. The times are simulated.
func TestAJobWhoseMachinesAllSlipEndsOnTheReadsThatItKeptForLosses(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{6609, 6610} {
		drill := fmt.Appendf(nil, `{"seed": %d, "deadline_s": 200, "fleet": [{"name": "h", "owners": 500, "speed": [0.5, 2], "lie": 0.1, "fail": 0.1, "abandon": 0.05}],
			"jobs": [{"name": "j", "groups": 5000, "cap": 0.02, "work_ms": [100, 500], "doc_bytes": [16, 64]}]}`, seed)
		j := Play(draw(t, drill), Options{Faults: true, AllOnline: true}).Jobs[0]
		if t.Logf("seed %d ended at %v, after %.3f reads a group", seed, j.Ended, j.ReadsPerGroup); j.Ended == 0 || j.Ended > 100*time.Second || j.ReadsPerGroup > 5.5 {
			t.Fail()
		}
	}
}
