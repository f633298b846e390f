package runner

import (
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/loop"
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
	countedTo, until loop.Moment
	// kept is set while bids leave out the jobs whose modules are not loaded.
	kept bool
}

type moduleJob struct {
	id       ident.Job
	function spec.Spec
	params   []byte
}

// takeTurn follows the start of a task, and reports whether its module must be compiled again.
func (m *Runner) takeTurn(t *Task) (again bool) {
	if t.Function.IsBuiltIn() {
		return false
	}
	s := &m.turns
	s.jobs = slices.DeleteFunc(s.jobs, func(other moduleJob) bool { return other.id == t.Job })
	s.jobs = append(s.jobs[max(0, len(s.jobs)+1-2*exchange.MaxShunned):], moduleJob{t.Job, t.Function, t.Params})
	if again = m.config.Loader.Dropped(t.Function, t.Params); again {
		m.noteCompiling(1, m.loop.Now())
	}
	return again
}

// ChangesModules reports that tasks in hand need modules compiled again. A task that was taken to wait behind those
// could lose its own module to them, and so on for ever.
func (m *Runner) ChangesModules() bool {
	return m.turns.compiling > 0 || m.turns.kept && slices.ContainsFunc(m.queue, func(t *Task) bool { return m.config.Loader.Dropped(t.Function, t.Params) })
}

// noteCompiling follows the start of compiling a module again, with 1, and its end, with -1.
func (m *Runner) noteCompiling(change int, now loop.Moment) {
	s := &m.turns
	m.countCompiling(now)
	s.compiling += change
	if s.kept {
		return
	}
	s.kept = true
	ctx := m.loop.Ctx
	m.loop.Go(func() {
		for kept := true; kept && sleep.For(ctx, turnsIdle/4); {
			m.loop.Change(func() { kept = m.reviewTurns(m.loop.Now()) })
		}
	})
}

// countCompiling is called several times in each turnsIdle, so in a longer gap the machine did not run.
// Nor does a change of module cost the time in which no placer could send one.
func (m *Runner) countCompiling(now loop.Moment) {
	s := &m.turns
	if passed := now - s.countedTo; s.compiling > 0 {
		// Time spent compiling does not count towards the while.
		s.until = max(s.until, s.countedTo) + passed
		if m.machine.Connected() {
			s.until += turnsPerCompile * min(passed, turnsIdle)
		}
	}
	s.countedTo = now
}

// reviewTurns reports whether the machine still keeps to its modules.
func (m *Runner) reviewTurns(now loop.Moment) bool {
	s := &m.turns
	m.countCompiling(now)
	idle := m.machine.IdleFor(now) > turnsIdle
	if s.compiling == 0 && (idle || now >= s.until) {
		s.kept, s.until = false, 0
	}
	return s.kept
}

// PutOff lists up to so many of the jobs that must wait for their turn.
func (m *Runner) PutOff(most int) (jobs []ident.Job) {
	if !m.turns.kept {
		return nil
	}
	for _, job := range slices.Backward(m.turns.jobs) {
		if len(jobs) < most && m.config.Loader.Dropped(job.function, job.params) {
			jobs = append(jobs, job.id)
		}
	}
	return jobs
}
