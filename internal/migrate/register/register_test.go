package register

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"capline/internal/base/blob"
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

func registerOf(store blob.Store, cluster, incarnation byte) writer {
	return writer{Register: New(store, custody.NewVault(custody.Secret{cluster}, ident.Hash{incarnation}))}
}

// save writes a piece whose one account is named after it.
func save(t testing.TB, r writer, from, to uint64) {
	check(t, r.Save(t.Context(), from, to, []directory.Fact{{Account: &directory.AccountFact{Name: fmt.Sprintf("piece-%d-%d", from, to)}}}))
}

func earlier(t *testing.T, r writer, expected directory.Expected) (string, error) {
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

// FuzzPiece changes a stored piece. It must be unreadable in the store, and any change must be refused by its key.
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
