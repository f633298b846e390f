package headway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyStandingStillEndsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancel := Within(t.Context(), time.Minute)
		defer cancel()
		inner, cancel := Within(outer, time.Hour)
		defer cancel()
		derived, cancel := context.WithCancel(inner)
		defer cancel()
		for range 1000 {
			time.Sleep(59 * time.Second)
			Note(derived)
		}
		if err := derived.Err(); err != nil {
			t.Fatalf("while it moved: %v", err)
		}
		for range 2 {
			time.Sleep(59 * time.Second)
			Note(Apart(derived))
		}
		if err := derived.Err(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("once it stood still: %v", err)
		}
	})
}

func TestWorkThatIgnoresItsContextIsLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mount := make(chan error)
		defer close(mount)
		if err := Await(t.Context(), time.Minute, func(context.Context) error { return <-mount }); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}
