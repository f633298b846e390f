package main

import (
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

// Each of these has just the steps up to one fault of release 59ac79b, in commands that it has too. The longer
// tests of the same things stop there before they reach it.

func TestDeletingTheRunThatShowsAnOverrunDoesNotHideIt(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	owners := p.addWorkers("o", 20)
	first := p.ok("submit", folderOf(t, numbered(0, 200)), "--group-size", "1", "--cap", "50%", "--no-combine", "--wait")
	last := p.ok("rerun", first, "--name", "last", "--wait")
	listed := func() bool {
		return slices.ContainsFunc(ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs, func(j jobStatus) bool { return len(j.Overruns) > 0 })
	}
	// No owner has more than half the cap, so those who first pass it over both runs are still within it in the first.
	for n := 1; !listed(); n++ {
		p.ok("owners", "merge", owners[0].name, owners[n].name)
	}
	if p.ok("delete", last, "--yes"); !listed() {
		t.Error("after the deletion no job lists the overrun")
	}
}

func TestRerunningTheFailedSucceedsOnceFinishHasLabelledThem(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 30)
	texts[7] = "a feast"
	p.addWorkers("owner", 4)
	input, module := folderOf(t, texts), fileOf(t, "hungry.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/hungry")))
	// A failure takes a third reader. Under a lower limit, both who could be that may have filled theirs with the other groups.
	id := p.ok("submit", input, "--cap", "100%", "--merge-margin", "1", "--no-combine", "--function", module, "--function-memory", "64")
	p.exits(7, "", "results", id, "--wait")
	p.ok("finish", id, input, "--function-memory", "256")
	p.ok("rerun", id, "--failed", "--wait")
}

func TestAPlacerCannotReplaceAJobsBlobs(t *testing.T) {
	a := newAmazon(t)
	id := a.ok("submit", folderOf(t, documents(20)), "--cap", "100%")
	ledger, placer, tried := a.openAs("ledger"), a.openAs("placer"), 0
	for info, err := range ledger.List(t.Context(), "jobs/"+id+"/") {
		must(t, err)
		if tried++; placer.Put(t.Context(), info.Key, strings.NewReader("x"), 1) == nil {
			t.Errorf("a placer replaced %s", info.Key)
		}
	}
	if tried < 2 {
		t.Errorf("the job has %d blobs", tried)
	}
}

func TestAJobLeavesNoPileOfOldVersions(t *testing.T) {
	t.Parallel()
	a := newAmazon(t)
	a.addWorkers("owner", 4)
	const register = "capline/register/" // Each new leader of the directory writes two of its blobs again.
	_, before := a.front.OldVersions(register)
	a.ok("submit", folderOf(t, documents(200)), "--cap", "100%", "--wait")
	eventually(t, func() (bool, any) {
		_, now := a.front.OldVersions(register)
		return now-before <= 2, now - before
	})
}
