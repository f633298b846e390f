package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

func TestAFullUplinkServesTheJobWithLeastLeftAndForgetsThoseThatGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link uplink
		var started []int64
		finish := make(chan struct{})
		send := func(ctx context.Context, left int64) error {
			return link.send(ctx, func() int64 { return left }, func() error {
				started = append(started, left)
				<-finish
				return nil
			})
		}
		for _, left := range append(make([]int64, packsInFlight), 30, 10, 20) {
			go func() { _ = send(t.Context(), left) }()
			synctest.Wait()
		}
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		if err := send(cancelled, 1); !errors.Is(err, context.Canceled) || len(started) != packsInFlight {
			t.Fatalf("%d packs have started, and one that was cancelled gave %v", len(started), err)
		}
		for range packsInFlight + 3 {
			finish <- struct{}{}
			synctest.Wait()
		}
		if late := started[packsInFlight:]; !slices.Equal(late, []int64{10, 20, 30}) || link.sending != 0 {
			t.Errorf("those that waited went in the order %v, and %d turns are still out", late, link.sending)
		}
	})
}
