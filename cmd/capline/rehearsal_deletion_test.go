package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/ledger/lead"
)

func TestARehearsalMissesNoArchiveThatTheRealClusterDeletes(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs two clusters")
	}
	t.Parallel()
	home, trial := newSite(newPerson(t)), newSite(newPerson(t))
	blobs := t.TempDir()
	home.ok("init", home.dir, "--blobs", blobs, "--ledgers", home.ledgers, "--placers", home.placer)
	home.serve()
	home.ok("login", home.token("customer"))
	backup := filepath.Join(t.TempDir(), "backup")
	home.ok("backup", backup, "--config", home.config()) // A later one would have the archive.
	fleet := home.addWorkers("w", 2)
	id := home.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	home.awaitJob(id, archived)
	stopAll(fleet)

	trial.copyJobsOf(home.person)
	home.ok("restore", backup, trial.dir, "--config", home.config(), "--rehearsal", "--ledgers", trial.ledgers, "--placers", trial.placer)
	stop := trial.serve()
	trial.ok("login", trial.ok("customers", "reissue", "default"))
	home.ok("delete", id, "--yes")
	eventually(t, func() (bool, any) {
		left, _ := filepath.Glob(filepath.Join(blobs, "archives", id, "*"))
		return len(left) == 0, left
	})
	stop() // Its ledgers read the archive as they opened, and still have it in memory.
	trial.serve()
	time.Sleep(2 * lead.ChoreRetry) // in which its new leader searches the store
	trial.wholeStatus("--config", trial.config())
	if read := trial.run("results", id); read.code != 4 || !strings.Contains(read.stderr, "was deleted") {
		t.Errorf("reading the job gives %d: %s", read.code, read.stderr)
	}
	trial.wholeStatus("--config", trial.config())
}
