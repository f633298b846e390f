package policy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Progress is what the policy knows of a job that has not ended, beyond the kernel's record. Package jobstatus puts it into words.
type Progress struct {
	Note job.Note
	// Hold is the policy's own, if any. A job that the kernel has stopped has none.
	Hold job.Hold
	// Shortage is set with HoldOwners.
	Shortage Shortage
	// Parked counts those tasks, and ParkedLack the most owners that one of them has cards for.
	Parked, ParkedLack int
	// Cause is what has most often gone wrong under this leader.
	Cause exchange.Failure

	// These each keep it from dealing.
	NoStore, NoDirectory, NoKey, NoInput bool
	// While it waits for owners to fetch its data, so many have it, and so many must.
	HaveData, NeedData int
	// SinceGrant is how long ago a task was given out.
	SinceGrant time.Duration
	// Awaited counts the attempts that are waited for, and Late those that are overdue. Recalled counts the tasks that wait for one owner.
	Awaited, Late, Recalled int

	Flow Flow
}

// Flow is how fast a job moves, and what it has left.
type Flow struct {
	// Timed tells that most attempts have come back, so that these figures are not just those of the quickest.
	Timed bool
	// The rates are results a second, of late.
	GroupRate, CombineRate float64
	// CombineTime is zero until a combine has been accepted.
	GroupTime, LongGroupTime, CombineTime time.Duration
	// FreshFor is how long the fresh cards will last, and SinceFresh how long ago one was drawn.
	FreshFor, SinceFresh time.Duration
	// FanIn is the size of the next combines.
	FanIn int
}

// Knows reports whether the policy can tell yet if a job is held. A new leader must first hear from the directory.
func (p *Policy) Knows(j kernel.JobView) bool {
	r := p.numbered[j.Number()]
	return j.Ended() || r != nil && r.surveyed
}

// Progress describes a job, unless it has ended.
func (p *Policy) Progress(j kernel.JobView) (_ Progress, live bool) {
	r, now := p.numbered[j.Number()], p.fleet.now
	if r == nil || j.Ended() {
		return Progress{}, false
	}
	g := Progress{
		Note: r.note, Hold: holdOf(r), Parked: len(r.retries.parked), Cause: commonestCause(r),
		NoStore: !p.serving, NoDirectory: p.isAdrift(), NoKey: !r.admitted, NoInput: r.supply.isCutOff(now),
		SinceGrant: now - r.grantedAt, Awaited: r.awaited, Late: r.late, Recalled: len(r.retries.recalls),
		Flow: Flow{
			Timed: r.timed(), GroupRate: r.results.rate, CombineRate: r.combineResults.rate,
			GroupTime: r.meanTask(), LongGroupTime: r.long, CombineTime: seconds(r.combineTime.mean),
			FreshFor: p.market.lastsFor(r, func(r *run) float64 { return r.results.rate }), SinceFresh: now - r.window.drawnAt, FanIn: r.combiner.fanIn,
		},
	}
	g.Note.OpenedMs, g.Flow.Timed = cmp.Or(g.Note.OpenedMs, p.wallMs), g.Flow.Timed && g.Flow.FreshFor != never
	if r.dataWait.lasts {
		g.HaveData, g.NeedData = r.dataWait.ready, r.dataWait.needed
	}
	if g.Hold == job.HoldOwners {
		g.Shortage = r.budget.describeShortage()
	}
	for id := range r.retries.parked {
		g.ParkedLack = max(g.ParkedLack, r.Standing(id).Extra)
	}
	return g, true
}

func commonestCause(r *run) exchange.Failure {
	causes := r.tasks.causes[:]
	return exchange.Failure(slices.Index(causes, slices.Max(causes)))
}

func holdOf(r *run) job.Hold {
	parked := len(r.retries.parked)
	switch {
	case !r.Dealing():
	case r.retries.failing():
		return job.HoldFailing
	case r.budget.hopeless:
		return job.HoldOwners
	case !r.stalled && (r.awaited > 0 || r.Uncovered() > 0):
	case parked > 0 && parked >= int(r.Counts().Unsettled):
		if r.awaited == 0 {
			return job.HoldParked
		}
	case r.stalled && r.awaited <= r.late:
		return job.HoldOwners
	}
	return ""
}

// Resume is the customer's answer to the hold whose job.Status.Notice it quotes. With giveUp, the tasks that it waits for end with no result.
// It reports whether the hold is the kernel's, which the policy cannot lift.
func (p *Policy) Resume(id ident.Job, notice uint32, giveUp bool) (answersFindings bool) {
	r := p.runOf(id)
	if r == nil || r.Ended() {
		return false
	}
	hold := holdOf(r)
	if hold == "" && r.Dealing() || notice != r.note.Notice(r.Findings(), hold) {
		return false
	}
	if r.grantedAt = p.fleet.now; hold == "" {
		return true
	}
	r.note.Answers++
	r.note.Tolerated = r.note.Tolerated || hold == job.HoldFailing
	stuck := slices.Collect(maps.Keys(r.retries.parked))
	if r.stalled {
		stuck = slices.AppendSeq(slices.AppendSeq(stuck, maps.Keys(r.retries.retrying)), maps.Keys(r.retries.recalls))
	}
	switch slices.Sort(stuck); {
	case giveUp:
		for _, task := range stuck {
			p.commands = p.commands.GiveUp(id, task, cmp.Or(commonestCause(r), exchange.Disowned))
		}
	case hold == job.HoldOwners:
		r.budget.stopWaiting()
	case hold == job.HoldParked:
		r.note.Retries++
		for _, task := range stuck {
			r.retries.review(task)
		}
	}
	r.stalled = false
	r.saveNote()
	return false
}
