package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// holds keeps a job's holds on record. Each gets the next number in the job's note, and is shown only once that is in the log.
// So it outlasts its leader, and an answer to one is never taken for an answer to another.
type holds struct {
	// logged is the record that the kernel has. The note's differs from it while a change is on its way.
	logged job.HoldRecord
	// inherited is the hold that this leader found, until that is answered or a task is given out.
	inherited job.Hold
	// findings is how many the job had when this leader found it.
	findings uint32
}

// trustedFor is how long a new leader takes to find out by its own rules why nobody works on a job.
const trustedFor = LostAfter + silentAfter

func (r *run) inheritHold() {
	r.holds = holds{logged: r.note.HoldRecord, inherited: r.note.Hold, findings: r.Findings()}
	r.note.Numbered = r.note.Numbered || r.note.OpenedMs == 0
	if r.note.Hold == job.HoldOwners {
		r.stall.idleFor = LostAfter
	}
}

// inheritTries keeps a task parked that an earlier leader had parked, which is all that are left of a job held for that.
func (r *run) inheritTries(id ident.Task) {
	if s := r.tasks.state(id); r.holds.inherited == job.HoldParked {
		r.tasks.markTroubled(id)
		s.failures = uint8(min(r.retries.mostTries()+1, math.MaxUint8))
	}
}

// wantedHold is the hold that the rules call for now.
func (r *run) wantedHold() job.Hold {
	if r.budget.isInVain() || r.dataWait.isInVain() || r.fleet.now >= trustedFor {
		r.holds.inherited = ""
	}
	switch parked := len(r.retries.parked); {
	case r.Settled(): // It is a slice, and waits only for the others.
	case r.retries.failing():
		return job.HoldFailing
	case r.budget.isInVain(), r.dataWait.isInVain():
		return job.HoldOwners
	case r.holds.inherited != "":
		return r.holds.inherited
	case !r.stall.stands && (r.awaited > 0 || r.Uncovered() > 0):
	case parked > 0 && parked >= int(r.Counts().Unsettled):
		if r.awaited == 0 {
			return job.HoldParked
		}
	// Attempts that have only just become late may be in a queue, and leave nothing but parked tasks.
	case r.stall.stands && (r.awaited == 0 || r.awaited <= r.late && r.stall.idleFor >= missedAfter):
		return job.HoldOwners
	}
	return ""
}

// recordHold makes one change at a time, so that the rules have seen what came of an answer before they call for the next hold.
// While the kernel holds the job the record stays as it is, and afterwards a hold that still stands gets a new number.
func (r *run) recordHold() {
	h, record := &r.holds, &r.note.HoldRecord
	if h.logged != *record {
		h.logged = job.ReadNote(r.Note()).HoldRecord
	}
	if !r.note.Numbered && r.Findings() > h.findings { // The finding must not take the number that such a hold was shown with.
		record.Holds, r.note.Numbered = record.Holds+1, true
		r.saveNote()
	}
	if h.logged != *record || !r.surveyed || !r.Dealing() {
		return
	}
	switch hold := r.wantedHold(); {
	case hold == record.Standing(r.Findings()):
		return
	case hold == "":
		*record = job.HoldRecord{Holds: record.Holds}
	default:
		*record = job.HoldRecord{Holds: record.Holds + 1, Hold: hold, Findings: r.Findings(), Parked: len(r.retries.parked), Cause: r.commonestCause()}
		r.note.Numbered = true
	}
	r.saveNote()
}

// commonestCause is what has most often gone wrong under this leader or, if nothing has, before the hold.
func (r *run) commonestCause() exchange.Failure {
	causes := r.tasks.causes[:]
	return cmp.Or(exchange.Failure(slices.Index(causes, slices.Max(causes))), r.note.Cause)
}

// An Answer is what is left to do about a customer's answer to a hold.
type Answer uint8

// The answers.
const (
	// Answered tells that the log has no hold with that notice, or none any more.
	Answered Answer = iota
	// Repeat it after the next entry. An answer is lost with its leader until it is in the log.
	Repeat
	// ForKernel tells that the hold is the kernel's, which the policy cannot lift.
	ForKernel
)

// Resume is the customer's answer to the hold whose job.Status.Notice it quotes. With giveUp, the tasks that it waits for end with no result.
func (p *Policy) Resume(id ident.Job, notice uint32, giveUp bool) Answer {
	r := p.runOf(id)
	if r == nil || r.Ended() || notice != r.holds.logged.Notice(r.Findings()) {
		return Answered
	}
	if r.holds.logged != r.note.HoldRecord {
		return Repeat
	}
	if !r.Dealing() {
		r.grantedAt = p.fleet.now
		return ForKernel
	}
	hold := r.holds.logged.Standing(r.Findings())
	if hold == "" {
		return Answered
	}
	if r.surveyed && r.scanned >= r.scanEnd {
		r.answer(hold, giveUp)
	}
	return Repeat
}

// answer ends a hold. The record goes last, so the hold stands again if its leader is lost before all is done.
func (r *run) answer(hold job.Hold, giveUp bool) {
	stuck := slices.Collect(maps.Keys(r.retries.parked))
	if r.stall.stands || hold == job.HoldParked {
		stuck = slices.AppendSeq(slices.AppendSeq(stuck, maps.Keys(r.retries.retrying)), maps.Keys(r.retries.recalls))
	}
	if hold == job.HoldParked { // A new leader may not have parked them all again yet.
		stuck = append(slices.AppendSeq(stuck, maps.Keys(r.lots.byTask)), r.retries.waiting...)
	}
	slices.Sort(stuck)
	r.note.Tolerated = r.note.Tolerated || hold == job.HoldFailing
	switch stuck = slices.Compact(stuck); {
	case giveUp:
		cause := cmp.Or(r.commonestCause(), exchange.Disowned)
		for _, task := range stuck {
			r.spill()
			*r.commands = r.commands.GiveUp(r.order.ID, task, cause)
		}
	case hold == job.HoldOwners:
		r.stall.raiseLimit()
	case hold == job.HoldParked:
		r.note.Retries++
		for _, task := range stuck {
			r.retries.review(task)
		}
	}
	r.grantedAt, r.stall.stands, r.holds.inherited = r.fleet.now, false, ""
	r.note.HoldRecord = job.HoldRecord{Holds: r.note.Holds}
	r.saveNote()
}

// Consent gives a slice the customer's answer to a hold that another slice of its job had, so that the customer is not asked again.
func (p *Policy) Consent(id ident.Job, hold job.Hold) {
	if hold != job.HoldFailing && hold != job.HoldOwners {
		return
	}
	if r := p.runOf(id); r != nil && !r.Ended() {
		r.note.Tolerated = r.note.Tolerated || hold == job.HoldFailing
		switch {
		case hold != job.HoldOwners || !r.surveyed:
		case r.stall.stands:
			r.stall.raiseLimit()
		default:
			r.stall.raiseForReachable()
		}
		r.saveNote()
	}
}
