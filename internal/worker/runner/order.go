package runner

import (
	"slices"

	"capline/internal/worker/loop"
)

// The urgencies of tasks, from least to most. A job waits on its combines, and on whatever it deals last.
const (
	usual = iota
	prompt
	first
	combine
)

// Urgency orders the queue.
func (t *Task) Urgency() int {
	switch {
	case t.Task.IsCombine():
		return combine
	case t.First:
		return first
	case t.Prompt:
		return prompt
	}
	return usual
}

// enqueue lets a task pass the less urgent ones, unless they have waited long. Otherwise one job's stream of combines
// could hold up another's groups until their shard gave them to others too.
// A task that goes first passes even those, since its shard allows that only for little work.
func enqueue(queue []*Task, t *Task, now loop.Moment) []*Task {
	i := len(queue)
	for i > 0 && queue[i-1].Urgency() < t.Urgency() && (t.First || now-queue[i-1].readyAt < LongestQueue) {
		i--
	}
	t.readyAt = now
	return slices.Insert(queue, i, t)
}

// PutFirst has a task go before those of other jobs from now on.
func (m *Runner) PutFirst(t *Task) {
	if t.First {
		return
	}
	t.First = true
	if slices.Contains(m.queue, t) {
		m.queue = enqueue(without(m.queue, t), t, m.loop.Now())
	}
}

// cutIn starts a combine in place of the newest step, which is halted meanwhile. A combine is short and its job waits on it,
// while a slow machine's next free core may be minutes away. It returns nil unless every core is taken and one can be had.
func (m *Runner) cutIn() *run {
	now := m.loop.Now()
	if m.busy != m.config.Cores || m.repaidAt-now >= LongestQueue {
		return nil
	}
	at := slices.IndexFunc(m.queue, func(t *Task) bool { return t.Task.IsCombine() })
	if at < 0 || !slices.ContainsFunc(m.runs, (*run).canYield) {
		return nil
	}
	r := m.start(at)
	if r != nil {
		r.hasCutIn = true
		m.reviewBrakes(now)
	}
	return r
}

// canYield reports whether a run has a core that a combine may take. Until it has begun it cannot be halted.
func (r *run) canYield() bool {
	return r.begun && !r.task.Task.IsCombine() && (r.hasCore || len(r.active) > 0)
}

// noteCutIn follows the end of a combine that has cut in. Each is repaid by as long again for other work, so no stream of them can take over half of a core for long.
func (m *Runner) noteCutIn(r *run, now loop.Moment) {
	m.repaidAt = max(m.repaidAt, now-r.worked) + 2*r.worked
}
