package policy

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/base/paged"
	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

const (
	// LostAfter is how long a silent machine's work is waited for, and how long a silent owner counts as reachable.
	LostAfter = 120 * time.Second
	// silentAfter is two of the requests that a machine sends while it holds work, and some slack.
	silentAfter = 5 * exchange.StillEvery / 2
	// An attempt is late once it has had the time of a long task of its job, and lateSlack.
	lateSlack = time.Second
	// briefQueue is the most that it gets on top for the tasks before it.
	briefQueue = 3 * time.Second
	// Each round of copies that a task has had multiplies that by copyBackoff, since the cause is then likely the task.
	copyBackoff = 4
	// siblingGrace is how long the owner's other machines have a late attempt to themselves.
	siblingGrace = time.Second
	delayWindow  = 128
	watchEvery   = 500 * time.Millisecond
)

// A holding is a task that a machine was granted and has not reported on.
type holding struct {
	run     *run
	dealtAt Moment
	task    ident.Task
	// workedMicros is what the report says that is on its way, if reported.
	workedMicros uint32
	reported     bool
	// neglected is set once the machine has said that none of its cores has anything to do.
	neglected bool
	// rounds is how many tasks its core had to run to finish it, itself included.
	rounds uint8
	// copies is its task's count when it was dealt.
	copies uint8
	stage  stage
}

type stage uint8

const (
	onTime stage = iota
	late
	// writtenOff attempts are no longer waited for. Their results still count.
	writtenOff
)

func (h *holding) name() kernel.Held { return kernel.Held{Job: h.run.job.Number(), Task: h.task} }

// A taskState is what the policy knows of a task beyond what the kernel does.
type taskState struct {
	// first is the first vote, which the task's verdict will judge. Later ones are in retries.votes.
	first vote
	// awaited counts the attempts that are waited for, retakes those that an owner was asked to make again,
	// and copies those that were dealt again for being late.
	awaited, retakes, copies uint8
	// pooled groups wait for a combine, and deferred ones for their fresh cards to be drawn before they are retried.
	pooled, deferred bool
	// troubled is set once an attempt has failed, or two have disagreed.
	troubled bool
	// splitting is set for a combine once the command to split it has been given.
	splitting bool
}

func (r *run) state(id ident.Task) *taskState {
	states := r.statesOf(id)
	for states.Len() <= int(id.Index()) {
		states.Append(taskState{})
	}
	return states.At(int(id.Index()))
}

func (r *run) statesOf(id ident.Task) *paged.List[taskState] {
	if id.IsCombine() {
		return &r.combineStates
	}
	return &r.groupStates
}

type watch struct {
	machine ident.Machine
	at      Moment
}

// A claim is a late attempt.
type claim struct {
	machine ident.Machine
	task    ident.Task
	// copyAt is the earliest that another owner may get a copy.
	copyAt Moment
}

func (p *Policy) hold(id ident.Machine, m *machine, r *run, task ident.Task) {
	m.held = append(m.held, holding{run: r, task: task, dealtAt: p.now, rounds: uint8(len(m.held)/m.cores + 1), copies: r.state(task).copies})
	s := r.state(task)
	if s.awaited, r.awaited = s.awaited+1, r.awaited+1; s.deferred {
		s.deferred, p.touched = false, append(p.touched, touch{r, task})
	}
	p.watch(id, m)
}

func (p *Policy) watch(id ident.Machine, m *machine) {
	if !m.watched {
		m.watched, p.watched = true, append(p.watched, watch{id, p.now + watchEvery})
	}
}

// overdue counts the tasks that a machine should have reported on by now.
func (m *machine) overdue() (n int) {
	for i := range m.held {
		if h := &m.held[i]; h.stage != onTime && !h.reported && !h.run.ended {
			n++
		}
	}
	return n
}

func (m *machine) find(r *run, task ident.Task) *holding {
	for i := range m.held {
		if h := &m.held[i]; h.task == task && h.run == r {
			return h
		}
	}
	return nil
}

// close follows a report, or the kernel's taking a task back.
func (p *Policy) close(id ident.Machine, m *machine, closed *kernel.Closed) {
	at := slices.IndexFunc(m.held, func(h holding) bool { return h.task == closed.Task && h.run.job.Number() == closed.Job })
	if at < 0 {
		return
	}
	h := m.held[at]
	m.held = slices.Delete(m.held, at, at+1)
	r := h.run
	switch {
	case r.ended:
		return
	case closed.Withdrawn:
	case closed.Failure == exchange.NoFailure:
		r.done, m.delivered, r.claimed = r.done+1, m.delivered+1, time.Duration(h.workedMicros)*time.Microsecond
		r.flowingUntil = p.now + flowingFor
		p.takeVote(r, closed, vote{id, h.workedMicros, closed.Answer})
	default:
		if p.takeFailure(r, closed, m, h.stage != writtenOff) {
			return
		}
	}
	switch {
	case h.stage == writtenOff:
		p.touched = append(p.touched, touch{r, h.task})
	case closed.Accepted && r.calm():
		r.state(h.task).awaited--
		r.awaited--
	default:
		p.stopAwaiting(r, h.task)
	}
}

func (p *Policy) stopAwaiting(r *run, task ident.Task) {
	r.state(task).awaited--
	r.awaited--
	p.touched = append(p.touched, touch{r, task})
}

