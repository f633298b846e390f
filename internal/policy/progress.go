package policy

import (
	"cmp"
	"maps"
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Knows reports whether the policy can tell yet if a job is held. A new leader must first hear from the directory.
func (p *Policy) Knows(j kernel.JobView) bool {
	r := p.numbered[j.Number()]
	return j.Ended() || r != nil && r.surveyed
}

// Progress describes a job, unless it has ended.
func (p *Policy) Progress(j kernel.JobView) (_ job.Progress, live bool) {
	r, now := p.numbered[j.Number()], p.fleet.now
	if r == nil || j.Ended() {
		return job.Progress{}, false
	}
	g := job.Progress{
		Note: r.note, Hold: holdOf(r), Parked: len(r.retries.parked), Cause: commonestCause(r),
		NoStore: !p.serving, NoDirectory: p.isAdrift(), NoKey: !r.admitted, NoInput: r.lacksInput(now),
		SinceGrant: now - r.grantedAt, Awaited: r.awaited, Late: r.late, Recalled: len(r.retries.recalls),
		Flow: job.Flow{
			Timed: r.timed(), GroupRate: r.results.PerSecond, CombineRate: r.combineResults.PerSecond,
			GroupTime: r.meanTask(), LongGroupTime: r.long, CombineTime: seconds(r.combineTime.Value),
			FreshFor: p.market.lastsFor(r), SinceFresh: now - r.drawnAt, FanIn: r.combiner.fanIn,
		},
	}
	g.Note.OpenedMs, g.Flow.Timed = cmp.Or(g.Note.OpenedMs, p.wallMs), g.Flow.Timed && g.SinceGrant < LostAfter+r.long && g.Flow.FreshFor != never
	if r.dataWait.lasts {
		g.HaveData, g.NeedData = r.dataWait.ready, r.dataWait.needed
	}
	if g.Hold == job.HoldOwners {
		g.Shortage = r.stall.describe()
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
	case !r.stall.stands && (r.awaited > 0 || r.Uncovered() > 0):
	case parked > 0 && parked >= int(r.Counts().Unsettled):
		if r.awaited == 0 {
			return job.HoldParked
		}
	case r.stall.stands && r.awaited <= r.late:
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
	if r.stall.stands {
		stuck = slices.AppendSeq(slices.AppendSeq(stuck, maps.Keys(r.retries.retrying)), maps.Keys(r.retries.recalls))
	}
	switch slices.Sort(stuck); {
	case giveUp:
		for _, task := range stuck {
			p.commands = p.commands.GiveUp(id, task, cmp.Or(commonestCause(r), exchange.Disowned))
		}
	case hold == job.HoldOwners:
		r.stall.raiseLimit()
	case hold == job.HoldParked:
		r.note.Retries++
		for _, task := range stuck {
			r.retries.review(task)
		}
	}
	r.stall.stands = false
	r.saveNote()
	return false
}
