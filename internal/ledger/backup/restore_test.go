package backup

import (
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// restoreNew restores a cluster that has only just been founded, with one shard as given, and returns its first ledger.
func restoreNew(t *testing.T, shard *kernel.Kernel) (Restored, setup.LedgerConfig) {
	founded, backup, dir := t.TempDir(), t.TempDir(), t.TempDir()
	if err := setup.Init(founded, setup.Plan{Ledgers: []string{"a:1", "b:1", "c:1"}, Placers: []string{"p:1"}, Blobs: t.TempDir()}); err != nil {
		t.Fatal(err)
	}
	config := must.Get(setup.LoadLedger(filepath.Join(founded, "ledger-1")))
	must.Get(write(backup, config.Vault(), []ident.Shard{1}, func(f folder, group ident.Shard) error {
		if group == layout.Directory {
			return f.save(group, directory.Found(config.Layout, ident.Hash{1}, ident.Hash{2}).Snapshot())
		}
		return f.save(group, shard.Snapshot())
	}))
	restored := must.Get(Restore(dir, backup, config, Options{}))
	return restored, must.Get(setup.LoadLedger(filepath.Join(dir, "ledger-1")))
}

func TestANewClusterIsNotTakenForOneOfTheFirstRelease(t *testing.T) {
	if restored, _ := restoreNew(t, new(kernel.Kernel)); !restored.Registered {
		t.Error("the restore says that there was no register")
	}
}

func TestAShardKeepsNoBarOnANumberThatTheDirectoryWillGiveAgain(t *testing.T) {
	ahead := new(kernel.Kernel)
	ahead.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 9, Machines: []feed.Machine{{ID: 1, Barred: true}, {ID: 5, Barred: true}}}), false)
	_, ledger := restoreNew(t, ahead)
	shard := newShardCopy()
	must.Get(replica.Salvage(ledger.GroupsDir(), 1, shard, true))
	shard.Convert()
	for _, id := range []ident.Machine{1, 5} {
		if _, barred := shard.kernel.Seq(id); barred || shard.kernel.Version() != 9 {
			t.Errorf("at version %d, machine %d is barred: %t", shard.kernel.Version(), id, barred)
		}
	}
}
