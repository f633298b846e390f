package main

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/customer/audit"
)

func TestAnHonestAuditPassesWhileAMergeIsOnItsWayToARerun(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 10)
	first := ask[submitted](p, "submit", jsonlOf(t, linesOf(numbered(0, 300))), "--cap", "100%", "--docs-per-group", "1", "--no-combine", "--wait")
	p.awaitJob(first.ID.String(), archived)

	// A shard whose tasks take long has long rounds, and so is slow to apply a merge.
	for _, w := range workers {
		must(t, w.cmd.Process.Signal(syscall.SIGSTOP))
		t.Cleanup(w.kill)
	}
	p.awaitJob(p.ok("rerun", first.ID.String()), func(s jobStatus) bool { return s.Grants > 0 })
	time.Sleep(6 * time.Second)

	c := clientOf(t, p.ok("login", "--share"))
	var auditors sync.WaitGroup
	for _, w := range workers[1:] {
		// They begin at different moments of a round.
		for n := range 8 {
			auditors.Go(func() {
				time.Sleep(time.Duration(n) * 30 * time.Millisecond)
				if report, _, err := audit.Job(t.Context(), c, audit.Known{Job: first.ID}); err != nil && client.CodeOf(err) != client.Unavailable {
					t.Error(err)
				} else if err == nil && report.Violation != nil {
					t.Error(report.Violation)
				}
			})
		}
		p.ok("owners", "merge", workers[0].name, w.name)
		auditors.Wait()
	}
}
