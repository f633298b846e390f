package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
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

func TestFinishMakesTheRowsOfALostArchiveAndAdmitsWhatAMergeLeavesUnknown(t *testing.T) {
	t.Parallel()
	e, input := newEstate(t), folderOf(t, numbered(0, 10))
	e.addWorkers("owner", 5)
	backup := e.backup()
	id := e.ok("submit", input, "--cap", "100%")
	want := e.ok("results", id, "--wait")
	e.awaitJob(id, archived)
	e.ok("owners", "suspend", "owner4") // It returns once the register has it, and so the archive's name.
	e.up.interrupt()
	must(t, os.RemoveAll(filepath.Join(e.founded, "blobs", "archives", id)))

	e.restoreAndWait(backup)
	e.exits(1, "`capline finish", "results", id)
	e.exits(6, "only the job's own function", "finish", id, input, "--function", fileOf(t, "probe.wasm", string(functiontest.Build(t, functiontest.Probe))))
	if got := e.ok("finish", id, input); got != want || e.ok("results", id) != want {
		t.Errorf("finishing gave\n%s\nand the cluster\n%s", got, want)
	}
	e.ok("owners", "merge", "owner0", "owner1", "owner2", "owner3", "owner4")
	for _, command := range [][]string{{"results", id}, {"finish", id, input}} {
		if got := e.exits(7, "cannot tell whether a merge", command...).stdout; strings.TrimSpace(got) != want {
			t.Errorf("after a merge, %s gave\n%s", command[0], got)
		}
	}
}

func TestUpCarriesOnWithoutAPlacerThatIsSuspended(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.ok("placers", "suspend", "placer-2")
	e.upgrade()
	e.ok("placers", "unsuspend", "placer-2")
}

func TestADeletionLeavesNoNoteFromBeforeARestore(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	id := e.ok("submit", folderOf(t, numbered(0, 10)), "--cap", "100%")
	backup := e.backup()
	e.up.interrupt()
	e.restoreAndWait(backup)
	e.ok("delete", id, "--yes")
	left, err := filepath.Glob(filepath.Join(e.founded, "blobs", "uploads", "*", id, "*", "*"))
	if must(t, err); len(left) > 0 {
		t.Errorf("the deletion left %q", left)
	}
}
