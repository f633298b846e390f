package placer_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

func TestAnOverloadCostsOnlyTime(t *testing.T) {
	const machines, groups = 400, 1600
	c := edgetest.Start(t)
	p := c.AddPlacer()
	var dials, requests, keys atomic.Int64
	for m := range ident.Machine(machines) {
		c.AddMachine(m+1, agent.Config{Fresh: true, Cores: 2, Hooks: agent.Hooks{
			WrapConn: func(conn net.Conn) net.Conn { dials.Add(1); return conn },
			Sent:     func(string, wire.Request) { requests.Add(1) },
			Granted:  func(_ time.Time, _ ident.Job, grants []exchange.Grant) { keys.Add(int64(len(grants))) },
		}})
	}
	c.Await("all are waiting", func() bool { return p.Metric("machines_waiting") == machines })
	dials.Store(0)
	requests.Store(0)
	before := p.Metric("requests_resent_total")
	job := c.Upload(groups, 100, nil)
	c.Ledger.Slow(5 * time.Millisecond) // so that asking once takes the fleet two seconds
	c.Ledger.Open(job)
	c.Await("the placer knows", func() bool { return p.Metric("crowded") == 1 })
	job.AwaitResults(builtIn)
	if resent := p.Metric("requests_resent_total") - before; dials.Load() > 0 || keys.Load() != groups || resent > 0 || requests.Load() > groups {
		t.Errorf("%d tasks took %d requests, %d keys and %d dials, and the placer sent %v again", groups, requests.Load(), keys.Load(), dials.Load(), resent)
	}
}

func TestMachinesThatLoseTheirPlacerFindWhatItsBidsWereDealt(t *testing.T) {
	c := edgetest.Start(t)
	doomed := c.AddPlacer()
	startFleet(c, 10)
	c.Await("all are waiting", func() bool { return doomed.Metric("machines_waiting") == 10 })
	c.Ledger.SetFate(func(ident.Machine, *exchange.Request) edgetest.Fate { return edgetest.LoseAnswer })
	job := c.Upload(10, 100, nil)
	c.Ledger.Open(job)
	c.Await("every card is dealt, unknown to the machines", func() bool { return job.Dealt() == 10 })
	doomed.Stop()
	c.Ledger.SetFate(nil)
	c.Revive(doomed)
	job.AwaitResults(builtIn)
}

func TestOnlyAMachineThatHoldsNothingMarksItsLetterAsAGreeting(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	var greetings atomic.Int64
	var reporting atomic.Bool
	c.AddMachine(1, agent.Config{Hooks: agent.Hooks{
		Reporting: func(ident.Job, []exchange.Report) { reporting.Store(true) },
		Sent: func(_ string, request wire.Request) {
			for _, letter := range request.Letters {
				if reporting.Swap(false) && letter.Greeting {
					t.Error("results go as a greeting")
				} else if letter.Greeting {
					greetings.Add(1)
				}
			}
		},
	}})
	c.Await("it has greeted the shard", func() bool { return greetings.Load() > 0 && p.Metric("machines_waiting") == 1 })
	before := greetings.Load()
	p.Stop()
	c.Revive(p)
	c.Await("it greets again", func() bool { return greetings.Load() > before })
	job := c.Upload(20, 100, nil)
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
}
