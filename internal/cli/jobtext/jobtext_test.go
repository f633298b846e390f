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

func TestTimeLeftAndRateAgreeOrSayWhyNot(t *testing.T) {
	for want, s := range map[string]job.Status{
		"about 52s left, at 20 groups a second":                               {SecondsLeft: 52},
		"about 20s left, at 20 groups a second and speeding up":               {SecondsLeft: 20},
		"about 2m0s left, at 20 groups a second until the slower last groups": {SecondsLeft: 120},
		"about 9s left, for the combines":                                     {SecondsLeft: 9, Accepted: 1000, Terms: job.Terms{Combine: true}},
	} {
		s.Terms.Groups, s.Rate = 1000, 20
		if got := Pace(s); got != want {
			t.Errorf("%q is not %q", got, want)
		}
	}
}
