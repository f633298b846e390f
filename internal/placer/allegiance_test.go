package placer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProofOnASlowStoreGoesOnUntilItsVerdictIsHeard(t *testing.T) {
	for _, verdict := range []error{nil, ErrOtherStore} {
		synctest.Test(t, func(t *testing.T) {
			links := newLinkSet(&placer{ctx: t.Context(), started: time.Now(), config: Config{CheckShared: func(ctx context.Context, _ string) error {
				select {
				case <-time.After(20 * time.Second):
					return verdict
				case <-ctx.Done():
					return ctx.Err()
				}
			}}})
			err := links.prove("ledger", "restored")
			for tries := 0; errors.Is(err, errUnproved) && tries < 10; tries++ {
				time.Sleep(5 * time.Second)
				err = links.prove("ledger", "restored")
			}
			if !errors.Is(err, verdict) {
				t.Errorf("the verdict is %v, and not %v", err, verdict)
			}
		})
	}
}
