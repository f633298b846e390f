package policy_test

import (
	"strings"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/job"
)

// tightJob has twelve owners who are just enough at half the cap. Their machines tell the truth, of tasks that have not begun too.
func tightJob(t *testing.T) (*fleet, *kernel.Job) {
	f := newFleet(t, 1)
	f.step = 100 * ms
	for _, m := range f.enroll(12, 1) {
		m.tells = func(t task) exchange.Progress {
			return exchange.Progress{WorkedMillis: exchange.Millis(t.work - (t.ends - f.now))}
		}
		m.amend = func(a *policy.Ask) {
			for _, t := range m.queue {
				a.Request.Progress = append(a.Request.Progress, exchange.Progress{Name: exchange.Name{Job: t.job, Task: t.id}})
			}
		}
	}
	asked := withLimit(terms(60, 26), 10)
	asked.Combine = false
	return f, f.submit(asked)
}

func (f *fleet) waitsFor(j *kernel.Job, d time.Duration, reason string) {
	f.t.Helper()
	f.runFor(d)
	if s := f.status(j); s.State != job.Running || s.Limit != 13 || !strings.Contains(s.Reason, reason) {
		f.t.Fatalf("the job is %s at a limit of %d, after %d reads: %s", s.State, s.Limit, s.Reads, s.Reason)
	}
}

func (f *fleet) endsClean(j *kernel.Job, within time.Duration) {
	f.t.Helper()
	if s := f.finish(j, within); s.Reads != 120 || s.Limit != 13 {
		f.t.Errorf("it took %d reads for 120, at a limit of %d", s.Reads, s.Limit)
	}
}

// To the shard a slow download and a queue behind another shard's long task are the same.
func TestATaskThatHasNotBegunIsNotLost(t *testing.T) {
	t.Parallel()
	f, j := tightJob(t)
	f.inputDelay, f.coy = 5*time.Minute, true
	f.waitsFor(j, 4*time.Minute, "still downloading, or have queued")
	f.endsClean(j, 2*time.Hour)
}

func TestAMachineThatNeverBeginsKeepsItsTaskForAnHourAtMost(t *testing.T) {
	t.Parallel()
	f, j := tightJob(t)
	f.inputDelay, f.coy = 1000*time.Hour, true
	f.runFor(59 * time.Minute)
	before := j.Counts().Grants
	if p, _ := f.p.Progress(f.k.View().Jobs()[0]); p.Unbegun != int(before) {
		t.Errorf("of %d attempts, %d are awaited", before, p.Unbegun)
	}
	f.runFor(5 * time.Minute)
	if p, _ := f.p.Progress(f.k.View().Jobs()[0]); p.Awaited > int(j.Counts().Grants-before) {
		t.Errorf("%d attempts are still awaited", p.Awaited)
	}
}

// keepResults takes all results out of the letters, as a depot does, until the function that it returns is called.
func (f *fleet) keepResults(bytesPerSecond uint32) (release func()) {
	for _, m := range f.machines {
		m.amend = func(a *policy.Ask) {
			for _, r := range a.Request.Reports {
				a.Unfinished = append(a.Unfinished, exchange.Unfinished{Name: exchange.Name{Job: r.Job, Task: r.Task}, Offset: bytesPerSecond * uint32(f.now.Seconds())})
			}
			m.reports, a.Request.Reports = append(m.reports, a.Request.Reports...), nil
		}
	}
	return func() {
		for _, m := range f.machines {
			m.amend = nil
		}
	}
}

func TestResultsThatTheLedgerKeepsWaitingAreNeverLost(t *testing.T) {
	t.Parallel()
	for wait, reason := range map[job.ResultsWait]string{job.WaitForStore: "blob store", job.WaitForDisk: "disk"} {
		f, j := tightJob(t)
		f.takes(10*time.Second, 10*time.Second)
		release := f.keepResults(0)
		f.p.NoteResults(j.Order().ID, wait)
		f.runFor(30 * time.Second)
		left := j.FreshLeft()
		if f.waitsFor(j, 90*time.Minute, reason); j.FreshLeft() != left || left == 0 {
			t.Errorf("its cards went from %d to %d", left, j.FreshLeft())
		}
		release()
		f.p.NoteResults(j.Order().ID, job.ResultsMove)
		f.endsClean(j, 3*time.Minute)
	}
}

func TestAnUploadThatMovesIsNotLost(t *testing.T) {
	t.Parallel()
	f, j := tightJob(t)
	release := f.keepResults(2 * exchange.LeastRate)
	f.waitsFor(j, 90*time.Minute, "still sending")
	release()
	f.endsClean(j, time.Minute)
}

func TestAMachineThatHasLeftNoLongerCountsAsItsOwnersMemory(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(6, 1)
	var left feed.Update
	for i, m := range f.enroll(6, 2) {
		if i%2 == 0 {
			m.memoryMiB = 512
		} else {
			left.Machines = append(left.Machines, feed.Machine{ID: m.id, Barred: true})
		}
	}
	f.finish(f.submit(terms(100, 100)), time.Minute)
	for _, gone := range left.Machines {
		f.drop(f.machines[gone.ID-1], 1000*time.Hour)
	}
	f.change(left)
	asked := withMemory(terms(100, 50), 1024)
	asked.Combine = false
	f.finish(f.submit(asked), time.Minute)
}

func TestAQueueOfHoursRaisesNoLimit(t *testing.T) {
	t.Parallel()
	for _, cores := range []int{1, 16} {
		f, j := tightJob(t)
		f.vary(f.machines, [2]int{cores, cores}, [2]float64{1, 1})
		f.inputDelay, f.coy = 3*time.Hour, true
		f.watchLimit(j, 13)
		f.runFor(time.Second - f.now)
		f.step = time.Second
		f.runFor(3 * time.Hour)
		f.inputDelay = 0
		f.ends(j, 4*time.Hour)
	}
}

// jobBesideFalseWaits has so many machines fill their hands and say for ever that those tasks wait. The owners are just enough at half the cap.
func jobBesideFalseWaits(t *testing.T, liars, owners int, asked job.Terms) (*fleet, *kernel.Job) {
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.tellTheTruth(f.enroll(owners, 1))
	for _, m := range f.machines[:liars] {
		m.cores, m.speed, m.tells = 16, 1e-7, func(task) exchange.Progress { return exchange.Progress{} }
	}
	j := f.submit(withLimit(asked, 10))
	f.watchLimit(j, asked.Plan(owners).Limit)
	return f, j
}

func TestOneMachineThatFalselySaysItWaitsHoldsUpNoJobThatCanDoWithoutIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		owners      int
		groups, cap uint32
		combine     bool
	}{{6, 20, 18, false}, {6, 60, 54, false}, {8, 60, 38, false}, {8, 20, 20, true}, {10, 20, 20, true}} {
		asked := terms(c.groups, c.cap)
		asked.Combine = c.combine
		f, j := jobBesideFalseWaits(t, 1, c.owners, asked)
		f.finish(j, 10*time.Minute)
	}
}

func TestAJobThatCannotDoWithoutTasksThatNeverBeginIsHeldAndCanBeResumed(t *testing.T) {
	t.Parallel()
	asked := terms(60, 38)
	asked.Combine = false
	f, j := jobBesideFalseWaits(t, 3, 8, asked)
	f.held(j, job.HoldOwners, 70*time.Minute)
	f.eachStep = nil
	f.resume(j, false)
	f.ends(j, 70*time.Minute)
}
