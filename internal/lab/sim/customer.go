package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
	jobs "capline/internal/proto/job"
)

const (
	lookEvery = 400 * time.Millisecond
	// answerAfter is how long a hold stands before it is answered, and again between answers.
	answerAfter = 2 * time.Second
)

// A job is in the hands of the drills' customer.
type job struct {
	*customer.Job
	// after marks the job that is submitted once the storm, and any restore, is over.
	after bool
	// cancelAfter is zero for a job that is left to finish.
	submitAt, cancelAfter time.Duration
	cancelled             atomic.Bool
	// dealtSinceCopy says that its shard's log is longer than on the copies of the disks.
	dealtSinceCopy atomic.Bool
	// mistreated says that a machine has lied about one of its tasks, failed it or hoarded it.
	mistreated atomic.Bool
	// suppliedAt is when it got the owners that it asked for, with nothing left to change its needs.
	suppliedAt time.Time
	// tolerated has the disputed tasks of the last hold that the customer answered. No other may finish unconfirmed.
	tolerated []ident.Task
	// archived says that it was seen to be so before a restore, and checkpoint is its transcript since then.
	archived   bool
	checkpoint [][]byte

	mu  sync.Mutex
	log history.Log
	// keys counts the tasks whose keys reached machines, repeats included, and groupKeys those that were no combines.
	keys, groupKeys atomic.Int64
	// taken counts how often each machine's agent has read each task's key. It reads none from a connection that it has left.
	taken map[taking]int64
	// missed counts those likewise.
	missed map[taking]int64
	// grants is the checker's count.
	grants int64
}

func (j *job) record(records history.Log) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.log = append(j.log, records...)
}

type taking struct {
	machine uint32
	task    ident.Task
}

func (j *job) take(machine uint32, task ident.Task) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.taken[taking{machine, task}]++
}

func (j *job) miss(machine uint32, task ident.Task) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.missed[taking{machine, task}]++
}

func (j *job) recorded() history.Log {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Clone(j.log)
}

func (w *world) sealJobs() {
	corpus, dice := w.cast.Corpus(), w.plan.dice(streamCustomers)
	for i := range w.cast.Work {
		j := &job{taken: map[taking]int64{}, missed: map[taking]int64{}, submitAt: between(dice, 0, w.plan.storm*time.Duration(i)/3)}
		if w.cast.Jobs[i].Name == afterClass {
			j.after, j.submitAt = true, w.plan.storm
		} else if w.cast.Jobs[i].Name == eveClass {
			j.submitAt = w.plan.storm
		} else if dice.IntN(10) == 0 {
			j.cancelAfter = between(dice, time.Second, w.plan.storm/2)
		}
		j.Job = must.Get(customer.Seal(w.ctx, w.cast, corpus, &w.cast.Work[i], customer.Options{
			Client: w.customer, Dir: w.dir, Record: j.record, RolledBack: w.rolledBack.Load, NoSandbox: true, Readers: w.plan.readers(),
		}))
		w.say("job %s is %v, with %+v", j.Name, j.ID(), j.Terms)
		w.jobs = append(w.jobs, j)
	}
}

func (w *world) job(id ident.Job) *job {
	return w.jobs[slices.IndexFunc(w.jobs, func(j *job) bool { return j.ID() == id })]
}

// follow submits a job, and then reads it and answers its holds until ctx ends, or it has ended and the storm too.
func (w *world) follow(ctx context.Context, j *job) {
	calls := w.firstLife
	if j.after {
		calls = w.ctx
	}
	time.Sleep(j.submitAt)
	w.say("%s is submitted", j.Name)
	w.demandUnlessOver(calls, j.Submit(calls, func() {}), j.Name)
	var told string
	for opened, answered := time.Now(), time.Now(); sleep.For(ctx, lookEvery); {
		w.demandUnlessOver(calls, j.Glance(calls), j.Name)
		w.demandUnlessOver(calls, j.Sample(calls), j.Name)
		view := j.View()
		if state := fmt.Sprintf("%s %s %q", view.State, view.Status.Hold, view.Status.Reason); state != told {
			told = state
			w.say("%s is %s, with %d groups and %d combines accepted", j.Name, state, view.Status.Accepted, view.Status.CombinesAccepted)
		}
		switch {
		case !view.Open() && w.calm.Load():
			return
		case view.Open() && j.cancelAfter > 0 && time.Since(opened) > j.cancelAfter:
			j.cancelled.Store(true)
			_, err := w.customer.Cancel(calls, j.ID())
			w.demandUnlessOver(calls, err, "cancelling "+j.Name)
		case view.State != scenario.Held:
			answered = time.Now()
		case time.Since(answered) >= answerAfter:
			w.answer(calls, j)
			answered = time.Now()
		}
	}
}

// answer does what a hold asks for. Owners come only when, and as many as, its status says are missing.
func (w *world) answer(calls context.Context, j *job) {
	// A glance that times out leaves the view as it was, perhaps from before a merge or a revocation took an owner away.
	// So the word that a job is held to must be asked for after all became quiet.
	quiet := w.quiet.Load()
	if quiet {
		w.demandUnlessOver(calls, j.Refresh(calls), j.Name)
	}
	view := j.View()
	if view.State != scenario.Held {
		return
	}
	status := view.Status
	w.note("holds answered: "+string(status.Hold), j.Name)
	w.checkHold(j, status, quiet)
	w.recruit(calls, status.OwnersMissing)
	j.tolerated = status.Disputed
	if _, err := w.customer.Resume(calls, j.ID(), status.Notice); client.CodeOf(err) != client.Conflict {
		w.demandUnlessOver(calls, err, "resuming "+j.Name)
	}
}

// checkHold makes sure that new owners cannot hide a wrong hold. A job may ask for them only if it is short of them, or
// if bad machines have used up a task's readers. And once all is quiet, as many as it asks for must be enough.
func (w *world) checkHold(j *job, status client.JobStatus, quiet bool) {
	short, asks := status.Hold == jobs.HoldOwners, status.OwnersMissing > 0
	switch {
	case status.Reason == "" || short && !asks:
		w.failf("%s is held without saying for what: %+v", j.Name, status)
	case asks && !short && (status.Hold != jobs.HoldParked || !j.mistreated.Load()):
		w.failf("%s asks for owners without cause: %+v", j.Name, status)
	case !short || j.mistreated.Load() || !quiet:
	case !j.suppliedAt.IsZero():
		w.failf("progress: %s got the owners that it asked for %v ago, and asks again: %s", j.Name, time.Since(j.suppliedAt), status.Reason)
	default:
		w.count("jobs held to their word on owners", 1)
		j.suppliedAt = time.Now()
	}
}
