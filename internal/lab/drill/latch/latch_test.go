package latch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOverlappingHoldsEndAtTheLaterTimeAndWorkResumesWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Latch
		for _, hold := range [][2]time.Duration{{2, 7}, {4, 32}} {
			time.AfterFunc(hold[0]*time.Second, l.Hold)
			time.AfterFunc(hold[1]*time.Second, l.Release)
		}
		began := time.Now()
		if !l.Spend(t.Context(), 10*time.Second) || time.Since(began) != 40*time.Second {
			t.Errorf("10 s of work, held for 30 s, took %v", time.Since(began))
		}
	})
}

func TestWaitingEndsWithItsContext(t *testing.T) {
	var l Latch
	l.Hold()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if l.Wait(ctx) || l.Spend(ctx, time.Hour) {
		t.Error("a held latch let a caller through")
	}
}
