package backup

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
)

func TestARestoredFolderIsWholeFromTheMomentThatItAppears(t *testing.T) {
	const copies = 100
	config, f := backedUp(t, unchanged)
	for i := range copies {
		check(t, f.copyNamed(fmt.Sprint(i)).save(func(io.Writer) error { return nil }))
	}
	for _, options := range []Options{{}, {RegisterLost: true}, {Addrs: []string{"x:1", "y:1", "z:1"}}} {
		dir, ended := t.TempDir(), make(chan error, 1)
		go func() {
			_, err := Restore(t.Context(), dir, f.dir, config, options)
			ended <- err
		}()
		var last []string
		for over := false; len(last) == 0 && !over; runtime.Gosched() {
			over, last = len(ended) > 0, must.Get(filepath.Glob(filepath.Join(dir, "ledger-*")))
		}
		for _, ledger := range last {
			if held, _ := os.ReadDir(must.Get(setup.LoadLedger(ledger)).CopiesDir()); len(held) != copies {
				t.Errorf("with %+v, a kill would have left %d copies in %s", options, len(held), ledger)
			}
		}
		check(t, <-ended)
	}
}

func TestRestoredLedgersExpectTheBackupsPlacers(t *testing.T) {
	config, f := backedUp(t, unchanged)
	placers := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("192.0.2.2:443")}
	check(t, f.savePlacers(placers))
	for _, options := range []Options{{}, {RegisterLost: true}, {Addrs: []string{"x:1", "y:1", "z:1"}}} {
		dir := t.TempDir()
		node := must.Get(Restore(t.Context(), dir, f.dir, config, options)).Layout.Nodes[0]
		if got := must.Get(setup.LoadLedger(filepath.Join(dir, setup.LedgerName(node.ID)))).KnownPlacers(); !slices.Equal(got, placers) {
			t.Errorf("with %+v a ledger expects %v", options, got)
		}
	}
}

func TestABackupWhoseLastFileDidNotArriveDoesNotOpen(t *testing.T) {
	config, _ := backedUp(t, unchanged)
	dir, vault := t.TempDir(), config.Vault()
	_, err := write(dir, vault, nil, func(f folder, _ ident.Shard) error {
		inTheWay := filepath.Join(dir, filepath.Base(f.placersFile().path), "in the way")
		return errors.Join(f.savePlacers(nil), os.MkdirAll(inTheWay, 0o700))
	})
	if _, unopened := open(dir, vault); err == nil || unopened == nil {
		t.Errorf("writing it gives %v, and opening it %v", err, unopened)
	}
}
