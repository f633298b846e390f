package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/functiontest"
)

// It is not parallel, since a file cannot be run while a process that forked holds it open for writing.
func TestAWorkerWithFewAddressesSaysThatItIsUnableAndIsDealtNoModule(t *testing.T) {
	p := newCluster(t)
	p.addWorkers("owner", 2) // Each must read every group. A third would lower the limit, and the draws could then hold the job.
	limited := p
	// C's allocator would take the addresses that are left, in a test that links it.
	limited.program = fileOf(t, "limited", fmt.Sprintf("#!/bin/sh\nulimit -v 2000000\nMALLOC_ARENA_MAX=1 exec %q \"$@\"\n", os.Args[0]))
	must(t, os.Chmod(limited.program, 0o700))
	w := limited.addWorkers("limited", 1)[0]
	w.awaitState("unable")
	module := fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe)))
	id := p.ok("submit", folderOf(t, documents(40)), "--function", module, "--function-memory", "1024", "--cap", "100%", "--no-combine")
	p.ok("results", id, "--wait")
	// The job's count of reads cannot show this: a worker that is slow to compile the module may rightly have its task copied.
	given, job := ask[client.Given](p, "given", id, w.name), ask[jobStatus](p, "status", id)
	if len(given.Groups) > 0 || job.Owners != 2 || !strings.Contains(w.status().Trouble, "ulimit -v") {
		t.Errorf("%d owners read the job, and the worker was given the groups %v and says %q", job.Owners, given.Groups, w.status().Trouble)
	}
}
