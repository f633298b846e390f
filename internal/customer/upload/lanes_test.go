package upload

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/customer/jobdir"
)

func TestOnlyAQuickLinkGetsMoreUploadsAtOnce(t *testing.T) {
	for takes, want := range map[time.Duration]int{time.Minute: firstLanes, time.Second: jobdir.WorkingPacks} {
		synctest.Test(t, func(t *testing.T) {
			var senders sync.WaitGroup
			var mu sync.Mutex
			l, sending, most := newLanes(), 0, 0
			count := func(change int) {
				mu.Lock()
				defer mu.Unlock()
				sending += change
				most = max(most, sending)
			}
			for range jobdir.WorkingPacks {
				senders.Go(func() {
					for range 5 {
						_ = l.run(t.Context(), func() error { count(1); time.Sleep(takes); count(-1); return nil })
					}
				})
			}
			if senders.Wait(); most != want {
				t.Errorf("uploads that take %v went %d at once, want %d", takes, most, want)
			}
		})
	}
}
