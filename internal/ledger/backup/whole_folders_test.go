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
	disks, backup := founded(t, 3, unchanged), t.TempDir()
	f := folder{must.Get(Salvage(backup, disks)), backup, disks[0].Vault()}
	for i := range copies {
		check(t, f.copyNamed(fmt.Sprint(i)).save(func(io.Writer) error { return nil }))
	}
	rehearsal := &setup.Plan{Placers: []string{"q:1"}}
	for _, options := range []Options{{}, {RegisterLost: true}, {Addrs: []string{"x:1", "y:1", "z:1"}, Rehearsal: rehearsal}} {
		dir, ended := t.TempDir(), make(chan error, 1)
		go func() {
			_, err := Restore(dir, backup, disks[0], options)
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

func TestRestoredLedgersExpectTheSalvagedOnesPlacers(t *testing.T) {
	disks, backup := founded(t, 3, unchanged), t.TempDir()
	placers := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("192.0.2.2:443")}
	check(t, disks[0].RememberPlacers(placers[1:]))
	check(t, disks[2].RememberPlacers(placers))
	must.Get(Salvage(backup, disks))
	rehearsal := &setup.Plan{Placers: []string{"q:1"}}
	for _, options := range []Options{{}, {RegisterLost: true}, {Addrs: []string{"x:1", "y:1", "z:1"}, Rehearsal: rehearsal}} {
		dir, want := t.TempDir(), placers
		if options.Rehearsal != nil {
			want = nil
		}
		node := must.Get(Restore(dir, backup, disks[0], options)).Layout.Nodes[0]
		if got := must.Get(setup.LoadLedger(filepath.Join(dir, setup.LedgerName(node.ID)))).KnownPlacers(); !slices.Equal(got, want) {
			t.Errorf("with %+v a ledger expects %v", options, got)
		}
	}
}

func TestABackupWhoseLastFileDidNotArriveDoesNotOpen(t *testing.T) {
	dir, vault := t.TempDir(), founded(t, 3, unchanged)[0].Vault()
	_, err := write(dir, vault, nil, func(f folder, _ ident.Shard) error {
		inTheWay := filepath.Join(dir, filepath.Base(f.tailsFile().path), "in the way")
		return errors.Join(f.saveTails(tails{}), os.MkdirAll(inTheWay, 0o700))
	})
	if _, unopened := open(dir, vault); err == nil || unopened == nil {
		t.Errorf("writing it gives %v, and opening it %v", err, unopened)
	}
}
