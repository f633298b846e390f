package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
)

func TestRepeatingACancelledFreshBudgetSendsNothing(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	old := p
	old.program = clustertest.Release(t, fifthRelease)
	p.addWorkers("owner", 2)[0].interrupt() // The other can read, and cannot finish.
	submit := []string{"submit", folderOf(t, documents(20)), "--cap", "100%", "--no-combine", "--merge-margin", "1", "--fresh-budget"}
	id := old.ok(submit...)
	p.awaitJob(id, func(s jobStatus) bool { return s.Reads > 0 })
	p.ok("cancel", id)
	for range 2 {
		if p.exits(6, "With another --name", submit...); p.countJobs() != 1 {
			t.Fatalf("there are %d jobs", p.countJobs())
		}
	}
	if named := p.ok(append(submit, "--name", "again")...); named == id {
		t.Error("another name gave the same job")
	}
	p.ok("delete", id, "--yes")
	if p.ok(submit...); p.countJobs() != 2 {
		t.Errorf("once it was deleted there are %d jobs", p.countJobs())
	}
}

func TestWhatTheFifthReleaseKeptIsOnRecordAfterTwoRestores(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	batch := func(documents int) []string {
		var rows strings.Builder
		for i := range documents {
			fmt.Fprintf(&rows, `{"id":"D%d","family":%q,"text":"note %[1]d"}`+"\n", i, map[bool]string{true: "F"}[i < 50])
		}
		path := filepath.Join(t.TempDir(), "batch.jsonl")
		must(t, os.WriteFile(path, []byte(rows.String()), 0o600))
		return []string{"submit", path, "--cap", "40%", "--large-families", "local", "--only-new"}
	}
	old := e.person
	old.program = clustertest.Release(t, fifthRelease)
	old.ok(batch(100)...)
	backup := e.backup()
	e.restoreAndWait(backup)
	e.exits(6, "was cancelled", batch(100)...)
	login := e.ok("login", "--share")
	e.restoreAndWait(backup)
	e.ok("cluster", "vouch") // No machine can.
	if next := ask[submitted](loggedIn(t, login), batch(400)...); next.Documents != 300 {
		t.Errorf("the next batch is %+v", next)
	}
}
