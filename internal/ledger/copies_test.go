package ledger_test

import (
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
