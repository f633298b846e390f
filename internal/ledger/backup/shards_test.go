package backup

import (
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// backedUp returns a ledger of a cluster that has begun its life and has never had a leader, and its backup after a change of layout.
func backedUp(t *testing.T, change func(layout.Layout) layout.Layout) (setup.LedgerConfig, folder) {
	first, dir := t.TempDir(), t.TempDir()
	check(t, setup.Init(first, setup.Plan{Ledgers: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Placers: []string{"127.0.0.1:4"}, Blobs: t.TempDir()}))
	config := must.Get(setup.LoadLedger(filepath.Join(first, "ledger-1")))
	l := change(config.Layout)
	state := directory.Found(l, ident.Hash{1}, ident.Hash{2})
	state.Do(directory.Command{Begin: &directory.Begin{Life: 1}})
	label := must.Get(write(dir, config.Vault(), l.ReadyShards(), func(f folder, group ident.Shard) error {
		if group == layout.Directory {
			return f.save(group, state.Snapshot())
		}
		return f.save(group, emptyShard().Snapshot())
	}))
	return config, folder{label, dir, config.Vault()}
}

func unchanged(l layout.Layout) layout.Layout { return l }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARestoreKeepsEveryReadyShardAndGivesNoOtherNumberAgain(t *testing.T) {
	config, f := backedUp(t, func(l layout.Layout) layout.Layout {
		l.Groups[2] = layout.Group{ID: 2, Creating: true}
		l.Groups[4].Creating = true
		return l
	})
	for _, options := range []Options{{}, {RegisterLost: true}} {
		restored := must.Get(Restore(t.Context(), t.TempDir(), f.dir, config, options))
		if ready := restored.Layout.ReadyShards(); !slices.Equal(ready, []ident.Shard{1, 3, 5, 6, 7, 8}) {
			t.Errorf("with %+v the shards are %v", options, ready)
		}
	}
}
