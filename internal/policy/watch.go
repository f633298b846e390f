package policy

import (
	"cmp"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A watch finds the attempts that are late or lost. It looks at each machine that holds work once a beat, so idle ones cost nothing.
type watch struct {
	fleet *fleet
	board *switchboard
	// due has each such machine once, in the order in which they are next looked at.
	due []watched
}

type watched struct {
	machine ident.Machine
	at      Moment
}

func (w *watch) keepEyeOn(id ident.Machine, m *machine) {
	if !m.watched {
		m.watched, w.due = true, append(w.due, watched{id, w.fleet.now + beat})
	}
}

func (w *watch) lookAround(runs map[uint32]*run) {
	f := w.fleet
	for ; len(w.due) > 0 && w.due[0].at <= f.now; w.due = w.due[1:] {
		id := w.due[0].machine
		m := &f.machines[id]
		m.watched = false
		_, barred := f.kernel.Seq(id)
		dead := barred || f.kernel.Barred(m.enrollment) || f.now-m.heardAt > LostAfter
		for i := range m.held {
			h := &m.held[i]
			if h.job.over || h.stage == writtenOff {
				continue
			}
			switch w.keepEyeOn(id, m); {
			case h.reported:
			case dead:
				w.giveUpOn(runs[h.job.Number()], h)
			case w.isKeptTooLong(m, h):
				m.score.fault(f.now)
				w.giveUpOn(runs[h.job.Number()], h)
			case w.isLate(m, h):
				w.relieve(runs[h.job.Number()], m, h)
			default:
				h.moveTo(onTime)
			}
		}
	}
}

func (w *watch) giveUpOn(r *run, h *holding) {
	r.writeOff(h)
	r.retries.review(h.task)
}

// isKeptTooLong is the fixed bound on a machine that is still there: twice the function's time limit, or none if it says that it has no work.
// No placer's word moves it.
func (w *watch) isKeptTooLong(m *machine, h *holding) bool {
	age := w.fleet.now - h.dealtAt
	if age <= LostAfter || w.fleet.isSilent(m) {
		return false
	}
	limit := time.Duration(cmp.Or(h.job.terms.Function.WithDefaults().Seconds, spec.MaxSeconds)) * time.Second
	return h.neglected || age > 2*limit+h.queuedFor+h.job.longTask(m.pace)
}

// isAbandoned allows for a machine's saying that it has no work before the task has reached it.
func (w *watch) isAbandoned(m *machine, h *holding) bool {
	return h.neglected && w.fleet.now-h.dealtAt > h.inputDelay+slack || w.fleet.isSilent(m)
}

// isLate judges by the job's times only once most attempts have come back, since the quickest come back first.
func (w *watch) isLate(m *machine, h *holding) bool {
	j := h.job
	allowed := j.long + slack
	if !j.ending() {
		allowed += exchange.StillEvery // its result may be waiting to share a request
	}
	// After a round of copies the cause is likely the task.
	for range int(h.copies) / j.terms.Quorum() {
		allowed = min(allowed*farOff, never/farOff)
	}
	slow := j.timed() && w.fleet.now-h.dealtAt-h.inputDelay-h.queuedFor >= allowed
	return (slow || w.isAbandoned(m, h)) && j.Verdict(h.task).NeedsWork() // last, since it is a miss in the cache
}

// relieve acts on a late attempt only once its job has little else to do. One that is abandoned goes first to its owner's
// other machines, which is free. Otherwise it is copied, which spends budget for good.
func (w *watch) relieve(r *run, m *machine, h *holding) {
	f, abandoned := w.fleet, w.isAbandoned(m, h)
	if h.stage == onTime {
		h.moveTo(overdue)
	}
	sibling := func(other *machine) bool { return other != m && f.isReady(other, r.liveJob) }
	switch {
	case !r.ending() || !abandoned && r.freshFor > slack || f.now < h.relayedUntil:
	case abandoned && h.relayedUntil == 0 && f.anyMachine(m.enrollment, sibling):
		h.relayedUntil = f.now + slack
		w.board.place(&call{job: r.liveJob, task: h.task, owner: m.enrollment, deck: kernel.Again, until: h.relayedUntil})
	case r.copies.afford(h.task):
		w.giveUpOn(r, h)
	}
}
