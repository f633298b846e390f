//go:build unix

package ledger_test

import (
	"strings"
	"testing"
	"time"

	"capline/client"
)

func TestLedgersAndStoreThatAreRolledBackTogetherServeNothingUntilARestore(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	job := r.waitingJob()
	var rollBack func()
	r.whileDown(func() { rollBack = r.keep(append(r.disks(), blobs)...) })
	r.finish(job)

	r.whileDown(rollBack)
	since := time.Now()
	r.await("the verdict", func() bool {
		_, metrics := get(r.Ledgers[0].MetricsAddr, "/metrics")
		return strings.Contains(metrics, "\ncapline_ledger_rolled_back 1")
	})
	r.checkHalted(job, since, "a machine has proved")

	r.restore(r.backUp())
	if _, err := r.submit(t.Context()); client.CodeOf(err) != client.Refused {
		t.Errorf("the first submit after a rollback gives %v", err)
	}
	if _, err := r.runJob(); err != nil || r.grantedSince(job.ID(), since) || r.status(job).State != client.Cancelled {
		t.Errorf("the next job failed, or the old one went on: %v", err)
	}
}
