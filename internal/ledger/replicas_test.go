package ledger_test

import (
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
)

func TestAJobGoesOnFromThreeReplicasToFiveAndThenThroughTheLossOfTwoLedgers(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	job, seen := r.halfRun()
	config := r.Ledgers[0].Config
	if out, code := r.try("cluster", "replicas", "5", "--config", config); code != 2 {
		t.Fatalf("with three ledgers it exits with %d:\n%s", code, out)
	}
	for range 2 {
		check(t, r.join("add").Start())
		r.whole()
	}
	r.capline("cluster", "replicas", "5", "--config", config)
	r.capline("cluster", "status", "--wait", "2m", "--config", config)

	r.loseDisks(r.Ledgers[:2]...)
	r.holdCombines.Store(false)
	r.await("the job's end", func() bool { return r.status(job).State.Ended() })
	r.checkEndedWith(job, seen, client.Finished)
}
