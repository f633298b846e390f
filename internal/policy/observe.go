package policy

import (
	"cmp"
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// Observe follows an entry that has just applied. asks are those that it was planned with.
func (p *Policy) Observe(outcome kernel.Outcome, asks []*Ask) {
	replies := outcome.Replies
	for _, a := range asks {
		if a.Planned {
			p.observeTurn(a, &replies[0])
			replies = replies[1:]
		}
	}
	// Each task is reviewed once, and a job's together, while its tables are in the processor's cache.
	p.touched = append(p.touched, outcome.Changed...)
	slices.SortFunc(p.touched, func(a, b kernel.Held) int { return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Task, b.Task)) })
	for _, task := range slices.Compact(p.touched) {
		if r := p.numbered[task.Job]; r != nil && !r.Ended() {
			r.retries.review(task.Task)
		}
	}
	p.touched = p.touched[:0]
	p.followJobs()
	for _, r := range p.runs {
		r.scaleLimit()
		r.formCombines()
		r.recordHold()
	}
}

func (p *Policy) observeTurn(a *Ask, reply *kernel.Reply) {
	m := p.fleet.at(a.Machine)
	m.inFlight = false
	for i := range reply.Closed {
		p.observeClosed(a.Machine, &reply.Closed[i])
	}
	for i := range m.held {
		m.held[i].reported = false
	}
	if !reply.Again {
		p.observeGrants(a, m, reply.Grants)
	} else if !reply.Barred && !a.Request.Halted {
		p.observeList(m)
	}
	for _, offer := range a.Offers {
		if r := p.numbered[offer.Job]; r != nil && (offer.Deck == kernel.Fresh || offer.Deck == kernel.Searched) {
			r.window.promised, r.window.promisedInVain = r.window.promised-int(offer.N), len(reply.Grants) == 0
			if r.window.promisedInVain && !reply.Again && !reply.Barred && len(m.held) < exchange.MaxHeld {
				r.window.noteMiss(p.kernel.Owner(a.Enrollment))
			}
		}
	}
	// A call that is answered starts its lot's wait afresh, so one whose answers draw nothing must not give them for ever.
	if len(a.calls) > 0 && (reply.Again || len(reply.Grants) == 0) {
		m.inVain, m.deafUntil = m.inVain+1, p.fleet.now+min(surveyEvery<<min(m.inVain, 16)-surveyEvery, LostAfter)
	} else if len(a.calls) > 0 {
		m.inVain = 0
	}
	for _, c := range a.calls {
		c.until = 0
		if !c.job.over {
			p.touched = append(p.touched, kernel.Held{Job: c.job.Number(), Task: c.task})
		}
	}
	a.Prompt, a.Unhurried = p.wantsPrompt(m)
	m.prompt = a.Prompt
	a.First = p.firstJobs(a.First, m)
	a.CalledOff = m.count(func(h *holding) bool { return !h.job.Verdict(h.task).NeedsWork() })
	p.fleet.grantQuiet(a, m, p.numbered)
	if len(reply.Grants) == 0 && len(a.Offers) > 0 {
		a.Dry, a.Rest = wire.Resting, surveyEvery
	}
}

// observeClosed follows a report, or the kernel's taking a task back.
func (p *Policy) observeClosed(id ident.Machine, closed *kernel.Closed) {
	m, r := p.fleet.at(id), p.numbered[closed.Job]
	if r == nil {
		return
	}
	at := slices.IndexFunc(m.held, func(h holding) bool { return h.task == closed.Task && h.job == r.liveJob })
	if at < 0 {
		return
	}
	h, awaited := m.held[at], m.held[at].stage != writtenOff
	m.held = slices.Delete(m.held, at, at+1)
	if awaited {
		r.writeOff(&h)
	}
	switch {
	case closed.Withdrawn:
	case closed.Failure != exchange.NoFailure:
		if closed.Failure == exchange.Disowned {
			m.score.fault(r.liveJob, p.fleet.now)
		} else {
			m.score.failure(r.liveJob, p.fleet.now)
		}
		if closed.Failure == exchange.NoRoom && r.Verdict(h.task).NeedsWork() {
			r.retries.noteNoRoom(h.task, m)
		}
		r.tasks.keepFailure(h.task, closed.Failure)
		if awaited {
			r.retries.noteFailure(h.task, m.enrollment)
		}
	default:
		m.delivered, m.cameBack = m.delivered+1, false
		if !h.task.IsCombine() {
			m.leastPace = 0
		}
		m.time(&h, p.fleet.now)
		p.observeResult(r, closed, vote{id, float32(h.spent.Seconds()), h.serial, closed.Answer})
		s := r.tasks.state(h.task)
		if !awaited {
			s.farCopies = 0 // it was only slow, so a copy has shown nothing
		} else if closed.Accepted {
			r.account.spent[abandoned] -= 2 * int(s.farCopies) * r.FanIn(h.task)
		}
		// Most tasks go as planned, and need no review while another attempt is awaited.
		if !s.tracked && !s.troubled && (closed.Accepted || s.awaited > 0 && !closed.Answer.Faulty()) {
			return
		}
	}
	p.touched = append(p.touched, closed.Held)
}

