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
	// warmSum takes what warm reads, which would otherwise not be read.
	warmSum Moment
	// Until crowdedUntil some placer has lately said that input waits, so silence and time prove nothing. That holds for all machines,
	// since the word of the placer that is worst off waits in the same queue as their letters.
	crowdedUntil Moment
}

type watched struct {
	machine ident.Machine
	at      Moment
}

func (w *watch) keepEyeOn(id ident.Machine, m *machine) {
	if !m.inSight {
		m.inSight, w.due = true, append(w.due, watched{id, w.fleet.now + beat})
	}
}

func (w *watch) lookAround(runs map[uint32]*run) {
	const warmAtOnce = 32
	f := w.fleet
	for looked := 0; len(w.due) > 0 && w.due[0].at <= f.now; looked, w.due = looked+1, w.due[1:] {
		if looked%warmAtOnce == 0 {
			w.warm(w.due[:min(len(w.due), warmAtOnce)])
		}
		id := w.due[0].machine
		m := &f.machines[id]
		m.inSight = false
		_, barred := f.kernel.Seq(id)
		dead := barred || f.kernel.Barred(m.enrollment) || f.now-m.heardAt > LostAfter
		for i := range m.held {
			h := &m.held[i]
			if h.job.over || h.stage == writtenOff {
				continue
			}
			w.keepEyeOn(id, m)
			switch late := w.lateness(m, h); {
			case h.reported:
			case dead:
				w.giveUpOn(runs[h.job.Number()], h)
			case w.isKeptTooLong(m, h):
				m.score.fault(f.now)
				w.giveUpOn(runs[h.job.Number()], h)
			case late > 0 && h.job.Verdict(h.task).NeedsWork():
				w.relieve(runs[h.job.Number()], m, h, late >= farOff && !w.isExcused(h))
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

// isExcused reports whether an overload could explain an attempt's lateness. A machine's word that it has no work stands
// unless its own input waited, since the deal may then be behind that word by far more than the placer knows.
func (w *watch) isExcused(h *holding) bool {
	return w.fleet.now < w.crowdedUntil && (!h.neglected || h.inputDelay > slack)
}

// lateness is how many times over an attempt has had the time that it may take. One that is abandoned is far off at once.
// The job's times count only once most attempts have come back, since the quickest come back first.
func (w *watch) lateness(m *machine, h *holding) int {
	j, age := h.job, w.fleet.now-h.dealtAt-h.inputDelay
	// A machine may say that it has no work before the task has reached it.
	if w.fleet.isSilent(m) || h.neglected && age > beat {
		return farOff
	}
	long, known := j.knownLongTask()
	if !known {
		return 0
	}
	allowed := long + slack
	if !j.ending() {
		allowed += exchange.StillEvery // its result may be waiting to share a message
	} else if !m.prompt {
		_, work := m.load()
		age -= min(exchange.ResultsWait, w.fleet.now-m.reportedAt, max(0, work-j.usualTask(m.pace))) // or for the machine's other tasks
	}
	// After a round of copies the cause is likely the task.
	for range int(h.copies) / j.terms.Quorum() {
		allowed = min(allowed*farOff, never/farOff)
	}
	return int((age - h.queuedFor) / allowed)
}

// relieve acts on a late attempt only once its job has little else to do. If its machine is away it goes first to another of its owner's,
// which is free, and otherwise it is copied, which spends budget for good.
func (w *watch) relieve(r *run, m *machine, h *holding, farOverdue bool) {
	// A slow combine holds nothing up while groups are still running.
	holdsUp := r.freshFor <= slack && (!h.task.IsCombine() || r.unfinishedGroups() <= r.late)
	switch h.moveTo(overdue); {
	case !r.ending() || !farOverdue && !holdsUp || w.fleet.now < h.relayedUntil:
	case farOverdue && w.relay(r, m, h):
	case w.payForCopy(r, m, h, farOverdue):
		r.tasks.state(h.task).copies++
		w.giveUpOn(r, h)
	}
}

// relay offers the attempt of a machine that is away to its owner's others, once, and reports whether any is ready for it.
// An owner with many machines could pass it on and on, so they have one task's time between them, from the first that takes it over.
func (w *watch) relay(r *run, m *machine, h *holding) bool {
	f := w.fleet
	sibling := func(other *machine) bool { return other != m && f.isReady(other, r.liveJob) }
	hadItsTime := h.firstRelayAt != 0 && f.now-h.firstRelayAt > r.long+slack
	if !h.neglected && !f.isSilent(m) || h.relayedUntil != 0 || hadItsTime || !f.anyMachine(m.enrollment, sibling) {
		return false
	}
	h.relayedUntil = f.now + slack
	w.board.place(&call{job: r.liveJob, task: h.task, owner: m.enrollment, deck: kernel.Again, until: h.relayedUntil})
	return true
}

// payForCopy takes a copy out of the budget for its kind of evidence, if that has one.
func (w *watch) payForCopy(r *run, m *machine, h *holding, farOverdue bool) bool {
	switch {
	case r.budget.spare <= 0 || !r.retries.canSpareReader(h.task):
		return false
	case !farOverdue:
		return r.budget.copyAgainst(&r.budget.overdueCopies, h.task)
	case m.gone || h.neglected: // these are no guess from a delay
		return r.budget.spend(h.task)
	case r.budget.copyAgainst(&r.budget.farCopies, h.task):
		r.tasks.state(h.task).farCopies++
		return true
	}
	return false
}

// warm reads some machines and what they hold in tight loops, in which the misses in the processor's cache overlap.
func (w *watch) warm(some []watched) {
	for _, next := range some {
		seq, _ := w.fleet.kernel.Seq(next.machine)
		m := &w.fleet.machines[next.machine]
		w.warmSum += Moment(seq) + m.heardAt + Moment(len(m.held))
	}
	for _, next := range some {
		held := w.fleet.machines[next.machine].held
		for i := range held {
			w.warmSum += held[i].dealtAt
		}
	}
}
