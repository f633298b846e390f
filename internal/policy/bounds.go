package policy

import (
	"capline/internal/kernel"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Bounds tells what limits a job's speed, or returns nil if it has ended. It goes over a sample of the owners, so it is not for lists of jobs.
func (p *Policy) Bounds(j kernel.JobView) *job.Bounds {
	r := p.numbered[j.Number()]
	if r == nil || j.Ended() {
		return nil
	}
	b := &job.Bounds{
		FreshCards: r.FreshLeft(), Customers: len(p.market.used), First: r.first && r.FreshLeft() > 0,
		Attempts: r.awaited, Late: r.late, SpareReads: max(0, r.budget.spare),
		Unanswered: len(r.lots.byTask) - r.lots.inStage[untakeable] + len(r.retries.recalls), Untakeable: r.lots.inStage[untakeable],
	}
	if b.FreshCards > 0 {
		b.DueShare = p.market.due(r.order.Customer) * p.market.partOf(r)
	}
	if cores := r.cores(); cores > 0 {
		b.Share = cores / max(cores, p.market.allCores)
	}
	r.countOwners(b)
	return b
}

func (r *run) countOwners(b *job.Bounds) {
	s, f, looked := r.budget.setting, r.fleet, 0
	counts := [...]*int{&b.AtLimit, &b.Gone, &b.LackMemory, &b.LackData, &b.AtAllowance}
	hindrance := func(e ident.Enrollment) *int {
		switch {
		case !s.hasRoom(e) && r.Limit() > 0:
			return &b.AtLimit
		case f.hasLeft(e):
			return &b.Gone
		case !s.mayBeLargeEnough(e):
			return &b.LackMemory
		case !r.terms.Function.Data.IsZero() && !f.anyMachine(e, func(m *machine) bool { return m.hasDataOf(r.liveJob) }):
			return &b.LackData
		case b.FreshCards > 0 && r.window.allowance(e) == 0:
			return &b.AtAllowance
		}
		return new(int)
	}
	for e := range s.someReachable(ownersPerSurvey) {
		if r.Admits(e) {
			*hindrance(e)++
			looked++
		}
	}
	b.Owners, b.Sampled = looked, len(r.pool().reachable) > ownersPerSurvey
	if !b.Sampled {
		return
	}
	b.Owners = r.unexcluded(r.pool().reachable)
	for _, count := range counts {
		*count = *count * b.Owners / max(1, looked)
	}
}
