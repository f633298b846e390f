package register

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStore(t testing.TB) blob.Local {
	store, err := blob.Open(t.TempDir())
	check(t, err)
	return store.(blob.Local)
}

func registerOf(store blob.Store, cluster, incarnation byte) *Register {
	return New(store, custody.NewVault(custody.Secret{cluster}, ident.Hash{incarnation}))
}

// save writes a piece whose one account is named after it.
func save(t testing.TB, r *Register, from, to uint64) {
	check(t, r.Save(t.Context(), from, to, []directory.Fact{{Account: &directory.AccountFact{Name: fmt.Sprintf("piece-%d-%d", from, to)}}}))
}

func earlier(t *testing.T, r *Register, expected directory.Expected) (string, error) {
	var names []string
	for facts, err := range r.Earlier(t.Context(), expected) {
		if err != nil {
			return "", err
		}
		for _, fact := range facts {
			names = append(names, strings.TrimPrefix(fact.Account.Name, "piece-"))
		}
	}
	return strings.Join(names, " "), nil
}

func TestEveryEarlierIncarnationOfThisClusterIsReadFromItsLastWholePiece(t *testing.T) {
	store := newStore(t)
	first, second, present := registerOf(store, 1, 1), registerOf(store, 1, 2), registerOf(store, 1, 3)
	for _, span := range [][2]uint64{{0, 3}, {3, 9}, {0, 10}, {10, 100}} {
		save(t, first, span[0], span[1])
	}
	save(t, second, 0, 7)
	save(t, present, 0, 8)
	save(t, registerOf(store, 2, 1), 0, 500)
	if got, err := earlier(t, present, directory.Expected{Version: 100}); got != "0-10 10-100 0-7" {
		t.Errorf("read %q: %v", got, err)
	}
	if _, err := earlier(t, present, directory.Expected{Version: 101}); err == nil || !strings.Contains(err.Error(), "older than the backup") {
		t.Errorf("a register that ends too early gave %v", err)
	}
	save(t, second, 8, 9)
	if _, err := earlier(t, present, directory.Expected{}); err == nil || !strings.Contains(err.Error(), "before "+second.key(8, 9)) {
		t.Errorf("a register with a gap gave %v", err)
	}
	if got, err := earlier(t, present, directory.Expected{Version: 101, Waived: true}); got != "0-10 10-100 0-7 8-9" {
		t.Errorf("with both waived, read %q: %v", got, err)
	}
}

func TestADeposedLeadersPruningRemovesNothingNewer(t *testing.T) {
	store := newStore(t)
	r := registerOf(store, 1, 1)
	for _, span := range [][2]uint64{{0, 3}, {3, 5}, {0, 20}, {20, 21}, {0, 9}} {
		save(t, r, span[0], span[1])
	}
	check(t, r.Prune(t.Context(), 9))
	if keys, err := r.list(t.Context(), r.all); fmt.Sprint(keys) != fmt.Sprint([]string{r.key(0, 9), r.key(0, 20), r.key(20, 21)}) {
		t.Errorf("left %v: %v", keys, err)
	}
}

// FuzzPiece changes a stored piece. It must be unreadable in the store, and any change must be refused by its key.
func TestALaterLeaderChangesAPieceOnlyIfItIsDamagedOrDiffers(t *testing.T) {
	r := registerOf(newStore(t), 1, 1)
	synctest.Test(t, func(t *testing.T) {
		lead := func() { save(t, must.Get(r.Begin(t.Context(), 0)), 0, 7) }
		lead()
		keys := must.Get(r.list(t.Context(), r.own))
		if len(keys) != 3 {
			t.Fatalf("a life begins with %q", keys)
		}
		for _, key := range keys {
			first := must.Get(r.read(t.Context(), key))
			if lead(); !bytes.Equal(first, must.Get(r.read(t.Context(), key))) {
				t.Errorf("%s has other bytes", key)
			}
			check(t, r.putSealed(t.Context(), key, first[:len(first)-1]))
			lead()
			_, err := r.load(t.Context(), key, false)
			check(t, err)
		}
		check(t, r.Save(t.Context(), 0, 7, nil))
		if facts := must.Get(r.load(t.Context(), r.key(0, 7), false)); len(facts) > 0 {
			t.Errorf("the earlier facts stand: %+v", facts)
		}
	})
}

func FuzzPiece(f *testing.F) {
	store := newStore(f)
	old, present := registerOf(store, 1, 1), registerOf(store, 1, 2)
	read := func(from, to uint64) (path string, sealed []byte) {
		save(f, old, from, to)
		path, err := store.Path(old.key(from, to))
		check(f, err)
		sealed, err = os.ReadFile(path)
		check(f, err)
		return path, sealed
	}
	_, other := read(0, 1)
	path, sealed := read(1, 2)
	if bytes.Contains(sealed, []byte("piece-")) {
		f.Fatal("the store can read a name")
	}
	for _, seed := range [][]byte{sealed, other, sealed[:len(sealed)-1], nil} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, changed []byte) {
		check(t, os.WriteFile(path, changed, 0o600))
		// A fuzzing worker seals its own copy, so the same facts may come from other bytes.
		got, err := earlier(t, present, directory.Expected{})
		if err == nil && (got != "0-1 1-2" || len(changed) != len(sealed)) || err != nil && !strings.Contains(err.Error(), old.key(1, 2)+" is damaged") {
			t.Errorf("read %q: %v", got, err)
		}
	})
}
