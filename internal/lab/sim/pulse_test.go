package sim

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWorldHangsOnlyOnceItsClockStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock pulse
		go func() {
			for range 20 {
				time.Sleep(hangAfter - time.Second)
				clock.seconds.Add(1)
			}
		}()
		if got := clock.await(nil, io.Discard).Failure; got != "hang: the clock stands still after 20 s" {
			t.Errorf("the failure is %q", got)
		}
	})
}