func (p *Policy) writeOff(h *holding) {
	h.stage = writtenOff
	p.stopAwaiting(h.run, h.task)
}

// Gone tells that a machine's connection has closed. What it holds is late from now, until it comes back.
func (p *Policy) Gone(id ident.Machine) {
	if int(id) < len(p.machines) {
		p.machines[id].gone = true
	}
}

// checkWatched looks at the machines that hold work, each in its turn. Idle ones cost nothing.
func (p *Policy) checkWatched() {
	for ; len(p.watched) > 0 && p.watched[0].at <= p.now; p.watched = p.watched[1:] {
		id := p.watched[0].machine
		m := &p.machines[id]
		m.watched = false
		_, barred := p.k.Seq(id)
		dead := barred || p.k.Barred(m.enrollment) || p.now-m.heardAt > LostAfter
		for i := range m.held {
			if h := &m.held[i]; !h.run.ended && h.stage != writtenOff {
				p.check(id, m, h, dead)
				p.watch(id, m)
			}
		}
	}
}

func (p *Policy) check(id ident.Machine, m *machine, h *holding, dead bool) {
	r := h.run
	switch age := p.now - h.dealtAt; {
	case dead:
		p.writeOff(h)
	case age < lateSlack && !m.gone && !h.neglected:
	case age > LostAfter && (h.neglected || age > r.lostAfter(m, h)) && !p.silent(m):
		p.fault(m)
		p.writeOff(h)
	case h.stage == onTime && (r.ending || p.silent(m) || h.neglected || age > 4*r.long) && p.isLate(m, h):
		h.stage = late
		c := claim{machine: id, task: h.task, copyAt: p.now}
		if len(p.owners[m.enrollment].machines) > 1 && r.state(h.task).retakes < mostRetakes {
			r.state(h.task).retakes++
			c.copyAt += siblingGrace
			inv := invitation{run: r, deck: kernel.Again, task: h.task, relieves: id}
			if !p.silent(m) && !h.neglected {
				inv.pace = p.quickPace // it has to overtake a machine that is at work
			}
			p.invite(m.enrollment, inv, true)
		}
		r.late = append(r.late, c)
	}
}

func (p *Policy) silent(m *machine) bool { return m.gone || p.now-m.heardAt > silentAfter }

// lostAfter is well past the function's own time limit, for a machine that still says that it is running the task.
func (r *run) lostAfter(m *machine, h *holding) time.Duration {
	limit := time.Duration(cmp.Or(r.terms().Function.WithDefaults().Seconds, spec.MaxSeconds)) * time.Second
	return 2*limit + r.longTask(m)*time.Duration(h.rounds)
}

// noteDelay follows about the worst of late, of the time that results spend on anything but work: links, queues and this shard.
// When those are slow every attempt is, and copies would only add to it.
func (p *Policy) noteDelay(delay time.Duration) {
	p.delay = max(min(delay, 2*p.delay+lateSlack/8), p.delay-p.delay/delayWindow)
}

// fadeDelay forgets a delay that no link explains. It was a queue, and when that has drained few results come to say so.
func (p *Policy) fadeDelay(elapsed time.Duration) {
	if p.delay > answerWithin {
		p.delay -= min(2*elapsed, p.delay-answerWithin)
	}
}

// isLate judges by the job's times only once most attempts have come back, since the quickest come back first.
func (p *Policy) isLate(m *machine, h *holding) bool {
	r := h.run
	if p.silent(m) || h.neglected {
		return true
	}
	allowed := lateSlack + r.long + 2*p.delay
	if !r.timed() {
		return false
	}
	if !r.ending {
		allowed += exchange.StillEvery // its result may be waiting to share a request
	}
	for range int(h.copies) / r.terms().Quorum() {
		allowed = min(allowed*copyBackoff, 24*time.Hour)
	}
	// A task that was held ahead is excused while its machine gets through the others, but only briefly once the job has only such tasks left.
	since := h.dealtAt
	if h.rounds > 1 {
		since = max(since+min(time.Duration(h.rounds-1)*r.likelyTask(m), briefQueue), min(m.reportedAt, r.freshAt))
	}
	return p.now-since >= allowed && r.job.Verdict(h.task).NeedsWork() // last, since it is a miss in the cache
}

// hasReadersForCopy keeps copies from using up a task's readers, which would park it while machines still work on it.
func (r *run) hasReadersForCopy(id ident.Task) bool {
	return int(r.state(id).copies) < extraReaders/2 && r.job.Standing(id).Readers+2*r.terms().Quorum() <= r.mostReaders()
}

// chaseLate has copies dealt of late attempts. That spends budget for good, so it waits until the job has little else to do,
// and takes only what the job can spare.
func (p *Policy) chaseLate(r *run) {
	r.late = slices.DeleteFunc(r.late, func(c claim) bool {
		m := &p.machines[c.machine]
		h := m.find(r, c.task)
		switch {
		case h == nil || h.stage != late:
			return true
		case !p.isLate(m, h):
			h.stage = onTime
			return true
		case !r.ending || r.freshLeft > lateSlack && !p.silent(m) || p.now < c.copyAt || !r.hasReadersForCopy(c.task) || !r.spend(c.task):
			return false
		}
		r.state(c.task).copies++
		p.writeOff(h)
		return true
	})
}
