package sandbox

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMeterCountsProcessorTime(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		clock     func(passed time.Duration) (time.Duration, bool)
		endsAfter time.Duration
		verdict   error
	}{
		"a whole core":        {func(d time.Duration) (time.Duration, bool) { return time.Hour + d, true }, day, ErrTimeLimit},
		"half of one":         {func(d time.Duration) (time.Duration, bool) { return d / 2, true }, 2 * day, ErrTimeLimit},
		"four threads":        {func(d time.Duration) (time.Duration, bool) { return 4 * d, true }, day / 4, ErrTimeLimit},
		"stuck after an hour": {func(d time.Duration) (time.Duration, bool) { return min(d, time.Hour), true }, time.Hour + longestStall, ErrBroken},
		"no clock":            {func(time.Duration) (time.Duration, bool) { return 0, false }, day, ErrTimeLimit},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, killed := time.Now(), make(chan struct{})
				m := startMeter(day, func() (time.Duration, bool) { return test.clock(time.Since(began)) }, func() { close(killed) })
				<-killed
				if _, verdict := m.stop(); !errors.Is(verdict, test.verdict) || time.Since(began).Truncate(readEvery) != test.endsAfter {
					t.Errorf("it ended the process after %v, with %v", time.Since(began), verdict)
				}
			})
		})
	}
}
