package backup

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func TestABackupThatHasLostAnyFileIsNotCalledSoundAndStillRestores(t *testing.T) {
	founded := t.TempDir()
	check(t, setup.Init(founded, setup.Plan{Ledgers: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Placers: []string{"127.0.0.1:4"}, Blobs: t.TempDir()}))
	config := must.Get(setup.LoadLedger(filepath.Join(founded, "ledger-1")))
	for _, lost := range []string{copyPrefix + "a", "placers.sealed", "witness.sealed"} {
		dir := t.TempDir()
		must.Get(write(dir, config.Vault(), config.Layout.ReadyShards(), func(f folder, group ident.Shard) error {
			if group != layout.Directory {
				return f.save(group, emptyShard().Snapshot())
			}
			for _, file := range []sealedFile{f.copyNamed("a"), f.copyNamed("b"), f.placersFile(), f.witnessFile()} {
				check(t, file.save(func(w io.Writer) error {
					_, err := io.WriteString(w, "null")
					return err
				}))
			}
			return f.save(group, directory.Found(config.Layout, ident.Hash{1}, ident.Hash{2}).Snapshot())
		}))
		must.Get(Verify(t.Context(), dir, config))
		check(t, os.Remove(filepath.Join(dir, lost)))
		if _, err := Verify(t.Context(), dir, config); err == nil || !strings.Contains(err.Error(), lost) {
			t.Errorf("without %s, verify gives %v", lost, err)
		}
		restored, err := Restore(t.Context(), t.TempDir(), dir, config, Options{RegisterLost: true})
		if err != nil || !strings.Contains(strings.Join(restored.Caveats, " "), lost) {
			t.Errorf("without %s, a restore says %q, %v", lost, restored.Caveats, err)
		}
	}
}
