package setup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

func unguardedStore(t *testing.T) *Store {
	bare := must.Get(blob.Open(t.TempDir()))
	return &Store{Store: bare, bare: bare, cluster: "c"}
}

func TestAClaimHoldsOthersBackOnlyUntilItIsMadeOrOutwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, old := unguardedStore(t), LedgerConfig{Node: 2}
		move := func(addr string, verify func(context.Context) error) (string, error) {
			holder, err := LedgerConfig{Node: 2, Move: &layout.Node{ID: 2, Addr: addr, Generation: 1}}.MakeMove(t.Context(), store, verify)
			return holder.Addr, err
		}
		passes := func(context.Context) error { return nil }
		_, err := move("slow:1", func(ctx context.Context) error {
			if _, err := move("rival:1", passes); !errors.Is(err, errUndecided) || !errors.Is(old.CheckUnmoved(ctx, store), errUndecided) {
				t.Error("a new claim holds nobody back")
			}
			time.Sleep(claimPatience)
			if err := old.CheckUnmoved(ctx, store); err != nil {
				t.Errorf("the old host is still held back: %v", err)
			}
			return nil
		})
		if err == nil {
			t.Error("a withdrawn claim was made")
		}
		for _, addr := range []string{"rival:1", "slow:1"} {
			if holder, err := move(addr, passes); holder != "rival:1" || err != nil {
				t.Errorf("%s finds the number at %q: %v", addr, holder, err)
			}
		}
		if err := old.CheckUnmoved(t.Context(), store); !errors.Is(err, replica.ErrMoved) {
			t.Errorf("the old host is told %v", err)
		}
	})
}

func TestAWithdrawnResumptionHoldsNoFurtherSeat(t *testing.T) {
	store, old := unguardedStore(t), LedgerConfig{Node: 2}
	claims := old.claims(store)
	must.Get(claims.decide(t.Context(), "A", false))
	must.Get(claims.take(t.Context(), seat{2, 1}, claim{Format: claimFormat, ID: "A"}))
	if err := old.CheckUnmoved(t.Context(), store); err != nil || must.Get(claims.decide(t.Context(), "A", true)) {
		t.Errorf("it still counts: %v", err)
	}
}
