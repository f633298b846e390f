package running_test

import (
	"math"
	"testing"
	"time"

	"capline/internal/base/running"
)

func TestARateIsRightFromItsFirstReadingAndFollowsAChange(t *testing.T) {
	var r running.Rate
	r.Advance(time.Hour, time.Second)
	for _, phase := range []struct{ steps, each int }{{1, 5}, {100, 20}} {
		for range phase.steps {
			r.Total += phase.each
			r.Advance(100*time.Millisecond, time.Second)
		}
		if want := float64(10 * phase.each); math.Abs(r.PerSecond-want) > 0.1 {
			t.Errorf("the rate is %v, and not %v", r.PerSecond, want)
		}
	}
}
