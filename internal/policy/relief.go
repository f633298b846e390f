package policy

import (
	"math"

	"capline/internal/kernel"
	"capline/internal/proto/job"
)

// An attempt is copied if it has copyGain times as long left as its copy would take, since both are rough.
const copyGain = 2

// relieve is for a job that is near its end. It has an attempt done by another machine if that would end the job sooner.
// If its machine is away it goes first to another of its owner's, which is free, and otherwise it is copied, which spends budget for good.
func (w *watch) relieve(r *run, m *machine, h *holding) {
	late, away := w.lateness(m, h), w.isAway(m, h)
	if away || late > 0 {
		w.reserve(r, m, h)
	} else {
		h.moveTo(onTime)
	}
	if h.copied && !h.task.IsCombine() && r.paceOf(m) < 2*r.quickPace {
		r.copies.next.running++
	}
	if task := r.tasks.state(h.task); !task.doubled && r.admitted && r.copies.isWorthDoubling(h.task) && r.retries.canSpareReader(h.task) && r.copies.pay(slow, h.task) {
		task.doubled = true
		r.retries.review(h.task)
	}
	e := w.fleet.estimate(r, m, h)
	r.copies.next.soonest = max(r.copies.next.soonest, min(e.left, scale(min(e.size, r.long), r.quickPace)+slack))
	kind := w.evidence(r, m, h, late, e)
	switch away = away && kind != delayed; {
	case !r.admitted: // no copy could be dealt, and its machine may well come back to it with the key
	case r.resultsWait != job.ResultsMove: // so would a copy's
	case w.fleet.now < h.relayedUntil:
	case !away && h.task.IsCombine() && r.unfinishedGroups() > len(r.retries.parked) && !r.copies.isLast(h.task): // it holds nothing up yet
	case away && (w.callBack(r, m, h) || h.calledUntil == 0 && w.relay(r, m, h)):
	case r.copies.shareLeft(kind) > 0 && w.isWorthCopy(r, m, h, kind, e) && r.retries.canSpareReader(h.task) && r.copies.pay(kind, h.task):
		w.copy(r, m, h, kind)
	case !away && w.aloneHoldsUp(r, m, h) && r.retries.canSpareReader(h.task) && r.budget.spendLast(h.task, m.enrollment):
		w.copy(r, m, h, slow)
	case away: // a call back can make a stuck sibling seem ready, so after one a copy comes first
		w.relay(r, m, h)
	}
}

func (w *watch) evidence(r *run, m *machine, h *holding, late int, e estimate) evidence {
	f, task, away := w.fleet, r.tasks.state(h.task), w.isAway(m, h)
	for i := uint8(0); i < task.copies && !task.firstVote.isBelieved(f); i++ {
		late /= farOff // until somebody has done the task, each slow machine makes it the likelier cause
	}
	// A large job gains only seconds from copies of usual tasks on usual machines, so those have the share for guesses.
	last, unusual := r.copies.isLast(h.task), r.isUnusual(m, e)
	told := h.arrived && (last || away || unusual || r.terms.Groups <= smallJob || r.isOftenLeft())
	// Input that waits, with no word from its placer, makes attempts overdue. It makes no machine silent, and none seem slow beforehand.
	// A large job's last combines are thousands of reads between them, so a guess at those has only the share for guesses.
	known := told || last && (away || !e.overdue && (!h.task.IsCombine() || r.terms.Groups <= smallJob))
	switch {
	case w.isExcused(m, h), !away && h.isUploading(f.now):
		return delayed
	case away && (m.gone || h.neglected):
		return disowned
	case known && r.copies.shareLeft(slow) > 0 && (away || late < farOff):
		return slow
	case away:
		return abandoned
	// One that is far later waits for the estimate only if another has sized its task, and its turn can come.
	case told && task.firstVote.isBelieved(f) && r.copies.coversTheWorst(slow):
		return slow
	case late >= farOff, late > 0 && task.copies == 0 && w.lateness(m, &m.held[0]) >= farOff: // or what it waits behind is
		return abandoned
	}
	return delayed
}

// isUnusual reports whether an attempt's machine is far slower than a quick one, or its task far longer than most.
func (r *run) isUnusual(m *machine, e estimate) bool {
	return r.paceOf(m) >= farOff*r.quickPace || 2*e.size > 3*r.long
}

