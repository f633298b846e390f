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
	m.reviewBrakes(m.loop.Now())
	if hook, busy := m.config.Busy, min(m.busy, m.config.Cores); hook != nil && busy != m.shownBusy {
		m.shownBusy = busy
		hook(busy)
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

// nextStep takes combines, then the tasks that go first, and then the rest. Of each kind it ends those that have started,
// oldest first, before it starts another.
func (m *Runner) nextStep() step {
	if m.Halted() || m.loop.Ctx.Err() != nil {
		return nil
	}
	if m.busy >= m.config.Cores {
		if r := m.cutIn(); r != nil {
			return r
		}
		return m.nextSeated()
	}
	for _, least := range [...]int{combine, first, usual} {
		if s := m.nextOf(least); s != nil {
			return s
		}
	}
	return nil
}

// nextOf returns a step of a task that is at least so urgent. None may pass the first in the queue, or a large task would wait for ever.
func (m *Runner) nextOf(least int) step {
	for _, r := range m.runs {
		if r.task.Urgency() < least {
			continue
		}
		if p := r.nextPiece(); p != nil {
			return p
		}
	}
	if len(m.queue) > 0 && m.queue[0].Urgency() >= least && !m.awaitsDevice(m.queue[0]) {
		if r := m.start(0); r != nil {
			return r
		}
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
	t.inPieces = function.InPieces(t.Function)
	if m.config.Each != nil {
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

// Room is how many more tasks, like the last, it takes to give each of so many cores work, and to fill their batches. Below zero, it counts those that wait.
func (m *Runner) Room(cores int) int {
	spare := cores - m.busy + m.spareAtStations()
	for _, r := range m.runs {
		if r.docs == nil {
			spare -= m.width(r.task.inPieces) - 1
		}
		spare -= len(r.waiting)
	}
	for _, t := range m.queue {
		spare -= m.width(t.inPieces)
	}
	return int(math.Ceil(float64(spare) / float64(m.width(m.lastInPieces))))
}
