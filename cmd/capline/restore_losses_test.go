package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestABackupOutlastsTheStoresLastWritesAndALaterJobCanBeFinished(t *testing.T) {
	t.Parallel()
	e, later := newEstate(t), folderOf(t, numbered(10, 10))
	ended := e.ok("submit", folderOf(t, numbered(0, 10)), "--cap", "100%")
	e.ok("cancel", ended)
	e.awaitJob(ended, archived)
	backup := e.backup()
	lost := e.ok("submit", later, "--cap", "100%")
	e.up.interrupt()
	must(t, os.RemoveAll(filepath.Join(e.founded, "blobs", "archives", ended)))

	e.restoreAndWait(backup)
	e.ok("audit", ended)
	if rows := e.ok("finish", lost, later); strings.Count(rows, "\n") != 10 {
		t.Errorf("the job that the backup lacks gives\n%s", rows)
	}
}

func TestUpCarriesOnWithoutAPlacerThatIsSuspended(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.ok("placers", "suspend", "placer-2")
	e.upgrade()
	e.ok("placers", "unsuspend", "placer-2")
}
