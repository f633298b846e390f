package ledger_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/cli/localcluster"
)

func TestAnArchivesCopiesOutlastTheReplacementOfEveryLedger(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces three ledgers")
	}
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs})
	r.startFleet()
	job, err := r.runJob()
	check(t, err)
	for i, old := range []string{"3", "2", "1"} {
		check(t, r.join("replace", old).Start())
		r.whole()
		r.await("the old ledger's exit", func() bool { return r.Ledgers[2-i].PID() == 0 })
	}
	check(t, os.RemoveAll(filepath.Join(blobs, "archives", job.ID().String())))
	if results, err := r.results(t.Context(), job); err != nil || len(results) != rigGroups {
		t.Errorf("%d results are left: %v", len(results), err)
	}
}

// A power cut can keep the names of a store's last blobs, and lose their bytes.
func TestASalvageKeepsWhatTheStoreLostTogetherWithItsMarks(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores a cluster")
	}
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs})
	r.startFleet()
	job, err := r.runJob()
	check(t, err)
	shown, err := r.results(t.Context(), job)
	check(t, err)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	check(t, os.RemoveAll(filepath.Join(blobs, "marks")))
	for _, folder := range []string{"archives", "register"} {
		check(t, filepath.WalkDir(filepath.Join(blobs, folder), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				err = os.Truncate(path, 0)
			}
			return err
		}))
	}
	r.salvageAndRestore()
	if results, err := r.results(t.Context(), job); err != nil || !maps.Equal(results, shown) {
		t.Errorf("%d results are left: %v", len(results), err)
	}
	_, err = r.runJob()
	check(t, err)
}
