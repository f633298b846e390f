package drill

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/lab/drill/scenario"
)

func TestSmallJobsAreCheckedManyAtATimeAndBesideTheLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds = 3
		work := make([]scenario.Job, rounds*(jobsAtOnce()+smallJobsAtOnce))
		for i := range rounds * jobsAtOnce() {
			work[i].Terms.Groups = smallJobGroups + 1
		}
		visits, began := make([]atomic.Int64, len(work)), time.Now()
		inLanes(t.Context(), work, func(i int) {
			visits[i].Add(1)
			time.Sleep(time.Second)
		})
		if took := time.Since(began); took != rounds*time.Second {
			t.Errorf("it took %v, not %d rounds of a second", took, rounds)
		}
		for i := range visits {
			if n := visits[i].Load(); n != 1 {
				t.Errorf("job %d was checked %d times", i, n)
			}
		}
	})
}
