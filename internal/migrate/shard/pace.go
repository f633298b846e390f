package shard

import (
	"math"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	"capline/internal/proto/ident"
)

// All of this is integer arithmetic, because processors round floating point differently and replicas must agree.
const (
	// handTime is how much work a hand should be.
	handTime = 2 * time.Second
	// handGrowth is how much larger than its last hand a machine's next may be.
	handGrowth = 4
	// A hand is at least leastHandTime of work, so that tiny tasks do not each pay for a round trip.
	leastHandTime = 100 * time.Millisecond
	// An attempt is overdue after deadlineFactor times its expected time, plus deadlineSlack.
	deadlineFactor = 4
	deadlineSlack  = 2 * time.Second
	// blindDeadline, on top of the function's own time limit, applies to a job of which no hand has come back yet.
	blindDeadline = 90 * time.Second
	sweepEvery    = 100 * time.Millisecond

	// Spent owners are asked again once cards have lain undealt for firstStuckCall, and then at most lastStuckCall apart.
	firstStuckCall = 2 * time.Second
	lastStuckCall  = 30 * time.Second

	// evenPace is the pace of a machine that takes the job's mean time.
	evenPace = 1 << 10
	// paceWindow and timeWindow are how many hands a machine's pace and a job's times are averaged over.
	paceWindow = 16
	timeWindow = 512
)

// A run is a job, and what the shard has measured of it.
type run struct {
	job       *job.Job
	openHands int
	invitations

	firstDealt time.Duration
	// These are running means over the last samples hands. workTime is the part of taskTime that machines
	// say they spent working. The rest is the network and our own queues, which a larger hand does not add to.
	taskTime, workTime, handTime time.Duration
	samples                      int64
	// timedTasks counts the tasks of all hands that have been measured.
	timedTasks int64
	// fastPace tracks the pace that a quarter of the job's hands beat.
	fastPace int64
	// lastLimit is dealingLimit as of the last command.
	lastLimit uint32
	// stuckCallAt is when stuckAnew last held.
	stuckCallAt time.Duration
	// noneToWaitFor is the last sweep's finding that only unproven machines could take the job's troubled cards.
	noneToWaitFor bool
	// misfits has the machines that have strikes in this job alone.
	misfits map[ident.Machine]misfit
	// served has the machines that have had a result in the job.
	served machineSet
	// rescuers have done a task that several others could not.
	rescuers machineSet
}

// speed is what the shard has measured of a machine, by its own clock and not the machine's word.
type speed struct {
	// pace is the machine's time for a task, where evenPace is the mean of whatever job it was on.
	pace     int64
	paces    uint8
	lastHand uint8
}

func (s *speed) expected(taskTime time.Duration) time.Duration {
	if s.paces == 0 {
		return taskTime
	}
	return taskTime * time.Duration(s.pace) / evenPace
}

// timeHand measures a hand of so many tasks that came back whole. One that was paused on the way counts as merely slow.
func (s *State) timeHand(m *session, tasks int, workedMicros uint64) {
	r, typical := m.run, true
	perTask := max(time.Microsecond, (s.world.Now-m.dealtAt)/time.Duration(m.rounds))
	worked := time.Duration(min(workedMicros, math.MaxInt64/uint64(time.Microsecond))) * time.Microsecond
	if s.Rules() >= job.SecondRules {
		// Machines work on while the shard's clock stands still. By that clock alone their tasks would seem instant.
		if m.dealtAt <= s.stoppedAt {
			perTask = max(perTask, min(worked, blindDeadline))
		}
		// The last hands to come back are the slowest. If they moved the job's times, each would put off the others' deadlines.
		typical = r.job.Cards() > r.openHands || r.timedTasks <= handGrowth*int64(r.openHands)
		r.timedTasks += int64(tasks)
	}
	if r.samples > 0 {
		perTask = min(perTask, deadlineFactor*r.taskTime+deadlineSlack)
	}
	if typical {
		r.samples = min(r.samples+1, timeWindow)
		r.taskTime += (perTask - r.taskTime) / time.Duration(r.samples)
		r.workTime += (min(worked, perTask.Truncate(time.Microsecond)) - r.workTime) / time.Duration(r.samples)
		r.handTime += (perTask*time.Duration(m.rounds) - r.handTime) / time.Duration(r.samples)
	}
	r.measurePace(&m.speed, perTask)
}

func (r *run) measurePace(s *speed, perTask time.Duration) {
	s.paces = min(s.paces+1, paceWindow)
	s.pace += (min(int64(perTask*evenPace/r.taskTime), 64*evenPace) - s.pace) / int64(s.paces)
	if r.job.Cards() > r.openHands {
		if r.fastPace++; s.pace < r.fastPace {
			r.fastPace -= 4
		}
	}
}

