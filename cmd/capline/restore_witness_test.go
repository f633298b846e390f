package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/porttest"
	"capline/internal/ledger/setup"
)

func newWitnessedEstate(t *testing.T) *estate {
	e := newEstate(t)
	e.ok("cluster", "witness", filepath.Join(t.TempDir(), "witness"), "--config", e.config())
	return e
}

// copyStore returns a config that names a copy of the store, which is made while the cluster is stopped.
func (e *estate) copyStore() (config string) {
	e.up.interrupt()
	blobs, copied, config := filepath.Join(e.founded, "blobs"), filepath.Join(e.t.TempDir(), "copy"), filepath.Join(e.t.TempDir(), "config.json")
	must(e.t, os.CopyFS(copied, os.DirFS(blobs)))
	text, err := os.ReadFile(filepath.Join(e.config(), "config.json"))
	must(e.t, err)
	must(e.t, os.WriteFile(config, bytes.Replace(text, []byte(filepath.ToSlash(blobs)), []byte(filepath.ToSlash(copied)), 1), 0o600))
	return config
}

func TestARestoreOnACopyOfTheStoreIsRefusedWhileTheWitnessShowsALiveCluster(t *testing.T) {
	t.Parallel()
	e := newWitnessedEstate(t)
	backup, config := e.backup(), e.copyStore()
	e.upgrade()
	e.addWorkers("w", 2)
	e.exits(6, "the store is an old copy", "restore", backup, filepath.Join(t.TempDir(), "servers"), "--config", config)

	restored := filepath.Join(t.TempDir(), "servers")
	e.ok("restore", backup, restored, "--config", config, "--register-lost", "--ledgers", strings.Join(porttest.Clusters.Addrs(t, 3), ","))
	for _, name := range []string{"ledger-1", "ledger-2", "ledger-3"} {
		e.start("ledger", "--config", filepath.Join(restored, name), "--metrics", "")
	}
	eventually(t, func() (bool, any) {
		status := e.run("cluster", "status", "--config", filepath.Join(restored, "ledger-1"))
		return strings.Contains(status.stdout, "these never open"), status
	})
	e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1", "--wait")
}

func TestWithAWitnessARerunAfterARestoreWaitsForNobody(t *testing.T) {
	t.Parallel()
	e := newWitnessedEstate(t)
	gone := e.addWorkers("gone", 2)
	id := e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.awaitJob(id, archived)
	stopAll(gone)
	e.restoreAndWait(e.backup())
	e.addWorkers("new", 2)
	if status := e.awaitJob(e.ok("rerun", id, "--name", "again"), archived); status.State != client.Finished {
		t.Errorf("the rerun is %+v", status)
	}
}

func TestARestoreIsRefusedIfOnlyAShardIsBehindTheWitness(t *testing.T) {
	t.Parallel()
	e := newWitnessedEstate(t)
	id := e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	backup, config := e.backup(), e.copyStore()
	e.upgrade()
	e.addWorkers("w", 2)
	e.awaitJob(id, archived)
	e.up.interrupt()
	stores := [2]string{}
	for i, path := range []string{e.config(), config} {
		ledger, err := setup.LoadLedger(path)
		must(t, err)
		stores[i] = ledger.Blobs
	}
	for _, pattern := range []string{"logs/*/*/0", "marks/*/*/0*", "archives/" + id + "*"} {
		latest, err := filepath.Glob(filepath.Join(stores[0], pattern))
		must(t, err)
		for _, path := range latest {
			to := stores[1] + strings.TrimPrefix(path, stores[0])
			must(t, os.RemoveAll(to))
			must(t, os.MkdirAll(filepath.Dir(to), 0o700))
			must(t, os.Rename(path, to))
		}
	}
	e.exits(6, "the store is an old copy", "restore", backup, filepath.Join(t.TempDir(), "servers"), "--config", config)
}

func TestAnEmptyWitnessThatLedgersHaveSinceWrittenToProvesNothingToARestore(t *testing.T) {
	t.Parallel()
	e, witness := newEstate(t), filepath.Join(t.TempDir(), "witness")
	e.ok("cluster", "witness", witness, "--config", e.config())
	e.addWorkers("w", 2)
	id := e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.awaitJob(id, archived)
	backup := e.backup()
	e.up.interrupt()
	for _, pattern := range []string{witness + "/*", e.founded + "/servers/ledger-*/data", e.founded + "/blobs/logs/*/*/[1-9]*"} {
		lost, _ := filepath.Glob(pattern)
		if len(lost) == 0 {
			t.Fatalf("nothing is at %s", pattern)
		}
		for _, path := range lost {
			must(t, os.RemoveAll(path))
		}
	}
	e.up = e.start("up", "--dir", e.founded)
	eventually(t, func() (bool, any) {
		marks, _ := filepath.Glob(witness + "/marks/*/*/witness-0*/*")
		return len(marks) > 0, "the witness has no mark"
	})
	e.restoreAndWait(backup)
	again := e.ok("rerun", id, "--name", "again")
	eventually(t, func() (bool, any) {
		status := e.run("cluster", "status")
		return strings.Contains(strings.Join(strings.Fields(status.stdout), " "), "the cluster was restored, and nothing is dealt of 1 job"), status
	})
	if status := ask[jobStatus](e.person, "status", again); status.Accepted > 0 {
		t.Errorf("the rerun is %+v", status)
	}
}
