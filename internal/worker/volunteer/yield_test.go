package volunteer

import (
	"errors"
	"testing"
	"time"

	"capline/internal/worker/load"
)

// spareAfter returns how many of so many cores the worker takes after each of some readings.
func spareAfter(cores int, readings ...float64) (taken []int) {
	var p processor
	for _, others := range readings {
		p.read = func() (load.Load, error) { return load.Load{Cores: cores, Others: others}, nil }
		spare, _, _ := p.spare()
		taken = append(taken, min(spare, cores))
	}
	return taken
}

func TestAWorkerYieldsToALoadThatLastsAndComesBackAfterACalm(t *testing.T) {
	taken := spareAfter(8, append([]float64{0.1, 6, 0.1, 2, 2, 8, 8}, make([]float64, calmReadings+1)...)...)
	for reading, want := range map[int]int{0: 8, 1: 8, 2: 8, 3: 8, 4: 5, 5: 5, 6: 0, 5 + calmReadings: 0, 7 + calmReadings: 8} {
		if taken[reading] != want {
			t.Errorf("after reading %d it takes %d cores, and not %d", reading, taken[reading], want)
		}
	}
	if taken := spareAfter(1, 0.9); taken[0] != 0 {
		t.Error("a worker that starts on a busy machine takes work")
	}
}

// Where priorities count for nothing, a program shows only the share that the worker leaves it.
func TestAWorkerThatSharesCoresEvenlyStillGivesAProgramAllThatItWants(t *testing.T) {
	for cores := 1; cores <= 64; cores++ {
		for threads := 1; threads <= 2*cores; threads++ {
			var p processor
			taken := cores
			p.read = func() (load.Load, error) {
				return load.Load{Cores: cores, Others: float64(threads) * min(1, float64(cores)/float64(threads+taken))}, nil
			}
			for range 100 {
				spare, _, _ := p.spare()
				taken = min(spare, cores)
			}
			if taken > max(0, cores-threads) || taken < cores-threads-1 {
				t.Errorf("beside %d threads on %d cores it takes %d", threads, cores, taken)
			}
		}
	}
}

func TestAWorkerThatWaitsForIdlenessWorksOnlyIfItKnowsThatNobodyIsThere(t *testing.T) {
	for _, c := range []struct {
		settings Settings
		unused   time.Duration
		err      error
		works    bool
	}{
		{Settings{}, 0, nil, true},
		{Settings{WhenIdle: true}, DefaultIdleAfter - 1, nil, false},
		{Settings{WhenIdle: true}, DefaultIdleAfter, nil, true},
		{Settings{WhenIdle: true, IdleAfter: time.Hour}, DefaultIdleAfter, nil, false},
		{Settings{WhenIdle: true}, time.Hour, errors.ErrUnsupported, false},
	} {
		if why := c.settings.whyWait(func() (time.Duration, error) { return c.unused, c.err }); (why == "") != c.works {
			t.Errorf("%+v gives %q", c, why)
		}
	}
}
