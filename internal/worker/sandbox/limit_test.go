package sandbox

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/worker/brake"
)

// A dummy is a process whose clock follows the time that has passed.
type dummy struct {
	began  time.Time
	clock  func(passed time.Duration) (time.Duration, bool)
	frozen atomic.Bool
	killed chan struct{}
}

func (d *dummy) processorTime() (time.Duration, bool) { return d.clock(time.Since(d.began)) }
func (d *dummy) setFrozen(frozen bool)                { d.frozen.Store(frozen) }
func (d *dummy) kill()                                { close(d.killed) }

func TestAFrozenProcessNeitherStallsNorRunsOutOfTime(t *testing.T) {
	for _, hasClock := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p, b := &dummy{clock: func(time.Duration) (time.Duration, bool) { return 0, hasClock }, killed: make(chan struct{})}, new(brake.Brake)
			m := startMeter(p, time.Minute, b)
			for _, step := range []struct {
				change func()
				lasts  time.Duration
			}{{b.Apply, time.Hour}, {b.Release, 2 * readEvery}, {b.Apply, 2 * readEvery}} {
				step.change()
				if time.Sleep(step.lasts); p.frozen.Load() != b.IsOn() {
					t.Errorf("with the brake on (%v) it is frozen: %v", b.IsOn(), p.frozen.Load())
				}
			}
			if used, verdict := m.stop(); verdict != nil || used > 6*readEvery || p.frozen.Load() {
				t.Errorf("it used %v, ended with %v, and is left frozen: %v", used, verdict, p.frozen.Load())
			}
		})
	}
}

func TestAMeterCountsProcessorTime(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		clock     func(passed time.Duration) (time.Duration, bool)
		endsAfter time.Duration
		verdict   error
	}{
		"a whole core":        {func(d time.Duration) (time.Duration, bool) { return time.Hour + d, true }, day, ErrTimeLimit},
		"half of one":         {func(d time.Duration) (time.Duration, bool) { return d / 2, true }, 2 * day, ErrTimeLimit},
		"four threads":        {func(d time.Duration) (time.Duration, bool) { return 4 * d, true }, day, ErrTimeLimit},
		"stuck after an hour": {func(d time.Duration) (time.Duration, bool) { return min(d, time.Hour), true }, time.Hour + longestStall, ErrBroken},
		"no clock":            {func(time.Duration) (time.Duration, bool) { return 0, false }, day, ErrTimeLimit},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				p := &dummy{began: began, clock: test.clock, killed: make(chan struct{})}
				m := startMeter(p, day, nil)
				<-p.killed
				if _, verdict := m.stop(); !errors.Is(verdict, test.verdict) || time.Since(began).Truncate(readEvery) != test.endsAfter {
					t.Errorf("it ended the process after %v, with %v", time.Since(began), verdict)
				}
			})
		})
	}
}
