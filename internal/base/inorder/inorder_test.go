package inorder

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errPlanted = errors.New("planted")

func TestOutcomesComeInOrderWithinTheRoomUntilTheFirstError(t *testing.T) {
	const items, room = 100, 8
	for _, end := range []struct{ workFails, callerStops, want int }{{-1, -1, items}, {40, -1, 40}, {-1, 40, 40}} {
		synctest.Test(t, func(t *testing.T) { // That fails if a goroutine is left waiting.
			var begun, ended atomic.Int64
			feed := func(_ context.Context, add func(int, Work[int]) error) (err error) {
				for i := 0; i < items && err == nil; i++ {
					err = add(1, func(context.Context) (int, error) {
						begun.Add(1)
						defer ended.Add(1)
						if time.Sleep(time.Duration(7-i%7) * time.Second); i == end.workFails {
							return 0, errPlanted
						}
						return i, nil
					})
				}
				return errPlanted
			}
			var next, failures int
			for i, err := range Run(t.Context(), room, feed) {
				if synctest.Wait(); err != nil {
					failures++
					continue
				}
				if i != next || begun.Load() != int64(min(items, i+room)) {
					t.Fatalf("item %d came in place of %d, with %d begun", i, next, begun.Load())
				}
				if next++; next == end.callerStops {
					break
				}
			}
			if next != end.want || (failures == 1) != (end.callerStops < 0) || begun.Load() != ended.Load() {
				t.Errorf("%+v: got %d items and %d errors, and %d of %d had ended", end, next, failures, ended.Load(), begun.Load())
			}
		})
	}
}