// gainsOnlySeconds reports whether an attempt would not hold its job up for long. A combine's copy takes so many reads that a slow machine alone is no reason.
func (r *run) gainsOnlySeconds(m *machine, h *holding, e estimate) bool {
	return e.left <= farOff*(r.longTask(r.quickPace)+slack) && (h.task.IsCombine() || !r.isUnusual(m, e)) && !r.isOftenLeft()
}

// isWorthCopy reports whether an attempt would end well after its copy, and after all else that the job has to do.
func (w *watch) isWorthCopy(r *run, m *machine, h *holding, kind evidence, e estimate) bool {
	f, takes := w.fleet, scale(e.size, r.quickPace)
	if !h.task.IsCombine() && !r.isWorthHaste(h.task) { // its copy would queue as other lots' cards do
		takes += r.lotWait
	}
	long, timed := r.knownLongTask()
	inputWait := min(h.inputDelay, max(f.said, f.saidBefore))
	switch {
	case w.isAway(m, h):
		// A machine that restarts keeps its work. So it has as long as it has worked, up to a quarter of a copy's time, if anyone can tell that.
		wait := min(h.spent, m.heardAt-h.dealtAt)
		if h.saidDueAt > 0 || r.results.Total > 0 {
			wait = min(wait, takes/4)
		}
		if timed { // Both are its own word, which it could give again and again.
			wait = min(wait, scale(long, farOff*f.stranger.pace))
		}
		return h.neglected || h.awayFor >= wait
	case h.isInUsualWait(f.now):
		return false
	case kind == abandoned:
		return true
	case h.isUntold(f.now), r.gainsOnlySeconds(m, h, e) && !r.copies.affordsSeconds(h.task):
		return false
	case !timed || f.now < h.dealtAt+h.inputDelay || e.left <= r.copies.last.soonest && !e.overdue:
		return false
	case r.copies.isLast(h.task): // Any gain will do for the first copy. Each raises that, so that they do not use up a task's readers.
		task, rise := r.tasks.state(h.task), float64(farOff)
		if h.saidDueAt > 0 || task.firstVote.isBelieved(f) {
			rise = 1.15
		}
		return e.left > scale(takes+slack, float32(math.Pow(rise, float64(task.copies))))+inputWait
	}
	return e.left > max(r.lastsFor(f.now), copyGain*takes+slack)+inputWait &&
		r.retries.canSpareReader(h.task) && r.copies.isDue(kind, e.left, r.lots.leastShort(1, true)*5/4)
}

// copy has a task dealt again.
func (w *watch) copy(r *run, m *machine, h *holding, kind evidence) {
	task := r.tasks.state(h.task)
	// This leader cannot know how long the input of an earlier one's deals waited, so to overtake those shows nothing.
	if kind == abandoned && h.dealtAt != 0 {
		task.farCopies++
	}
	if !w.isAway(m, h) {
		task.copies++
	} else if kind != delayed {
		r.departures++
	}
	r.retries.endNeedlessRecalls(h.task)
	w.giveUpOn(r, h)
}

// relay offers the attempt of a machine that is away to its owner's others, once, and reports whether any is ready for it.
// An owner with many machines could pass it on and on, so they have one task's time between them, from the first that takes it over.
func (w *watch) relay(r *run, m *machine, h *holding) bool {
	f := w.fleet
	sibling := func(other *machine) bool { return other != m && f.isReady(other, r.liveJob) }
	hadItsTime := h.firstRelayAt != 0 && f.now-h.firstRelayAt > r.long+slack
	if h.relayedUntil != 0 || hadItsTime || !f.anyMachine(m.enrollment, sibling) {
		return false
	}
	h.relayedUntil = f.now + slack
	w.board.place(&call{job: r.liveJob, task: h.task, owner: m.enrollment, deck: kernel.Again, until: h.relayedUntil})
	return true
}

// callBack calls, once, a machine that may not know of its attempt, and reports whether it may yet answer.
// Nothing else would bring its bid to a shard that has no cards left. Its owner's others had their turn in relay, if they were ready.
func (w *watch) callBack(r *run, m *machine, h *holding) bool {
	if h.calledUntil == 0 && h.mayBeForgotten() && !m.gone {
		h.calledUntil = w.fleet.now + slack
		w.board.place(&call{job: r.liveJob, task: h.task, owner: m.enrollment, deck: kernel.Again, onlyReminds: true, until: h.calledUntil})
	}
	return w.fleet.now < h.calledUntil
}
