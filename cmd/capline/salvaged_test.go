package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/clustertest"
)

// salvagedByTheEighthRelease has that release stop a cluster that has a job, and salvage it.
func salvagedByTheEighthRelease(t *testing.T) (e *estate, job, salvage string) {
	operator := newPerson(t)
	operator.program = clustertest.Release(t, "525c198")
	e = operator.foundEstate()
	job = e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.up.interrupt()
	disks, err := filepath.Glob(filepath.Join(e.founded, "servers", "ledger-?"))
	must(t, err)
	salvage = filepath.Join(t.TempDir(), "salvage")
	e.ok("backup", salvage, "--salvage", strings.Join(disks, ","))
	return e, job, salvage
}

func TestFoldersThatAnEarlierReleaseRestoredFromASalvageGoOn(t *testing.T) {
	t.Parallel()
	e, job, salvage := salvagedByTheEighthRelease(t)
	dir := e.writeRestored(salvage)
	e.program = ""
	e.running, e.up = dir, e.start("up", "--dir", dir)
	e.up.awaitOutput()
	e.addWorkers("w", 2)
	e.ok("cluster", "vouch")
	if status := e.awaitJob(job, archived); status.State != client.Finished {
		t.Errorf("the job is %+v", status)
	}
	e.ok("audit", job)
}

func TestSuchFoldersLeaveAloneTheLedgersThatRanOn(t *testing.T) {
	t.Parallel()
	e, _, salvage := salvagedByTheEighthRelease(t)
	dir := e.writeRestored(salvage)
	e.upgrade()
	e.ok("invite", "alice")
	e.exits(1, "have run since", "ledger", "--config", filepath.Join(dir, "servers", "ledger-1"), "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0")
	e.upgrade()
	e.expectOwners("alice:active")
}

func TestAnEarlierReleasesSalvageRestoresAsABackup(t *testing.T) {
	t.Parallel()
	e, job, salvage := salvagedByTheEighthRelease(t)
	e.program = ""
	e.restoreAndWait(salvage)
	if status := ask[jobStatus](e.person, "status", job); status.State != client.Cancelled {
		t.Errorf("the job is %+v", status)
	}
}

func TestAnEarlierReleasesRestoredFoldersOpenWithTheDecisionsOfItsRegister(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, "525c198")
	e := operator.foundEstate()
	e.ok("invite", "alice")
	backup := e.backup()
	e.ok("invite", "bob")
	e.ok("owners", "revoke", "alice")
	e.up.interrupt()
	dir := e.writeRestored(backup)
	e.program = ""
	e.running, e.up = dir, e.start("up", "--dir", dir)
	e.up.awaitOutput()
	e.expectOwners("alice:revoked bob:active")

	// From now on the register is out of date, and must not pass for the latest.
	e.ok("owners", "suspend", "bob")
	e.up.interrupt()
	must(t, os.RemoveAll(e.logs()))
	e.restore(backup)
	e.awaitRefusal("--register-lost", "owners", "list")
}
