package policy_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/job"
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

func smallJobs() map[string]job.Terms {
	large := terms(2000, 40)
	large.Function.Module[0], large.Function.MemoryMiB = 1, 1024
	return map[string]job.Terms{"plain": terms(2000, 40), "a cap of one": terms(300, 1), "much memory": large}
}

// A pass over the owners allocates for each. It weighs the heap, so it runs alone.
func TestASmallJobIsWeighedWithoutAPassOverTheOwners(t *testing.T) {
	const owners, jobs = 20_000, 20
	f := newFleet(t, 1)
	f.enroll(owners, 1)
	f.finish(f.submit(terms(2000, 4)), time.Hour) // Machines show their memory.
	away(f, f.machines, true)
	allocated := func(terms ...job.Terms) int64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, terms := range terms {
			f.submit(terms)
		}
		f.runFor(time.Second)
		runtime.ReadMemStats(&after)
		return int64(after.TotalAlloc - before.TotalAlloc)
	}
	plain := allocated(slices.Repeat([]job.Terms{smallJobs()["plain"]}, jobs)...)
	for name, terms := range smallJobs() {
		if more := (allocated(slices.Repeat([]job.Terms{terms}, jobs)...) - plain) / jobs; more > 4*owners {
			t.Errorf("a job with %s allocates %d bytes more than a plain one", name, more)
		}
	}
	for _, j := range f.k.Jobs() {
		if j.Limit() != max(1, j.Order().Terms.FirstLimit()) {
			t.Fatalf("a job with a cap of %d has the limit %d", j.Order().Terms.Cap, j.Limit())
		}
	}
}

func TestAJobThatMostOwnersNeverReadTakesFewToItsLimitAndHasSlowRounds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(time.Millisecond, time.Millisecond)
	f.enroll(9000, 1)
	j := f.submit(terms(500, 10))
	f.runUntil(time.Minute, func() bool { return j.Counts().Grants > 0 })
	if got := f.p.Turnaround(); got < 500*time.Millisecond {
		t.Errorf("its turnaround is %v", got)
	}
	f.finish(j, time.Minute)
	full := 0
	for read := range j.Exposures() {
		if read.Groups == j.Limit() {
			full++
		}
	}
	if full > 50 { // Combines as large as the limit would take 200 there, and merges would overrun far more often.
		t.Errorf("%d owners read as much as the limit", full)
	}
}

func TestCombinesSuitTheFewOwnersWhoHaveAJobsData(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	fetched(f.enroll(9000, 1)[:150]...)
	f.finish(f.submit(terms(2000, 2)), time.Hour) // Machines show what they have.
	j := f.submit(withData(terms(500, 40)))
	f.finish(j, time.Minute)
	if counts := j.Counts(); counts.Combines > counts.CombinesAccepted*11/10 {
		t.Errorf("of %d combines, only %d were not cut up", counts.Combines, counts.CombinesAccepted)
	}
}

// BenchmarkSmallJobsThatWait times a shard's second, while jobs wait among half a million reachable owners of whom none asks.
func BenchmarkSmallJobsThatWait(b *testing.B) {
	const owners, jobs, seconds = 500_000, 10, 10
	for name, terms := range smallJobs() {
		b.Run(name, func(b *testing.B) {
			var took time.Duration
			for b.Loop() {
				f := newFleet(b, 1)
				f.owners, f.presence = slices.Repeat([][]*machine{{{awayUntil: time.Hour}}}, owners), slices.Repeat([]roster.Presence{roster.Reachable}, owners)
				f.tell(feed.Update{}, 1)
				f.runFor(time.Second)
				began := time.Now()
				f.submitMany(jobs, terms)
				f.runFor(seconds * time.Second)
				took += time.Since(began)
			}
			b.ReportMetric(float64(took.Microseconds())/float64(b.N*jobs*seconds), "µs/job/s")
		})
	}
}
