package jobtext

import (
	"testing"

	"capline/internal/proto/job"
)

func TestOnlyAJobThatLacksNothingIsWhollyDone(t *testing.T) {
	for want, s := range map[string]job.Status{
		"100%":             {State: job.Finished, Accepted: 10},
		"all but combines": {State: job.Held, Accepted: 10},
		"0%":               {State: job.Finished, Accepted: 10, Faulty: 10},
		"50%":              {State: job.Running, Skipped: 6, Accepted: 3, Faulty: 1},
	} {
		s.Terms = job.Terms{Groups: 10, Combine: true}
		if got := Done(s); got != want {
			t.Errorf("%+v is %s done, not %s", s, got, want)
		}
	}
}
