package control

import (
	"context"
	"fmt"
	"slices"

	"capline/internal/base/words"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// addProspects gives a job that stands still what the plans say of it, so that its status and they have one answer.
// It adds nothing if a plan cannot be made just now.
func (c *caller) addProspects(ctx context.Context, bound *directory.Job, s *api.JobStatus) {
	switch {
	case s.Needs != "" && (s.Hold == job.HoldFailing || s.Hold == job.HoldParked):
		if plan, err := c.weighRerun(ctx, api.PlanRerunRequest{Job: s.ID, Terms: s.Terms, Groups: lackingGroups(s.Status)}); err == nil && plan.OwnersMissing > 0 {
			s.RerunOwnersMissing = plan.OwnersMissing
			s.Reason += "; the owners have too little room left for a rerun, which would be held for " + words.Count(plan.OwnersMissing, "more owner")
		}
	// The shard learns what machines lend only as they bid, and the directory has heard them all.
	case s.Rerun == nil && s.Grants == 0 && (s.Stalled || s.Hold == job.HoldOwners):
		plan, err := c.plan(ctx, api.PlanRequest{Terms: s.Terms, InputBytes: bound.Order.InputBytes})
		if err == nil && plan.OwnersMissing > 0 && plan.OwnersTooSmall > 0 {
			s.State, s.Hold, s.Stalled, s.Liftable, s.OwnersMissing = job.Held, job.HoldOwners, false, false, plan.OwnersMissing
			s.Reason = fmt.Sprintf("%s (the machines of %d others lack the memory or disk: see --function-memory and --data)", plan.Shortfall(), plan.OwnersTooSmall)
		}
	}
}

// lackingGroups counts those that a rerun of what a job lacks would run. One that is both failed and in doubt counts twice.
func lackingGroups(s job.Status) uint32 {
	doubted := slices.DeleteFunc(slices.Concat(s.Dependent, s.Disputed), ident.Task.IsCombine)
	return min(s.Terms.Groups, s.Terms.Groups-s.Skipped-s.Accepted+s.Faulty+uint32(len(doubted)))
}
