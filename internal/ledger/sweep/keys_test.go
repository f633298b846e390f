package sweep

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowSweepOfKeysIsRepeatedLessOften(t *testing.T) {
	for takes, want := range map[time.Duration]int{10 * time.Millisecond: 20, time.Second: 10, 5 * time.Second: 4} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 99*time.Second)
			defer cancel()
			sweeps := 0
			repeatWithRests(ctx, func() { sweeps++; time.Sleep(takes) })
			if sweeps != want {
				t.Errorf("%d sweeps of %v each in 99 s, not %d", sweeps, takes, want)
			}
		})
	}
}
