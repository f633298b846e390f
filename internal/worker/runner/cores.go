package runner

import (
	"cmp"
	"math"

	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

// A step is what one core does without a break: a run, or one piece of a run that is spread.
type step interface {
	// perform does the work, outside the lock. conclude follows under it, and gives the core up or hands it on.
	perform()
	conclude(now loop.Moment)
}

// StartTasks gives each free core a step, as far as memory allows.
func (m *Runner) StartTasks() {
	for s := m.nextStep(); s != nil; s = m.nextStep() {
		m.loop.Go(func() { m.work(s) })
	}
	if hook := m.config.Busy; hook != nil && m.busy != m.shownBusy {
		m.shownBusy = m.busy
		hook(m.busy)
	}
}

// work is one core. It goes on to the next step itself, and ends when none can start.
func (m *Runner) work(s step) {
	for s != nil {
		s.perform()
		m.loop.Change(func() {
			s.conclude(m.loop.Now())
			s = m.nextStep()
		})
	}
}

// nextStep ends the tasks that have started, oldest first, before it starts another. Only a combine passes them,
// since it is short and its job waits on it.
func (m *Runner) nextStep() step {
	if m.busy >= m.config.Cores || m.Halted() || m.loop.Ctx.Err() != nil {
		return nil
	}
	if len(m.queue) > 0 && m.queue[0].Task.IsCombine() {
		if r := m.nextRun(); r != nil {
			return r
		}
	}
	for _, r := range m.runs {
		if p := r.nextPiece(); p != nil {
			return p
		}
	}
	if r := m.nextRun(); r != nil {
		return r
	}
	return nil
}

func (m *Runner) freeCore(now loop.Moment) { m.busy, m.totals.WorkedAt = m.busy-1, now }

// usualDocs is what a machine expects of a group until it has opened one.
const usualDocs = 5

// Admit follows a task's grant. Close must follow its end.
func (m *Runner) Admit(t *Task) {
	m.findSaved(t)
	if t.Task.IsCombine() {
		return
	}
	if t.inPieces = function.InPieces(t.Function); m.config.Each != nil {
		t.inPieces = m.config.Each(t.Job)
	}
	m.lastInPieces = t.inPieces
}

// width is how many cores a task that has not been opened is expected to use.
func (m *Runner) width(inPieces bool) int {
	if !inPieces {
		return 1
	}
	return cmp.Or(m.lastDocs, usualDocs)
}

// Room is how many more tasks, like the last, it takes to give each of so many cores work. Below zero, it counts those that wait.
func (m *Runner) Room(cores int) int {
	spare := cores - m.busy
	for _, r := range m.runs {
		if r.docs == nil {
			spare -= m.width(r.task.inPieces) - 1
		}
		spare -= len(r.waiting)
		for _, p := range r.active {
			spare += p.cores - 1 // It has those only for want of other work.
		}
	}
	for _, t := range m.queue {
		spare -= m.width(t.inPieces)
	}
	return int(math.Ceil(float64(spare) / float64(m.width(m.lastInPieces))))
}
