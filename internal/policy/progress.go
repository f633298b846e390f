package policy

import (
	"cmp"
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/job"
)

// Knows reports whether the policy can tell yet if a job is held. A new leader must first hear from the directory,
// and a hold that begins or ends must be in the log.
func (p *Policy) Knows(j kernel.JobView) bool {
	r := p.numbered[j.Number()]
	return j.Ended() || r != nil && r.surveyed && r.holds.logged == r.note.HoldRecord
}

// Progress describes a job, unless it has ended.
func (p *Policy) Progress(j kernel.JobView) (_ job.Progress, live bool) {
	r, now := p.numbered[j.Number()], p.fleet.now
	if r == nil || j.Ended() {
		return job.Progress{}, false
	}
	suspended := p.Informed() && slices.Contains(p.suspended, r.order.ID)
	g := job.Progress{
		Note: r.note, Hold: r.holds.logged.Standing(r.Findings()), Parked: len(r.retries.parked), Cause: r.commonestCause(),
		Mustering: p.mustering, Doubted: slices.Contains(p.doubted, r.order.ID), Suspended: suspended, NoMemory: !suspended && slices.Contains(p.crowding, r.order.ID),
		NoStore: !p.serving, NoDirectory: p.isAdrift(), NoKey: !r.admitted, NoInput: r.lacksInput(now),
		ResultsWait: r.resultsWait, Unbegun: r.waiting[unbegun], Sending: r.waiting[sending],
		SinceGrant: now - r.grantedAt, Awaited: r.awaited, Late: r.late, Recalled: len(r.retries.recalls),
		Flow: job.Flow{
			Timed: r.timed() && now >= r.ratedFrom, GroupRate: r.results.PerSecond, CombineRate: r.combineResults.PerSecond,
			GroupTime: scale(r.meanTask(), r.serialShare()), LongGroupTime: scale(r.long, r.serialShare()), CombineTime: seconds(r.combineTime.Value),
			FreshFor: p.market.lastsFor(r), SinceFresh: now - r.drawnAt, FanIn: r.combiner.fanIn,
		},
	}
	g.Note.OpenedMs, g.Flow.Timed = cmp.Or(g.Note.OpenedMs, p.wallMs), g.Flow.Timed && g.SinceGrant < LostAfter+r.long && g.Flow.FreshFor != never
	g.Note.HoldRecord = r.holds.logged
	if g.Hold != "" {
		g.Parked = max(g.Parked, g.Note.Parked)
	}
	g.Busy, g.Shunned = r.stall.waitsItsTurn, now < r.shunnedUntil && now >= r.flowingUntil
	g.Unproven = r.budget.unproven
	if r.dataWait.lasts {
		g.HaveData, g.NeedData = r.dataWait.ready, r.dataWait.needed
	}
	if g.Hold == job.HoldOwners {
		g.Shortage = r.stall.describe(&r.dataWait)
	}
	if g.Hold == job.HoldParked {
		g.ParkedLack = r.retries.parkedLack()
	}
	g.Troubled = len(r.tasks.troubled)
	return g, true
}
