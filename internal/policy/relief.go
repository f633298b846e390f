package policy

import (
	"capline/internal/kernel"
	"capline/internal/proto/job"
)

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
		r.account.next.running++
	}
	if task := r.tasks.state(h.task); !task.doubled && r.admitted && r.account.isWorthDoubling(h.task) && r.retries.canSpareReader(h.task) && r.account.pay(told, h.task) {
		task.doubled = true
		r.retries.review(h.task)
	}
	e := w.fleet.estimate(r, m, h)
	r.account.next.soonest = max(r.account.next.soonest, min(e.left, scale(min(e.size, r.long), r.quickPace)+slack))
	if e.overdue && !away {
		w.probe(m, h)
	}
	kind := w.evidence(r, m, h, late, e)
	switch away = kind == lost; {
	case !r.admitted: // no copy could be dealt, and its machine may well come back to it with the key
	case r.resultsWait != job.ResultsMove: // so would a copy's
	case w.fleet.now < h.relayedUntil:
	case !away && h.task.IsCombine() && r.unfinishedGroups() > len(r.retries.parked) && int(r.Counts().Unsettled)*r.FanIn(h.task) > r.account.worth(2): // it holds nothing up yet
	case away && (w.callBack(r, m, h) || h.calledUntil == 0 && w.relay(r, m, h)):
	case r.account.balance(kind) > 0 && w.isWorthCopy(r, m, h, kind, e) && r.retries.canSpareReader(h.task) && r.account.pay(kind, h.task):
		w.copy(r, m, h, kind)
	case !away && w.aloneHoldsUp(r, m, h) && r.retries.canSpareReader(h.task) && r.budget.spendLast(h.task, m.enrollment):
		w.copy(r, m, h, told)
	case away: // a call back can make a stuck sibling seem ready, so after one a copy comes first
		w.relay(r, m, h)
	}
}

// probe asks a machine for its word on an overdue attempt, less often the longer that has been out.
func (w *watch) probe(m *machine, h *holding) {
	if f := w.fleet; m.summonable && f.now-m.heardAt > max(slack, (f.now-h.dealtAt)/2) {
		f.summon(m, summonedNow)
	}
}

// evidence goes by what an overload can do. Input that waits makes attempts overdue, but makes no machine silent, and none seem slow beforehand.
func (w *watch) evidence(r *run, m *machine, h *holding, late int, e estimate) evidence {
	f, task, away := w.fleet, r.tasks.state(h.task), w.isAway(m, h)
	for i := uint8(0); i < task.copies && !task.firstVote.isBelieved(f); i++ {
		late /= farOff // until somebody has done the task, each slow machine makes it the likelier cause
	}
	hasWord, isSlow := h.arrived && !h.task.IsCombine() || h.saidDueAt > 0, r.paceFor(m, h.task) > farOff*r.quickPace
	// A machine that answers no probe, or leaves the task out of its answer, says as much as any word.
	ignoresProbe := m.summoned == summonedNow && f.now-m.summonedAt >= slack || m.summonable && m.heardAt > max(h.toldAt, h.dealtAt+h.inputDelay+2*slack)
	switch {
	case w.isExcused(m, h), !away && h.isUploading(f.now):
		return guessed
	case away:
		return lost
	case (ignoresProbe || isSlow && (hasWord || !e.overdue) || hasWord && (late < farOff || task.firstVote.isBelieved(f))) && r.account.balance(told) > 0:
		return told
	case f.now-h.dealtAt <= missedAfter:
	case late >= farOff, late > 0 && task.copies == 0 && w.lateness(m, &m.held[0]) >= farOff: // or what it waits behind is
		return abandoned
	}
	return guessed
}

// isWorthCopy reports whether an attempt should be copied now.
func (w *watch) isWorthCopy(r *run, m *machine, h *holding, kind evidence, e estimate) bool {
	f := w.fleet
	long, timed := r.knownLongTask()
	switch {
	case w.isAway(m, h):
		// A machine that restarts keeps its work. So it has as long as it has worked, up to a quarter of a copy's time, if anyone can tell that.
		wait := min(h.spent, m.silentFrom()-h.dealtAt)
		if h.saidDueAt > 0 || r.results.Total > 0 {
			wait = min(wait, scale(e.size, r.quickPace)/4)
		}
		if timed { // Both are its own word, which it could give again and again.
			wait = min(wait, scale(long, farOff*f.stranger.pace))
		}
		return h.neglected || h.awayFor >= wait
	case h.isInUsualWait(f.now):
		return false
	case kind == abandoned:
		return true
	case h.isUntold(f.now), !timed, f.now < h.dealtAt+h.inputDelay:
		return false
	}
	left := scale(e.left, m.restarts(e.left, f.now)) - min(h.inputDelay, max(f.said, f.saidBefore))
	worth := r.worthOfCopy(h, e, left)
	return worth > 0 && r.retries.canSpareReader(h.task) && r.account.isDue(h.task, left, worth, r.lots.leastShort(1, true)*5/4)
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
	} else if kind != guessed {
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
