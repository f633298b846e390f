package policy

import (
	"slices"
	"time"

	"capline/internal/base/sparse"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// patienceMinutes is how long a job stands still before its limit rises by itself.
const patienceMinutes = 60

// A stall is a job's having work that nobody takes: because no reachable owner may, or because those who may have left it for LostAfter.
// It holds the job for owners. Owners who answer no call count as away, which a placer that hid their bids could as well make them seem.
type stall struct {
	setting
	window  *window
	budget  *budget
	lots    *lots
	retries *retries

	stands    bool
	checkedAt Moment
	// waitsItsTurn is set while the fleet is busy with other jobs, and hindered while an owner would help if it got room for the data.
	// Both are next looked into at turnAt.
	waitsItsTurn, hindered bool
	turnAt                 Moment
	// largeAt is when it may next work out what its large groups need.
	largeAt Moment
	// The job has stood idle for idleFor. Until it is accepted, a task brings it no nearer to its end if it costs no read,
	// or a machine in poor standing takes it between two rests.
	idleFor time.Duration
	// excusedFor is how long placers' word of delay has explained that it has had no new read.
	excusedFor time.Duration
	// It had so many reads at the last check, and soundReader is set if any other machine has got a task since.
	reads       uint64
	soundReader bool
}

// check is told whether the job could deal, and has lately given out nothing.
func (s *stall) check(quiet bool) {
	j, f, elapsed := s.job, s.fleet, s.fleet.now-s.checkedAt
	s.checkedAt = f.now
	if s.reads != j.Counts().Reads {
		s.reads, j.note.PassingMinutes, s.excusedFor = j.Counts().Reads, 0, 0
		s.countMinute(false)
		if s.soundReader {
			s.idleFor = 0
		}
	}
	s.soundReader = false
	// While a job is being uploaded its owners gain room.
	quiet = quiet && j.uploaded() && (s.hasFreshToGive() || len(s.lots.byTask) > 0 || len(s.retries.recalls) > 0)
	nobodyMay := quiet && !j.holdersSuffice && s.lacksTakers()
	// A placer's word of delay may explain for a while why owners do not ask, but not why those who do keep their tasks.
	if quiet && j.awaited == 0 && f.isCrowded() {
		s.excusedFor += elapsed
	}
	idle := nobodyMay || quiet && j.awaited == 0 && (!f.isCrowded() || s.excusedFor > wordStands || s.allWhoCouldHelp(s.keepsWork))
	s.stands, j.starved = false, false
	if !idle || nobodyMay && (s.budget.goLean() || s.makeRoomForLarge()) {
		return
	}
	s.idleFor += elapsed
	if f.now >= s.turnAt {
		s.waitsItsTurn, s.turnAt = !nobodyMay && s.isFleetBusy(), f.now+2*slack
		s.hindered = !j.terms.Function.Data.IsZero() && slices.ContainsFunc(j.pool().reachable, s.wouldHelpWithData)
	}
	if s.waitsItsTurn && !nobodyMay {
		s.idleFor = min(s.idleFor, silentAfter)
	}
	s.stands, j.starved = nobodyMay || s.idleFor >= LostAfter, !nobodyMay && s.idleFor >= silentAfter
	switch {
	case j.hasOutage():
		s.countMinute(false)
	case !s.stands || s.idleFor%time.Minute >= elapsed:
	case f.areMostUnheardOf(j.pool()):
		s.countMinute(false)
	case nobodyMay || s.allWhoCouldHelp(func(e ident.Enrollment) bool { return s.isFetching(e) || s.keepsWork(e) || f.isUnheard(e) }):
		passing := s.isPassing()
		s.countMinute(!passing)
		if passing {
			j.note.PassingMinutes++
			j.saveNote()
		} else if j.terms.FirstLimit() < j.Limit() && j.Limit() < j.terms.HighestLimit() && s.idleFor >= LostAfter && (nobodyMay || s.allWhoCouldHelp(s.isFetching)) {
			s.raiseLimit() // The hour is there for the margin, which this job has not got.
		}
	}
}

// isNear reports whether the stall stands, or would by when a roll call had gone round.
func (s *stall) isNear() bool {
	return s.stands || s.job.starved && s.idleFor >= LostAfter-rollTakes-slack
}

// countMinute adds one to the hour after which the limit rises by itself, or starts that afresh.
func (s *stall) countMinute(counts bool) {
	note := &s.job.note
	switch {
	case counts:
		note.ShortMinutes++
		if note.ShortMinutes >= patienceMinutes && s.restCouldFinish() {
			s.raiseLimit()
		}
	case note.ShortMinutes == 0:
		return
	default:
		note.ShortMinutes = 0
	}
	s.job.saveNote()
}

// isPassing reports whether the job would have the room that it needs, but for suspensions, for tasks that wait, and for disks that hold other jobs' data.
// What has not passed in a day may never, as when those disks are too small for the job's data anyway.
func (s *stall) isPassing() bool {
	j, f := s.job, s.fleet
	if j.note.PassingMinutes >= 24*patienceMinutes {
		return false
	}
	keptAway := func(e ident.Enrollment) bool { return f.isKeptAway(e) && s.mayBeLargeEnough(e) }
	room := s.budget.headroomOf(j.pool().known, keptAway).Under(j.Limit()) + s.budget.headroomOf(j.pool().reachable, s.isHindered).Under(j.Limit())
	return room > 0 && room+s.headroom().Under(j.Limit()) >= s.budget.needs() || s.dependsOn(s.isKeptFromTasks) || s.dependsOn(s.stillWaits)
}

// dependsOn reports whether an owner passes a test who is asked to try a task again, or has paid for one that no other may take.
func (s *stall) dependsOn(test func(ident.Enrollment) bool) bool {
	return s.retries.recallsAny(test) || slices.ContainsFunc(s.lots.all, func(l *lot) bool {
		return l.stage == untakeable && count(s.job.Pending(l.task), test) > 0
	})
}

// stillWaits reports whether an owner's machine has a task of the job that is no longer awaited, only because it has waited so long.
func (s *stall) stillWaits(e ident.Enrollment) bool {
	waits := func(h holding) bool { return h.job == s.job && s.fleet.now < h.waitsUntil }
	return s.fleet.anyMachine(e, func(m *machine) bool { return slices.ContainsFunc(m.held, waits) })
}

// isKeptFromTasks reports whether a suspension keeps an owner from its tasks of the job: its own, or that of a machine which holds some,
// if it has no other that bids and could take them over.
func (s *stall) isKeptFromTasks(e ident.Enrollment) bool {
	f := s.fleet
	holds := func(id ident.Machine) bool { return f.suspendedMachines[id] && f.at(id).holds(s.job) > 0 }
	standsIn := func(id ident.Machine) bool {
		return !f.suspendedMachines[id] && f.hasLatelyBid(f.at(id)) && f.at(id).fits(s.job)
	}
	return f.isSuspended(e) || f.anyMet(e, holds) && !f.anyMet(e, standsIn)
}

func (s *stall) hasFreshToGive() bool { return s.job.Cards() > 0 && len(s.retries.waiting) == 0 }

// lacksTakers goes by who is reachable, and not by who has asked, so no overload looks like it.
func (s *stall) lacksTakers() bool {
	mayAnswer := func(e ident.Enrollment) bool { return s.fleet.isThere(e) && !s.isKeptFromTasks(e) }
	return s.lots.inStage[untakeable] == len(s.lots.byTask) && !s.retries.recallsAny(mayAnswer) &&
		(!s.hasFreshToGive() || !slices.ContainsFunc(s.job.pool().reachable, s.window.hasCardFor))
}

// couldHelp reports whether an owner could take some of the job's work now.
func (s *stall) couldHelp(e ident.Enrollment) bool {
	mayWin := func(l *lot) bool { return l.stage != done && l.stage != untakeable && s.couldTake(e, l.task) }
	return s.window.allowance(e) > 0 && s.window.hasCardFor(e) || s.hasRoom(e) && slices.ContainsFunc(s.lots.all, mayWin)
}

func (s *stall) allWhoCouldHelp(test func(ident.Enrollment) bool) bool {
	return !slices.ContainsFunc(s.job.pool().reachable, func(e ident.Enrollment) bool { return !test(e) && s.couldHelp(e) })
}

// wouldHelpWithData reports whether an owner could take some of the work once it has the data, which it is fetching or has no room for.
func (s *stall) wouldHelpWithData(e ident.Enrollment) bool {
	mayDraw := func(l *lot) bool { return l.stage != done && s.job.MayDraw(e, l.task) }
	return s.hasRoom(e) && (s.isHindered(e) || s.isFetching(e)) && (s.window.mayDrawAny(e) || slices.ContainsFunc(s.lots.all, mayDraw))
}

func (s *stall) isFetching(e ident.Enrollment) bool {
	return s.willFit(e) && !s.fleet.anyMachine(e, func(m *machine) bool { return m.fits(s.job) })
}

// keepsWork reports whether an owner is in touch, and has long kept a task of the job that is no longer waited for.
// The shard has seen that itself, and no placer brings it about by holding back bids.
func (s *stall) keepsWork(e ident.Enrollment) bool {
	kept := func(h holding) bool {
		return h.job == s.job && h.stage == writtenOff && s.fleet.now-h.dealtAt > LostAfter && s.fleet.now >= h.waitsUntil
	}
	return s.fleet.anyMachine(e, func(m *machine) bool { return s.fleet.hasLatelyBid(m) && slices.ContainsFunc(m.held, kept) })
}

// isBusy reports whether an owner works for other jobs, at this shard or by its bid.
func (s *stall) isBusy(e ident.Enrollment) bool {
	return !s.keepsWork(e) && s.fleet.anyMachine(e, func(m *machine) bool {
		return m.isAwaited() || s.fleet.hasLatelyBid(m) && s.fleet.now >= m.idleUntil
	})
}

// isFleetBusy reports whether the job only waits its turn: some who could help are busy, as are most of whom the shard has news.
func (s *stall) isFleetBusy() bool {
	lead := 0
	for e := range s.someReachable(4 * ownersPerSurvey) {
		if s.isBusy(e) {
			lead++
		} else if s.fleet.anyMachine(e, s.fleet.hasLatelyBid) {
			lead--
		}
	}
	return lead > 0 && slices.ContainsFunc(s.job.pool().reachable, func(e ident.Enrollment) bool { return s.isBusy(e) && s.couldHelp(e) })
}

// isCountedOn reports whether a stalled job can count on a reachable owner, which it cannot on one who could help and does not.
func (s *stall) isCountedOn(e ident.Enrollment) bool { return s.willFit(e) && !s.couldHelp(e) }

func (s *stall) headroom() job.Headroom {
	return s.budget.headroomOf(s.job.pool().reachable, s.isCountedOn)
}

// isLeft reports whether an owner who could help does not.
func (s *stall) isLeft() bool { return slices.ContainsFunc(s.job.pool().reachable, s.couldHelp) }

// restCouldFinish reports whether the owners whom the job can count on are enough under its highest limit.
func (s *stall) restCouldFinish() bool {
	j, rest := s.job, s.headroom()
	highest := j.terms.HighestLimit()
	return rest.Owners() >= j.leastReaders() && (highest >= j.terms.Groups || rest.Under(highest) >= s.budget.mostNeeds())
}

// isPastHelp reports whether a higher limit would be exposure for nothing.
func (s *stall) isPastHelp() bool {
	return s.budget.hopeless || s.budget.unproven || !s.restCouldFinish()
}

// raiseLimit goes at least so far that any owner can afford any task that waits. It starts the allowances afresh, since only a draw earns more.
func (s *stall) raiseLimit() {
	if s.isPastHelp() {
		return
	}
	j := s.job
	limit := max(j.Limit(), j.terms.LimitFor(s.headroom(), s.budget.mostNeeds()))
	s.budget.forLarge = s.retries.limitForLarge(j.pool().reachable)
	limit = max(limit, s.budget.forLarge)
	for task := range s.lots.byTask {
		limit = max(limit, j.Limit()+uint32(j.FanIn(task)))
	}
	if limit = min(limit, j.terms.HighestLimit()); s.isLeft() {
		j.note.LeastLimit = limit
	}
	s.budget.setLimit(limit)
	s.retries.waivedAt = s.fleet.now
	j.note.Impatient, j.note.ShortMinutes, s.idleFor, s.window.paidUntil = true, 0, 0, sparse.Table[ident.Enrollment]{}
}

// raiseForReachable is for a job that has yet to stall. Owners who could help have not left its work, so it counts on them too.
func (s *stall) raiseForReachable() {
	j, there := s.job, s.budget.headroomOf(s.job.pool().reachable, s.isUseful)
	j.note.Impatient = true
	if j.Limit() > 0 && there.Owners() >= j.leastReaders() && there.Under(j.terms.HighestLimit()) >= s.budget.mostNeeds() {
		s.budget.setLimit(max(j.Limit(), j.terms.LimitFor(there, s.budget.mostNeeds())))
	}
}
