package placer_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// BenchmarkWakingAFleet times a job from its opening until a placer with 7,000 parked machines has handed out 7,000 keys.
func BenchmarkWakingAFleet(b *testing.B) {
	const machines = 7000
	c := edgetest.Start(b)
	p := c.AddPlacer()
	var granted sync.WaitGroup
	for m := range ident.Machine(machines) {
		c.AddMachine(m+1, agent.Config{Fresh: true, Hooks: agent.Hooks{
			Granted: func(time.Time, ident.Job, []exchange.Grant) { granted.Done() },
		}})
		if m%500 == 0 {
			c.Await("the machines so far are parked", func() bool { return p.Metric("machines_waiting") > float64(m) })
		}
	}
	for b.Loop() {
		b.StopTimer()
		job := c.Upload(machines, 100, nil)
		job.Held = 1
		c.Await("all are parked", func() bool { return p.Metric("machines_waiting") == machines })
		runtime.GC()
		granted.Add(machines)
		b.StartTimer()
		c.Ledger.Open(job)
		granted.Wait()
	}
}
