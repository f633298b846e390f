package fleeting

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAValueGoesWhenItsOwnTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v Value[int]
		first := v.LoadOrMake(func() *int { return new(1) }, time.Minute)
		time.Sleep(59 * time.Second)
		if v.LoadOrMake(func() *int { return new(2) }, time.Minute) != first {
			t.Fatal("it was made again early")
		}
		v.Store(new(3), time.Minute)
		if time.Sleep(59 * time.Second); v.Load() == nil {
			t.Fatal("it went at the time of the value before it")
		}
		if time.Sleep(2 * time.Second); v.Load() != nil {
			t.Fatal("it stayed")
		}
	})
}
