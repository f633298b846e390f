package setup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/pki"
)

func foundLedgers(t *testing.T) (ledgers []LedgerConfig) {
	dir := t.TempDir()
	plan := Plan{Ledgers: []string{"a:1", "b:1", "c:1"}, Placers: []string{"p:1"}, Blobs: filepath.Join(t.TempDir(), "blobs")}
	err := Init(dir, plan)
	for _, name := range []string{"ledger-1", "ledger-2", "ledger-3"} {
		config, loadErr := LoadLedger(filepath.Join(dir, name))
		ledgers, err = append(ledgers, config), errors.Join(err, loadErr)
	}
	if err != nil {
		t.Fatal(err)
	}
	return ledgers
}

func storeOf(t *testing.T, c LedgerConfig) *Store {
	store, err := c.OpenStore()
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func prove(t *testing.T, c LedgerConfig, want error) {
	t.Helper()
	if err := c.ProveStore(t.Context(), storeOf(t, c)); !errors.Is(err, want) {
		t.Fatalf("ledger %d got %v, want %v", c.Node, err, want)
	}
}

func elsewhere(t *testing.T, c LedgerConfig) LedgerConfig {
	c.Blobs = filepath.Join(t.TempDir(), "unmounted")
	return c
}

func TestANewClusterClaimsOnlyTheStoreThatMostLedgersShare(t *testing.T) {
	ledgers := foundLedgers(t)
	stray := elsewhere(t, ledgers[0])
	prove(t, stray, ErrStrangeStore)
	prove(t, ledgers[1], ErrStrangeStore)
	prove(t, ledgers[2], nil)
	prove(t, stray, ErrStrangeStore)
	prove(t, ledgers[0], nil)
}

// No ledger has a copy of a job's key, and a claim that is created elsewhere excludes nobody.
func TestNothingIsAddedToABucketThatWasExchangedJustNow(t *testing.T) {
	ctx, bare := t.Context(), must.Get(blob.Open(t.TempDir()))
	store := GuardStore(bare, "s3://bucket", pki.Root{})
	if err := errors.Join(bare.Create(ctx, store.key("identity"), []byte("x")), store.Create(ctx, "a", []byte("x")), bare.Delete(ctx, store.key("identity"))); err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{store.Create(ctx, "b", []byte("x")), store.Put(ctx, "c", strings.NewReader("x"), 1)} {
		if !errors.Is(err, ErrStrangeStore) {
			t.Errorf("a write gave %v", err)
		}
	}
}

func TestAStrangeStoreIsNeitherMadeNorUsed(t *testing.T) {
	ledgers := foundLedgers(t)
	prove(t, ledgers[0], ErrStrangeStore)
	prove(t, ledgers[1], nil)
	stray, ctx := elsewhere(t, ledgers[1]), t.Context()
	prove(t, stray, ErrStrangeStore)
	store := storeOf(t, stray)
	_, statErr := store.Stat(ctx, "a")
	_, swapErr := store.Swap(ctx, "a", "", []byte("x"))
	errs := []error{statErr, swapErr, store.Put(ctx, "a", strings.NewReader("x"), 1), store.Delete(ctx, "a"), store.DeletePrefix(ctx, "a"), nil}
	for _, errs[len(errs)-1] = range store.List(ctx, "a") {
	}
	for i, err := range errs {
		if !errors.Is(err, ErrStrangeStore) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
	if _, err := os.Stat(stray.Blobs); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the folder was made: %v", err)
	}
}

func TestAnUpgradedClusterClaimsOnlyAStoreThatItUsed(t *testing.T) {
	for name, c := range map[string]struct {
		keys []string
		want error
	}{
		"an empty store":      {nil, ErrStrangeStore},
		"another's":           {[]string{"probe", "register/another/piece"}, ErrStrangeStore},
		"its own":             {[]string{"register/another/piece", "register/OWN/piece"}, nil},
		"one that it left":    {[]string{"probe", "register/OWN/piece", "marks/OWN/incarnation/0"}, ErrStrangeStore},
		"shared with a newer": {[]string{"register/OWN/piece", "marks/another/incarnation/0"}, nil},
		"the first release's": {[]string{"probe"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			ledgers := foundLedgers(t)
			store := storeOf(t, ledgers[0])
			err := errors.Join(os.Remove(ledgers[0].storeStatePath()), os.Remove(ledgers[1].storeStatePath()))
			for _, key := range c.keys {
				err = errors.Join(err, store.write(t.Context(), strings.Replace(key, "OWN", store.cluster, 1), "x"))
			}
			if err != nil {
				t.Fatal(err)
			}
			prove(t, ledgers[0], ErrStrangeStore)
			prove(t, ledgers[1], c.want)
		})
	}
}
