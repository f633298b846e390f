package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreDoesNotOpenAFormerStore(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.ok("invite", "alice")
	backup, clusters, aside := e.backup(), filepath.Join(e.founded, "blobs", "clusters"), filepath.Join(t.TempDir(), "clusters")
	e.up.interrupt()
	must(t, os.Rename(clusters, aside))
	e.restore(backup)
	eventually(t, func() (bool, any) {
		got := e.run("cluster", "status", "--config", filepath.Join(e.running, "servers", "ledger-1"))
		return strings.Count(got.stdout, "the blob store is not this cluster's") > 0 && !strings.Contains(got.stdout, "this cluster's yet"), got
	})
	if _, err := os.Stat(clusters); err == nil {
		t.Fatal("the ledgers have claimed the store")
	}
	must(t, os.Rename(aside, clusters))
	e.up.awaitOutput()
	e.expectOwners("alice:active")
}
