package backup

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
)

func TestASalvageTakesEveryCopyOrFails(t *testing.T) {
	disks, want := []setup.LedgerConfig{{Data: t.TempDir()}, {Data: t.TempDir()}}, map[string]string{}
	for i := range 150 {
		name, dir := fmt.Sprint(i), disks[i%2].CopiesDir()
		want[name] = fmt.Sprintf("capline-copy 1 archives/%s %020d %x\n%[1]s", name, len(name), sha256.Sum256([]byte(name)))
		must.Get(0, os.MkdirAll(dir, 0o700))
		must.Get(0, os.WriteFile(filepath.Join(dir, name), []byte(want[name]), 0o600))
	}
	f := folder{dir: t.TempDir(), vault: custody.NewVault(custody.Secret{1}, ident.Hash{1})}
	must.Get(0, f.saveCopies(disks))
	var mu sync.Mutex
	got := map[string]string{}
	err := f.eachCopy(func(name string, content io.Reader) error {
		read, err := io.ReadAll(content)
		mu.Lock()
		defer mu.Unlock()
		got[name] = string(read)
		return err
	})
	if err != nil || !maps.Equal(got, want) {
		t.Fatalf("it gave %d copies, or other bytes: %v", len(got), err)
	}

	must.Get(0, os.Rename(f.copyNamed("1").path, f.copyNamed("0").path))
	if f.checkCopies() == nil {
		t.Error("one damaged copy passed among the sound ones")
	}
	f.dir = t.TempDir()
	must.Get(0, os.MkdirAll(filepath.Join(f.copyNamed("70").path, "in the way"), 0o700))
	if f.saveCopies(disks) == nil {
		t.Error("one copy that could not be written was passed over")
	}
}

func TestASalvageLeavesThePiecesThatAWholeOneHasReplaced(t *testing.T) {
	piece := func(incarnation string, to, from int) string {
		return fmt.Sprintf("register/cluster/%s/v3-f5-1-%020d-%020d", incarnation, to, from)
	}
	stoppedFirst, later := setup.LedgerConfig{Data: t.TempDir()}, setup.LedgerConfig{Data: t.TempDir()}
	f := folder{dir: t.TempDir(), vault: custody.NewVault(custody.Secret{1}, ident.Hash{1})}
	copies := []struct {
		disk  setup.LedgerConfig
		key   string
		taken bool
	}{
		{stoppedFirst, piece("own", 2, 0), false},
		{stoppedFirst, piece("own", 5, 2), false},
		{stoppedFirst, piece("other", 3, 2), true},
		{stoppedFirst, "register/cluster/own/v3-f4-1-3-2", true},
		{later, piece("own", 6, 0), true},
		{later, piece("own", 7, 5), true},
		{later, piece("own", 9, 7), true},
	}
	for i, c := range copies {
		check(t, os.MkdirAll(c.disk.CopiesDir(), 0o700))
		content := fmt.Appendf(nil, "capline-copy 1 %s %020d %x\nx", c.key, 1, sha256.Sum256([]byte("x")))
		check(t, os.WriteFile(filepath.Join(c.disk.CopiesDir(), fmt.Sprint(i)), content, 0o600))
	}
	check(t, f.saveCopies([]setup.LedgerConfig{stoppedFirst, later}))
	for i, c := range copies {
		if _, err := os.Stat(f.copyNamed(fmt.Sprint(i)).path); (err == nil) != c.taken {
			t.Errorf("%s is taken: %t", c.key, !c.taken)
		}
	}
}
