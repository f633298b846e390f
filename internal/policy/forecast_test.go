package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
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

func TestTheTimeLeftJustAfterAResumeIsAboutRightOrUnknown(t *testing.T) {
	t.Parallel()
	for _, task := range []time.Duration{200 * time.Millisecond, 5 * time.Second} {
		f := newFleet(t, 1)
		f.takes(task/2, task)
		f.enroll(60, 1)
		j := f.submit(terms(uint32(2*time.Minute/task)*10, uint32(2*time.Minute/task)*2))
		f.runUntil(time.Hour, func() bool { return j.Counts().Accepted > j.Order().Terms.Groups/3 })
		f.merge(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
		f.held(j, job.HoldOverrun, time.Minute)
		f.runFor(time.Minute)
		f.resume(j, false)

		var told []float64
		f.runUntil(time.Hour, func() bool {
			told = append(told, f.status(j).SecondsLeft)
			return j.Ended()
		})
		known := 0
		for i, left := range told[:len(told)/2] {
			if actual := float64(len(told)-i) * f.step.Seconds(); left > 3*actual || left > 0 && left < actual/3 {
				t.Fatalf("with tasks of %v, %v after the resume it gives %.0f s for %.0f s", task, time.Duration(i)*f.step, left, actual)
			} else if left > 0 {
				known++
			}
		}
		if known < len(told)/4 {
			t.Errorf("with tasks of %v it gives a time for only %d of %d steps", task, known, len(told)/2)
		}
	}
}
