package agent

import (
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// Shards deal their jobs in turn. A machine that has no room for all of their modules would compile one at every change
// of job, and do little else. So once it has had to compile a module again, it keeps for a while to the modules that it has.

const (
	// turnsPerCompile is that while, as a multiple of the time that compiling took.
	turnsPerCompile = 4
	// turnsIdle is how long a machine goes without work before it gives up on the modules that it has.
	turnsIdle = time.Second
)

// turns is what a machine knows of the jobs that share its room for modules.
type turns struct {
	// jobs are those whose modules it has lately used, the latest last.
	jobs []moduleJob
	// compiling counts the modules that are being compiled again, and countedTo is how far their time has been added to until.
	compiling        int
	countedTo, until moment
	// kept is set while bids leave out the jobs whose modules are not loaded.
	kept bool
}

type moduleJob struct {
	id       ident.Job
	function spec.Spec
}

// takeTurn follows the start of a task, and reports whether its module must be compiled again.
func (a *Agent) takeTurn(t *task) (again bool) {
	if t.function.IsBuiltIn() {
		return false
	}
	s := &a.turns
	s.jobs = slices.DeleteFunc(s.jobs, func(other moduleJob) bool { return other.id == t.job })
	s.jobs = append(s.jobs[max(0, len(s.jobs)+1-2*exchange.MaxShunned):], moduleJob{t.job, t.function})
	if again = a.config.Loader.Dropped(t.function); again {
		a.noteCompiling(1, a.now())
	}
	return again
}

// changesModules reports that tasks in hand need modules compiled again. A task that was taken to wait behind those
// could lose its own module to them, and so on for ever.
func (a *Agent) changesModules() bool {
	return a.turns.compiling > 0 || a.turns.kept && slices.ContainsFunc(a.queue, func(t *task) bool { return a.config.Loader.Dropped(t.function) })
}

// noteCompiling follows the start of compiling a module again, with 1, and its end, with -1.
func (a *Agent) noteCompiling(change int, now moment) {
	s := &a.turns
	a.countCompiling(now)
	if s.compiling += change; s.kept {
		return
	}
	s.kept = true
	ctx := a.ctx
	a.workers.Go(func() {
		for kept := true; kept && sleep.For(ctx, turnsIdle/4); {
			a.change(func() { kept = a.reviewTurns(a.now()) })
		}
	})
}

// countCompiling is called several times in each turnsIdle, so in a longer gap the machine did not run.
// Nor does a change of module cost the time in which no placer could send one.
func (a *Agent) countCompiling(now moment) {
	s := &a.turns
	if passed := now - s.countedTo; s.compiling > 0 {
		// Time spent compiling does not count towards the while.
		if s.until = max(s.until, s.countedTo) + passed; a.link != nil {
			s.until += turnsPerCompile * min(passed, turnsIdle)
		}
	}
	s.countedTo = now
}

// reviewTurns reports whether the machine still keeps to its modules.
func (a *Agent) reviewTurns(now moment) bool {
	s := &a.turns
	a.countCompiling(now)
	idle := a.busy+a.tally.queued() == 0 && now-a.workedAt > turnsIdle+2*a.pace.roundTrip
	if s.compiling == 0 && (idle || now >= s.until) {
		s.kept, s.until = false, 0
	}
	return s.kept
}

// putOff lists up to so many of the jobs that must wait for their turn.
func (a *Agent) putOff(most int) (jobs []ident.Job) {
	if !a.turns.kept {
		return nil
	}
	for _, job := range slices.Backward(a.turns.jobs) {
		if len(jobs) < most && a.config.Loader.Dropped(job.function) {
			jobs = append(jobs, job.id)
		}
	}
	return jobs
}
