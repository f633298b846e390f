//go:build unix

package ledger_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"capline/internal/cli/localcluster"
	"capline/internal/proto/layout"
)

func TestALedgerThatStallsInBurstsGivesWayAndIsNamed(t *testing.T) {
	r := newSerialRig(t, localcluster.Options{}) // beside the other tests, every ledger would be slow
	slow := r.Ledgers[0]
	leads := func() bool {
		return slices.ContainsFunc(r.Health(t.Context()).Nodes[0].Replicas, func(r layout.Replica) bool { return r.Leading })
	}
	r.await("the ledger to lead", leads)
	r.underLoad(func() {
		// No one of these stalls is long enough for an election.
		for range 12 {
			check(t, slow.Signal(syscall.SIGSTOP))
			time.Sleep(400 * time.Millisecond)
			check(t, slow.Signal(syscall.SIGCONT))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
			if leads() {
				t.Fatalf("the slow ledger leads: %q", r.Health(t.Context()).Problems())
			}
		}
		if out, code := r.try("cluster", "status", "--config", slow.Config); code == 0 || !strings.Contains(out, "ledger 1 is slow") {
			t.Errorf("the status exits with %d:\n%s", code, out)
		}
	})
}
