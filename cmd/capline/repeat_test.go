package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/knownbugs"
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

func TestAnInputOfNothingButCopiesIsToldHowToGetItsRows(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 10)
	p.ok("submit", folderOf(t, texts), "--cap", "100%")
	input, output := folderOf(t, texts[5:]), filepath.Join(t.TempDir(), "labels.csv")
	p.ok(advised(t, p.exits(6, "new IDs", "submit", input, "--cap", "100%", "--only-new").stderr, "try", "PATH", input, "FILE", output)...)
	rows, err := os.ReadFile(output)
	if must(t, err); strings.Count(string(rows), "\n") != 6 {
		t.Errorf("the rows are\n%s", rows)
	}
}

func TestABatchOfNothingButCopiesGetsAJob(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 10)
	p.ok("submit", folderOf(t, texts), "--cap", "100%")
	e := p.run("submit", folderOf(t, texts[5:]), "--cap", "100%", "--only-new")
	knownbugs.Expect(t, "n5-batch-of-copies-gets-no-job", e.code != 0, e.stderr)
}
