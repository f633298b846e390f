package main

import (
	"testing"

	"capline/client"
	"capline/internal/lab/clustertest"
)

// No time ends the wait for an earlier upload, so these jobs end only if the release's machines count as witnesses.
func TestAnUpgradeWithTheSameFleetNeedsNoVouch(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, "c84e5ac")
	e := operator.foundEstate()
	submit := func(first int) string {
		return e.ok("submit", batchFrom(t, first), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	}
	fleet := e.addWorkers("w", 3)
	ended := submit(0)
	e.awaitJob(ended, archived)
	stopAll(fleet)
	running := submit(20)

	e.upgrade()
	for _, w := range fleet {
		w.program = ""
		w.start("worker", "--normal-priority").awaitOutput()
	}
	for _, id := range []string{running, e.ok("rerun", ended, "--name", "again")} {
		if status := e.awaitJob(id, archived); status.State != client.Finished {
			t.Errorf("job %s ended as %+v", id, status)
		}
	}
}
