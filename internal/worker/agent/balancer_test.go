package agent_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/worker/agent"
)

func TestAMachineLeavesASlowPlacerBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	job, good := c.Upload(20, 100, nil), c.AddPlacer()
	c.Blobs = stuckStore{Store: c.Blobs}
	slow := c.AddPlacer()
	awaitFit(c, 1, good, slow)
	var dials atomic.Int32
	inTurn := func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", []string{good.Address, slow.Address}[dials.Add(1)%2])
	}
	c.AddMachine(1, agent.Config{Placers: []string{"127.0.0.1:1"}, Dial: inTurn})
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
	if sent, missing := slow.Metric("grants_total"), slow.Metric("inputs_missing_total"); sent == 0 || sent > float64(job.Held) || missing > 0 {
		t.Errorf("the slow placer passed on %v grants, and the machine waited until it gave up on %v", sent, missing)
	}
}
