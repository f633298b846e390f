package life

import (
	"errors"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
)

func bookOf(store blob.Store, cluster, incarnation byte) Book {
	return Of(store, custody.NewVault(custody.Secret{cluster}, ident.Hash{incarnation}))
}

func TestALaterClaimKeepsHowFarTheStoreHadComeAndEndsEarlierLives(t *testing.T) {
	store := must.Get(blob.Open(t.TempDir()))
	first, second := bookOf(store, 1, 1), bookOf(store, 1, 2)
	early := must.Get(first.Claim(t.Context(), 9))
	must.Get(0, first.Reach(t.Context(), early, 77))
	late := must.Get(second.Claim(t.Context(), 9))
	if record, _, err := second.Load(t.Context()); late <= early || record.Reached != 77 || must.Get(second.Claim(t.Context(), 99)) != late {
		t.Errorf("lives %d and %d leave %+v: %v", early, late, record, err)
	}
	if err := first.Reach(t.Context(), early, 78); !errors.Is(err, ErrSuperseded) {
		t.Errorf("the earlier life's write gives %v", err)
	}
}

func TestAnotherClustersRecordIsRefused(t *testing.T) {
	store := must.Get(blob.Open(t.TempDir()))
	own, foreign := bookOf(store, 1, 1), bookOf(store, 2, 1)
	must.Get(own.Claim(t.Context(), 1))
	foreign.key = own.key
	if _, _, err := foreign.Load(t.Context()); err == nil {
		t.Error("the cluster's secret does not decide")
	}
}
