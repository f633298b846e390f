package fleet

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWaitCountsOnlyWhileACoreIsIdleAndBusyTimeOnlyWhileAwake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cores{count: 2, total: new(atomic.Int64)}
		after := func(seconds time.Duration, change func(int), by int) {
			time.Sleep(seconds * time.Second)
			change(by)
		}
		c.occupy(1)
		after(5, c.occupy, 2) // idle, but it has not asked
		asked := time.Now()
		c.ask()
		after(1, c.occupy, 1)
		after(2, c.occupy, 2)
		after(4, c.occupy, 1)
		time.Sleep(time.Second)
		if first, second := c.waited(asked), c.waited(asked); first != 3*time.Second || second != time.Second {
			t.Errorf("waited %v for one reply and %v for the next", first, second)
		}
		c.pause(+1)
		after(100, c.pause, -1)
		after(1, c.occupy, 0)
		if busy := time.Duration(c.total.Load()); busy != (5+2*1+2+2*4+1+1)*time.Second {
			t.Errorf("busy for %v", busy)
		}
	})
}
