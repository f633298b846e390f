package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

// It is not parallel, since a file cannot be run while a process that forked holds it open for writing.
func TestAWorkerWithFewAddressesSaysThatItIsUnableAndIsDealtNoModule(t *testing.T) {
	p := newCluster(t)
	p.addWorkers("owner", 3)
	limited := p
	// C's allocator would take the addresses that are left, in a test that links it.
	limited.program = fileOf(t, "limited", fmt.Sprintf("#!/bin/sh\nulimit -v 2000000\nMALLOC_ARENA_MAX=1 exec %q \"$@\"\n", os.Args[0]))
	must(t, os.Chmod(limited.program, 0o700))
	w := limited.addWorkers("limited", 1)[0]
	w.awaitState("unable")
	module := fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe)))
	id := p.ok("submit", folderOf(t, documents(40)), "--function", module, "--function-memory", "1024", "--cap", "100%", "--no-combine")
	p.ok("results", id, "--wait")
	if job := ask[jobStatus](p, "status", id); job.Reads != 2*uint64(job.Terms.Groups) || !strings.Contains(w.status().Trouble, "ulimit -v") {
		t.Errorf("%d reads of %d groups, and the worker says %q", job.Reads, job.Terms.Groups, w.status().Trouble)
	}
}
