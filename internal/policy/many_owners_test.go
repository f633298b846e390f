package policy_test

import (
	"runtime"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It weighs the heap, so it runs alone.
func TestSmallJobsAmongHalfAMillionOwnersTakeNoMoreThanIsCounted(t *testing.T) {
	f := newFleet(t, 1)
	const absent = 550_000
	f.owners, f.presence = make([][]*machine, absent), make([]roster.Presence, absent)
	f.enroll(300, 1)
	f.finish(f.submit(terms(2000, 200)), time.Hour) // The shard has tables by owner too, which grow once.
	before := liveHeap()
	var jobs []*kernel.Job
	for range 8 {
		jobs = append(jobs, f.submit(terms(2000, 200)))
	}
	for _, j := range jobs {
		if !f.runUntil(time.Minute, func() bool { return j.Counts().Grants > 300 }) {
			t.Fatalf("a job stands at %+v", j.Counts())
		}
	}
	taken, counted := liveHeap()-before, int64(0)
	for _, j := range jobs {
		counted += j.Order().Reservation() + j.Overgrowth()
	}
	if t.Logf("the jobs take %d bytes, and count for %d", taken, counted); taken > counted || counted > int64(len(jobs))<<21 {
		t.Fail()
	}
	runtime.KeepAlive(f)
}
