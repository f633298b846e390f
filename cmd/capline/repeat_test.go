package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// copied returns a person with a copy of the profile.
func (p person) copied() person {
	twin := loggedIn(p.t, p.ok("login", "--share"))
	must(p.t, os.CopyFS(filepath.Join(twin.home, "jobs"), os.DirFS(filepath.Join(p.home, "jobs"))))
	return twin
}

func TestTheSameRerunFromACopyOfTheFolderRunsNothing(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 2)
	first := p.ok("submit", folderOf(t, numbered(0, 10)), "--cap", "100%", "--no-combine", "--wait")
	twin, rerun := p.copied(), []string{"rerun", first, "--cost", "2", "--wait"}
	twin.exits(6, p.ok(rerun...), rerun...)
	twin.ok(append(rerun, "--name", "another")...)
}

func TestALimitOnWaitingMayFollowASpace(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	id := p.ok("submit", folderOf(t, numbered(0, 10)), "--cap", "100%")
	p.ok("results", id, "--partial", "--wait", "200ms")
	p.ok("results", "--partial", "--wait", "200ms", id, id)
}

func TestABatchOfNothingButCopiesGetsAJob(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 10)
	first := p.ok("submit", folderOf(t, texts), "--cap", "100%")
	input := folderOf(t, texts[5:])
	p.exits(6, "new IDs", "submit", input, "--cap", "100%")
	submit := []string{"submit", input, "--cap", "100%", "--only-new", "--wait"}
	job := ask[submitted](p, submit...)
	id, want := job.ID.String(), p.ok("try", input)
	if job.Documents != 0 || job.Local != 5 || p.ok(submit...) != id {
		t.Errorf("it sent %d and kept %d, or its repeat made a job", job.Documents, job.Local)
	}
	again := p.ok("rerun", id, "--name", "again")
	for _, command := range [][]string{{"results", id}, {"results", id, "--since", "start"}, {"finish", id, input}, {"finish", again, input}} {
		if got := p.ok(command...); got != want {
			t.Errorf("%s gives\n%s", command, got)
		}
	}
	for _, command := range [][]string{{"status", id}, {"jobs"}, {"audit", id}, {"audit", first, id}, {"delete", id, "--with-reruns", "--yes"}} {
		if said := p.ok(command...); strings.Contains(said, "NaN") {
			t.Errorf("%s says\n%s", command, said)
		}
	}
}
