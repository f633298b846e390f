package control

import (
	"context"
	"slices"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// outlookPatience bounds what an outlook adds to the wait for a status.
const outlookPatience = 5 * time.Second

// addOutlook tells of a job that ended without some sound results whether a later run has them, or a rerun would have room.
// It reads further archives, so a list of jobs goes without. It adds nothing that cannot be read just now.
func (c *caller) addOutlook(ctx context.Context, s *api.JobStatus) {
	lacking := lackingGroups(s.Status)
	if !s.State.Ended() || lacking == 0 || s.Reads == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, outlookPatience)
	defer cancel()
	s.WholeRun = c.wholeRunAfter(ctx, s)
	if s.WholeRun != (ident.Job{}) {
		return
	}
	if plan, err := c.weighRerun(ctx, api.PlanRerunRequest{Job: s.ID, Terms: s.Terms, Groups: lacking}); err == nil {
		s.RerunOwnersMissing = plan.OwnersMissing
	}
}

// wholeRunAfter returns the latest run of a job's documents that came after it and lacks nothing, if there is one.
func (c *caller) wholeRunAfter(ctx context.Context, s *api.JobStatus) ident.Job {
	input := s.ID
	if s.Rerun != nil {
		input = s.Rerun.Input
	}
	var runs []directory.Job
	c.directory.Inspect(func(state *directory.State) { runs = state.Runs(input) })
	for _, run := range slices.Backward(runs) {
		if run.Order.ID == s.ID {
			break
		}
		if later, err := c.statusAfter(ctx, run.Order.ID, nil); err == nil && later.State == job.Finished && lackingGroups(later.Status) == 0 {
			return later.ID
		}
	}
	return ident.Job{}
}
