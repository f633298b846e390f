package backup

import (
	"bytes"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// restoreNew restores a cluster that has only just been founded, with one shard as given.
func restoreNew(t *testing.T, shard *kernel.Kernel) *restorer {
	founded, backup := t.TempDir(), t.TempDir()
	if err := setup.Init(founded, setup.Plan{Ledgers: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Placers: []string{"127.0.0.1:4"}, Blobs: t.TempDir()}); err != nil {
		t.Fatal(err)
	}
	config := must.Get(setup.LoadLedger(filepath.Join(founded, "ledger-1")))
	must.Get(write(backup, config.Vault(), []ident.Shard{1}, func(f folder, group ident.Shard) error {
		if group == layout.Directory {
			return f.save(group, directory.Found(config.Layout, ident.Hash{1}, ident.Hash{2}).Snapshot())
		}
		return f.save(group, shard.Snapshot())
	}))
	return must.Get(endJobs(t.Context(), must.Get(readBackup(backup, config))))
}

func TestANewClusterIsNotTakenForOneOfTheFirstRelease(t *testing.T) {
	if !restoreNew(t, new(kernel.Kernel)).keptRegister() {
		t.Error("the restore says that there was no register")
	}
}

func TestAShardKeepsNoBarOnANumberThatTheDirectoryWillGiveAgain(t *testing.T) {
	ahead := new(kernel.Kernel)
	ahead.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 9, Machines: []feed.Machine{{ID: 1, Barred: true}, {ID: 5, Barred: true}}}), false)
	shard := restore.NewShard()
	check(t, shard.Restore(bytes.NewReader(restoreNew(t, ahead).states[1])))
	shard.Convert()
	for _, id := range []ident.Machine{1, 5} {
		if _, barred := shard.Kernel.Seq(id); barred || shard.Kernel.Version() != 9 {
			t.Errorf("at version %d, machine %d is barred: %t", shard.Kernel.Version(), id, barred)
		}
	}
}
