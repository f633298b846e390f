package agent_test

import (
	"net"
	"os"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/worker/agent"
)

// A lingering connection is one whose alarm goes off as its agent is stopped, and which is then slow to close.
type lingering struct {
	net.Conn
	closed    atomic.Bool
	lateReads *atomic.Int64
}

func (c *lingering) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func (c *lingering) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.closed.Load() && c.lateReads.Add(1) < 100 {
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

func TestAStoppedAgentDoesNotSpinOnItsAlarm(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	c.Await("the placer serves", func() bool { return p.Metric("fit") == 1 })
	var online atomic.Bool
	var lateReads atomic.Int64
	m := c.AddMachine(1, agent.Config{Hooks: agent.Hooks{
		Online:   func() { online.Store(true) },
		WrapConn: func(conn net.Conn) net.Conn { return &lingering{Conn: conn, lateReads: &lateReads} },
	}})
	c.Await("the machine is online", online.Load)
	if m.Stop(); lateReads.Load() > 1 {
		t.Errorf("it read %d times after it was stopped", lateReads.Load())
	}
}
