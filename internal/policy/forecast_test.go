package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/ident"
)

func TestTheForecastOfAJobThatWaitsForItsLastCombineStaysFinite(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	quick := f.work
	f.work = func(id ident.Job, task ident.Task) time.Duration {
		if task == ident.CombineTask(0) {
			return time.Hour
		}
		return quick(id, task)
	}
	f.enroll(40, 1)
	j := f.submit(terms(200, 100))
	if f.runFor(100 * time.Second); j.Ended() || f.status(j).SecondsLeft > time.Hour.Seconds() {
		t.Errorf("the job is %+v", f.status(j))
	}
}