func (p *Policy) observeResult(r *run, closed *kernel.Closed, v vote) {
	r.flowingUntil = p.fleet.now + slack
	if closed.Task.IsCombine() {
		r.combineResults.Total++
	} else {
		r.results.Total++
	}
	switch {
	case closed.Answer == 0:
	case !closed.Accepted:
		if r.groupTime.Samples == 0 && !closed.Task.IsCombine() {
			r.guess.hear(p.kernel.Owner(p.fleet.at(v.machine).enrollment), v)
		}
		r.tasks.keepVote(closed.Task, v)
	default:
		r.stall.idleFor, r.stall.stands = 0, false
		r.tasks.judgeVotes(&p.fleet, closed.Task, v)
		if !closed.Task.IsCombine() {
			r.combiner.collect(closed.Task.Index())
			r.retries.noteAccepted(closed.Task)
			r.noteLongTask()
		}
	}
}

// observeList follows a machine's being given again all that it holds, which it asks for while it is at work and when it has lost count.
func (p *Policy) observeList(m *machine) {
	for i := range m.held {
		if h := &m.held[i]; h.interrupted && !h.job.over && p.watch.takeUp(p.numbered[h.job.Number()], m, h) {
			p.touched = append(p.touched, kernel.Held{Job: h.job.Number(), Task: h.task})
		}
	}
}

func (p *Policy) observeGrants(a *Ask, m *machine, grants []kernel.Grant) {
	now := p.fleet.now
	idle := int(a.Request.Idle)
	_, work := m.load()
	m.held = slices.Grow(m.held, len(grants))
	for i := range grants {
		held := grants[i].Held()
		r := p.numbered[held.Job]
		if r == nil {
			continue
		}
		var firstRelayAt Moment
		r.grantedAt, r.holds.inherited = now, ""
		switch grants[i].From() {
		case kernel.Fresh:
			r.drawnAt = now
		case kernel.Won:
			r.lots.redrawn = max(0, r.lots.redrawn-1)
		default: // an owner has one vote, so a machine that it had on the task is no longer waited for
			p.fleet.anyMachine(a.Enrollment, func(sibling *machine) bool {
				if h := sibling.find(r.liveJob, held.Task); h != nil && h.stage != writtenOff {
					firstRelayAt = cmp.Or(h.firstRelayAt, now)
					r.writeOff(h)
				}
				return false
			})
		}
		r.stall.soundReader = r.stall.soundReader || p.fleet.excess(m, r.liveJob) <= tolerance
		h := p.hold(a.Machine, r, held.Task)
		work = max(work, r.workInHand(m, idle))
		h.inputDelay, h.firstRelayAt = min(a.InputDelay, LostAfter), firstRelayAt
		h.queuedFor = scale(m.waitForCore(idle, work), min(1, farOff*p.fleet.stranger.pace/m.pace)) // its pace is only a claim
		if m.summonable && (r.jumpsQueues || held.Task.IsCombine()) {                               // A worker that is so new runs these ahead of its queue.
			h.queuedFor = min(h.queuedFor, r.usualTask(m.pace))
		}
		if idle, work = idle-1, work+r.usualTask(m.pace); r.tasks.state(held.Task).tracked {
			p.touched = append(p.touched, held)
		}
	}
}

// wantsPrompt reports whether a machine has so much work that a result would wait, and that could be until after its job's last group is due.
// Until a job's times are known, or known to be long, that is so if it has only a few cards for each owner.
// Its results for jobs that are far from their end may still wait.
func (p *Policy) wantsPrompt(m *machine) (prompt bool, unhurried exchange.JobSet) {
	_, work := m.load()
	var hurried exchange.JobSet
	for i := range m.held {
		j := m.held[i].job
		if j.over || i > 0 && j == m.held[i-1].job {
			continue
		}
		wants := false
		switch {
		case j.groupTime.Samples > 0 && work < surveyEvery*Moment(m.cores):
		case j.timed() || j.groupTime.Samples > 0 && j.long > exchange.ResultsWait:
			wants = j.freshFor+j.longTask(j.quickPace)-(p.fleet.now-j.drawnAt) <= exchange.ResultsWait
		default:
			wants = j.FreshLeft() <= leastBurst*len(j.pool().reachable) || j.ending()
		}
		if prompt = prompt || wants; wants || j.ending() {
			hurried |= exchange.SetOf(j.order.ID)
		} else {
			unhurried |= exchange.SetOf(j.order.ID)
		}
	}
	return prompt, unhurried &^ hurried
}
