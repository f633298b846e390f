package custody

import (
	"context"
	"iter"
	"slices"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

func vaultOver(store blob.Store, cluster, incarnation byte) *Vault {
	v := NewVault(Secret{cluster}, ident.Hash{incarnation})
	v.UseStore(store)
	return v
}

func wrapped(t *testing.T, v *Vault, secret keys.JobSecret, input ...keys.JobSecret) *job.Order {
	return &job.Order{ID: secret.ID(), WrappedSecret: must.Get(v.Wrap(t.Context(), secret, input...))}
}

func TestNoCopyOfAWrappedSecretOpensOnceItsJobsKeyIsDestroyed(t *testing.T) {
	v, run, input := vaultOver(must.Get(blob.Open(t.TempDir())), 1, 1), keys.JobSecret{7}, keys.JobSecret{8}
	attempts, other := []*job.Order{wrapped(t, v, run, input), wrapped(t, v, run, input)}, wrapped(t, v, input)
	for _, order := range attempts {
		if secrets, err := v.unwrap(t.Context(), order); !slices.Equal(secrets, []keys.JobSecret{run, input}) {
			t.Fatalf("got %d secrets and %v", len(secrets), err)
		}
	}
	if err := v.DestroyKey(t.Context(), run.ID()); err != nil {
		t.Fatal(err)
	}
	for _, order := range attempts {
		_, withoutKey := v.wrapper(nil).Open(nil, nil, order.WrappedSecret[1+nameSize:], order.ID[:])
		if v.Admit(t.Context(), order) == nil || withoutKey == nil {
			t.Error("the secret still opens")
		}
	}
	if keyed := must.Get(v.KeyedJobs(t.Context())); len(keyed) != 1 || v.Admit(t.Context(), other) != nil {
		t.Errorf("the other job's key is not the one that is left: %v", keyed)
	}
}

func TestASecretThatAnEarlierReleaseWrappedNeedsNoJobKey(t *testing.T) {
	v, secret := vaultOver(nil, 1, 1), keys.JobSecret{7}
	id := secret.ID()
	order := &job.Order{ID: id}
	for len(order.WrappedSecret) == 0 || order.WrappedSecret[0] != wrapVersion { // its nonce may start like a version
		order.WrappedSecret = v.wrapper(nil).Seal(nil, nil, secret[:], id[:])
	}
	if err := v.Admit(t.Context(), order); err != nil {
		t.Error(err)
	}
}

// A countingStore counts what its listings yield.
type countingStore struct {
	blob.Store
	listed int
}

func (s *countingStore) Traces(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		s.Store.Traces(ctx, prefix)(func(key string, err error) bool { s.listed++; return yield(key, err) })
	}
}

func TestADeletionDestroysItsJobsKeysInEveryIncarnationAndListsNoOthers(t *testing.T) {
	store := &countingStore{Store: must.Get(blob.Open(t.TempDir()))}
	earlier, restored, deleted := vaultOver(store, 1, 1), vaultOver(store, 1, 2), keys.JobSecret{7}
	old, own, running := wrapped(t, earlier, deleted), wrapped(t, restored, deleted), wrapped(t, restored, keys.JobSecret{8})
	if err := restored.DestroyKeyInAll(t.Context(), deleted.ID(), []ident.Hash{earlier.incarnation}); err != nil || store.listed > 0 {
		t.Errorf("it listed %d keys: %v", store.listed, err)
	}
	if earlier.Admit(t.Context(), old) == nil || restored.Admit(t.Context(), own) == nil || restored.Admit(t.Context(), running) != nil {
		t.Error("the running job's key is not the one that is left")
	}
}

func TestARestoreDestroysOnlyItsOwnClustersEarlierKeys(t *testing.T) {
	store := must.Get(blob.Open(t.TempDir()))
	earlier, restored, neighbour := vaultOver(store, 1, 1), vaultOver(store, 1, 2), vaultOver(store, 2, 1)
	orders := map[*Vault]*job.Order{}
	for _, v := range []*Vault{earlier, restored, neighbour} {
		orders[v] = wrapped(t, v, keys.JobSecret{7})
	}
	others := must.Get(restored.OtherIncarnations(t.Context()))
	if len(others) != 1 || restored.DestroyKeysOf(t.Context(), others[0]) != nil {
		t.Fatalf("cannot destroy the keys of %v", others)
	}
	for v, order := range orders {
		if err := v.Admit(t.Context(), order); (err != nil) != (v == earlier) {
			t.Errorf("cluster %d, incarnation %d: %v", v.secret[0], v.incarnation[0], err)
		}
	}
}