// handSize is a few seconds of the machine's work. It starts at one task, and shrinks as the deck empties.
// Only tasks that other machines have shown to be tiny come in bulk from the first.
func (s *State) handSize(r *run, m *session, want, cores uint8) int {
	judged, most, timed := m.speed, min(int(want), exchange.MaxHand), r.samples > 0
	if s.Rules() >= job.SecondRules {
		// Where tasks are uneven the quick ones come back first, and flatter both the machine and the job.
		// So a machine counts as quicker than the mean only after many hands,
		// and hands grow only as the tasks timed come to outnumber the hands still out.
		if m.paces < paceWindow {
			judged.pace = max(judged.pace, evenPace)
		}
		most = int(min(int64(most), int64(cores)+handGrowth*r.timedTasks/int64(r.openHands+1)))
		// Liars would make any task seem tiny.
		timed = timed && r.job.Corroborated()
	}
	n := int(cores)
	if r.samples > 0 {
		n *= int(min(exchange.MaxHand, max(1, handTime/max(1, judged.expected(r.taskTime)))))
	}
	fairPart := r.job.Cards() / (r.openHands + 1)
	n = min(n, handGrowth*int(m.lastHand), max(fairPart/2, min(fairPart, int(cores))))
	if timed && (m.lastHand > 0 || m.paces == 0 && m.strikes == 0) {
		n = max(n, int(min(exchange.MaxHand, leastHandTime/max(1, judged.expected(r.workTime)))))
	}
	return max(1, min(n, most))
}

// tooSlow reports whether the machine would likely finish a card after the fast machines could have finished them all.
// It gives way as soon as cards lie undealt, and it never applies to a card that somebody's report put back.
func (r *run) tooSlow(s *speed) bool {
	cards := int64(r.job.Cards())
	if r.taskTime < 500*time.Millisecond || s.paces < paceWindow/4 || r.job.Undealt() > 300*time.Millisecond || r.job.Redealing() {
		return false
	}
	// The deck lasts cards/openHands mean tasks, and a long task takes about two.
	return s.pace > r.fastPace+r.fastPace/8+evenPace*cards/int64(2*r.openHands+1)
}

// share is how often the job should be dealt from, so that the fleet's time is divided by weight.
func (r *run) share(now time.Duration) uint64 {
	typical := r.handTime
	if r.samples == 0 {
		typical = handTime / 8
		if r.firstDealt > 0 {
			typical = max(typical, now-r.firstDealt)
		}
	}
	weight := uint64(r.job.Order().Terms.Weight * job.MaxWeight)
	return 1 + weight*uint64(time.Hour/max(typical, 5*time.Millisecond))
}

// dealingLimit changes whenever an owner who was spent may no longer be.
func (r *run) dealingLimit() uint32 {
	if r.job.Dealing() {
		return r.job.Limit()
	}
	return 0
}

// stuckAnew reports, at growing intervals, that cards lie undealt although the job knows of an owner who may take one.
// That may be an owner who was told that it is spent, and has since lost an attempt that it may take again free.
func (r *run) stuckAnew(now time.Duration) bool {
	undealt := r.job.Undealt()
	if undealt < firstStuckCall || now-r.stuckCallAt < min(undealt/2, lastStuckCall) || r.job.State() != job.Running {
		return false
	}
	r.stuckCallAt = now
	return true
}

// sweep finds the hands that are past their deadlines. A deadline is worked out only when the earliest possible one
// has passed, so that it uses what has been learned of the job since the hand was dealt.
func (s *State) sweep() {
	now := s.world.Now
	if now < s.nextSweep || len(s.runs) == 0 {
		return
	}
	s.nextSweep = now + sweepEvery
	for machine, due := range s.due {
		if due != 0 && due <= now {
			s.checkDeadline(ident.Machine(machine))
		}
	}
	for _, r := range s.runs {
		s.reviewWariness(r)
	}
}

func (s *State) checkDeadline(machine ident.Machine) {
	m, now := &s.sessions[machine], s.world.Now
	allowed := blindDeadline + (*job.Terms)(&m.run.job.Order().Terms).TimeLimit()
	if m.run.samples > 0 {
		expected := max(m.expected(m.run.taskTime), m.run.taskTime/2)
		allowed = deadlineSlack + deadlineFactor*expected*time.Duration(m.rounds)
	}
	if deadline := m.dealtAt + allowed; now < deadline {
		s.due[machine] = min(deadline, now+2*deadlineSlack)
		return
	}
	s.due[machine], m.lastHand = 0, 0
	for _, id := range m.hand {
		m.run.job.Overdue(m.enrollment, id)
	}
}
