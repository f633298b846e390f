package agent_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/long"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// These tests weigh the whole process, so they do not run in parallel.

func TestGroupsThatInflateStayWithinTheMemoryAndLeaveNothingBehind(t *testing.T) {
	long.Test(t)
	const groups, memory, slack = 16, 40 << 20, 12 << 20
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.UploadDocuments(groups, nil, func(group uint32) []byte {
		return make([]byte, 12<<20+rand.New(rand.NewPCG(1, uint64(group))).IntN(12<<20))
	})
	job.Held = groups
	c.Ledger.Open(job)
	liveHeap() // Pools take two collections.
	before := liveHeap()
	var weighing sync.Mutex
	var peak, collections atomic.Int64
	c.AddMachine(1, agent.Config{Cores: 8, Memory: memory, Collect: func() { collections.Add(1) }, Hooks: agent.Hooks{
		Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			// One core may end its task while another weighs the heap, which then has that task's memory and the next one's.
			weighing.Lock()
			defer weighing.Unlock()
			peak.Store(max(peak.Load(), min(liveHeap(), liveHeap(), liveHeap())-before))
			result, failure := run()
			return result, failure, true
		},
	}})
	c.Await("all are done", func() bool { return job.Reported(exchange.NoFailure) == groups })
	if idle := liveHeap() - before; peak.Load() > memory+slack || idle > slack || collections.Load() == 0 {
		t.Errorf("it held %d MiB at most and %d when idle, and gave memory back %d times", peak.Load()>>20, idle>>20, collections.Load())
	}
}

func TestModulesOfPastJobsKeepOnlyAShareOfTheMemory(t *testing.T) {
	const memory, moduleBytes = 384 << 20, 24 << 20
	c := edgetest.Start(t)
	c.AddPlacer()
	loader := &function.Loader{Memory: memory}
	c.AddMachine(1, agent.Config{Memory: memory, Loader: loader})
	for n := range 7 {
		module := append(functiontest.Tiny{Text: `{"abi": 1}`}.Assemble(), "\x00\x80\x80\x80\x0c\x01"...) // A custom section of moduleBytes.
		job := c.Upload(1, 10, append(append(module, 'a'+byte(n)), make([]byte, moduleBytes-2)...))
		c.Ledger.Open(job)
		c.Await("the job is done", func() bool { return job.Reported(exchange.NoFailure) == 1 })
		if held := loader.Bytes(); held < moduleBytes || held > memory/4+moduleBytes+1<<20 {
			t.Fatalf("after %d jobs its modules take %d MiB", n+1, held>>20)
		}
	}
}
