package headway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
)

// Report calls tell after each period in which there was a Note under the context that it returns. It never does once done has returned.
func Report(ctx context.Context, period time.Duration, tell func()) (_ context.Context, done func()) {
	var moved atomic.Bool
	var telling sync.WaitGroup
	reporting, stop := context.WithCancel(ctx)
	telling.Go(func() {
		for sleep.For(reporting, period) {
			if moved.Swap(false) {
				tell()
			}
		}
	})
	return Listen(ctx, func() { moved.Store(true) }), func() {
		stop()
		telling.Wait()
	}
}
