package placer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/lab/knownbugs"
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

func TestUnprovedLedgersGetCallsOnlyIfTheirOwnStoreRefusedTheProof(t *testing.T) {
	for verdict, relayed := range map[error]bool{nil: true, ErrUnwritten: true, errors.New("access denied"): false} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Ledgers: []string{"ledger"}, CheckShared: func(context.Context, string) error { return verdict }}
			links := newLinkSet(&placer{ctx: t.Context(), started: time.Now(), config: config})
			if _, err := links.admit("ledger", "real"); err != nil || (links.allegiance.doubt.Load() == nil) != relayed {
				t.Errorf("after the proof gave %v, the link gives %v, and the doubt is %v", verdict, err, links.allegiance.doubt.Load())
			}
		})
	}
}

func TestAProofThatHangsAtOneLedgerIsAskedOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Ledgers: []string{"cut off"}, CheckShared: func(ctx context.Context, address string) error {
			if address == "cut off" {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		links := newLinkSet(&placer{ctx: t.Context(), started: time.Now(), config: config})
		err := links.prove("cut off", "real")
		for _, address := range []string{"cut off", "well", "cut off"} {
			if synctest.Wait(); errors.Is(err, errUnproved) {
				err = links.prove(address, "real")
			}
		}
		if err != nil {
			t.Errorf("the proof gives %v", err)
		}
	})
}

func TestKnownLedgersWhoseStoreRefusesTheProofGetARehearsalsCalls(t *testing.T) {
	var relayed bool
	synctest.Test(t, func(t *testing.T) {
		config := Config{Ledgers: []string{"ledger"}, CheckShared: func(context.Context, string) error { return ErrUnwritten }}
		links := newLinkSet(&placer{ctx: t.Context(), started: time.Now(), config: config})
		_, err := links.admit("ledger", "real")
		relayed = err == nil && links.allegiance.doubt.Load() == nil
	})
	knownbugs.Expect(t, "rehearsal-while-real-store-refuses-writes", relayed, "ledgers that have shown no shared store get calls")
}
