package control

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// This file shows a job's slices to its customer as one job.

// A sliceView is one slice's part in a status.
type sliceView struct {
	status       api.JobStatus
	awaitsRuling bool
}

// viewsOf makes do without a lost archive while other slices run, which their customer must still be able to watch, resume and cancel.
func (c *caller) viewsOf(ctx context.Context, all sliced, ask func(slice ident.Job) query) ([]sliceView, error) {
	return eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (v sliceView, err error) {
		var found finding
		v.status, found, err = c.statusOfSlice(ctx, slice.Order.ID, ask(slice.Order.ID))
		if slice.Archive != nil && api.CodeOf(err) == api.Damaged && all.isLive() {
			v.status.Status = *cmp.Or(slice.Archive.Status, &job.Status{State: job.Finished, Terms: slice.Order.Terms, Stored: slice.Order.Terms.Groups})
			v.status.ExposureIncomplete, err = true, nil
		}
		v.awaitsRuling = found.AwaitsRuling
		return v, err
	})
}

// isOutOfStep reports whether the slices lack a ruling or a cancellation that the status must count.
func isOutOfStep(views []sliceView) bool {
	isIn := func(states ...job.State) bool {
		return slices.ContainsFunc(views, func(v sliceView) bool { return slices.Contains(states, v.status.State) })
	}
	return isIn(job.Cancelled) && isIn(job.Running, job.Held) || slices.ContainsFunc(views, func(v sliceView) bool { return v.awaitsRuling })
}

// stopForHold has the running slices stop before a status shows that another holds their job, and returns all as they then are.
// The feed keeps them stopped, but would take up to a second to reach them.
func (c *caller) stopForHold(ctx context.Context, all sliced, views []sliceView) ([]sliceView, error) {
	records, running := make([]record, len(views)), map[ident.Job]bool{}
	for i, v := range views {
		records[i].Status = v.status.Status
		if v.status.State == job.Running {
			running[all[i].Order.ID] = true
		}
	}
	if len(running) == 0 || !slices.ContainsFunc(records, func(r record) bool { return jobstatus.StopsOthers(&r.Status) }) {
		return views, nil
	}
	if _, kept := c.aligner.busy.Load(all[0].Order.ID); kept {
		c.aligner.waiting.Store(all[0].Order.ID, waitingFor(all, records))
	}
	if _, err := c.viewsOf(ctx, all, func(slice ident.Job) query { return query{Wait: running[slice]} }); err != nil {
		return nil, err
	}
	return c.viewsOf(ctx, all, onlyRead)
}

// wholeStatus also returns the slices' own.
func (c *caller) wholeStatus(ctx context.Context, all sliced, ask func(slice ident.Job) query) (api.JobStatus, []sliceView, error) {
	views, err := c.viewsOf(ctx, all, ask)
	if err == nil && isOutOfStep(views) {
		if _, err = c.align(ctx, all); err == nil {
			views, err = c.viewsOf(ctx, all, onlyRead)
		}
	}
	if err == nil {
		views, err = c.stopForHold(ctx, all, views)
	}
	if err != nil {
		return c.bareStatus(all), nil, err
	}
	status := joinStatuses(all, views)
	err = c.addExposure(ctx, all, views, &status)
	c.nameWholeShortfall(ctx, all.whole(), &status)
	c.addProspects(ctx, all.whole(), &status)
	c.addNames(&all[0], &status)
	return status, views, err
}

// bareStatus is what a list of jobs shows beside the problem of one that cannot be read.
func (c *caller) bareStatus(all sliced) (status api.JobStatus) {
	if len(all) > 0 {
		status = api.JobStatus{ID: all[0].Order.ID, Name: all[0].Name, Shard: all[0].Shard, Manifest: all[0].Order.Manifest}
		c.addNames(&all[0], &status)
	}
	return status
}

func onlyRead(ident.Job) query { return query{} }

func joinStatuses(all sliced, views []sliceView) api.JobStatus {
	status := views[0].status
	lacksCharges := false
	for i, v := range views {
		own, order := &v.status, &all[i].Order
		status.Slices = append(status.Slices, api.SliceStatus{
			ID: own.ID, Shard: own.Shard, Manifest: own.Manifest, First: order.Slice.First, Groups: order.Terms.Groups,
			Stored: own.Stored, Cap: order.Terms.Cap, State: own.State, Archived: own.Archived, Settled: own.Settled,
		})
		status.Archived, status.ArchivedMs = status.Archived && own.Archived, max(status.ArchivedMs, own.ArchivedMs)
		status.ManifestLost = status.ManifestLost || own.ManifestLost
		status.ExposureIncomplete, status.ReadersIncomplete = status.ExposureIncomplete || own.ExposureIncomplete, status.ReadersIncomplete || own.ReadersIncomplete
		lacksCharges = lacksCharges || own.LacksCharges()
		if i > 0 {
			status.LatestLimit += own.LatestLimit
		}
	}
	status.Status = all.join(func(i int) job.Status { return views[i].status.Status })
	status.ChargesKept = status.ReadersIncomplete && !lacksCharges
	if !status.Archived {
		status.ArchivedMs = 0
	}
	return status
}

// nameWholeShortfall puts the whole job's numbers in the place of a slice's, if the fleet has been too small from the start.
func (c *caller) nameWholeShortfall(ctx context.Context, whole *directory.Job, s *api.JobStatus) {
	if s.Hold != job.HoldOwners || s.Reads > 0 {
		return
	}
	plan, err := c.plan(ctx, api.PlanRequest{Terms: s.Terms, InputBytes: whole.Order.InputBytes})
	if err == nil && plan.OwnersMissing == s.OwnersMissing {
		s.Reason = jobstatus.LacksOwners(plan, s.Terms.Readers)
	}
}

// resumeWhole answers each slice that has the job's hold, and spares the others from asking the same.
// The notice stays as it is, so a repeat finishes what a crash has cut short.
func (c *caller) resumeWhole(ctx context.Context, all sliced, request api.ResumeRequest) (api.JobStatus, error) {
	status, views, err := c.wholeStatus(ctx, all, onlyRead)
	if err != nil || status.State != job.Held || status.Notice != request.Notice {
		return status, err
	}
	answers := map[ident.Job]query{}
	for _, v := range views {
		if own := &v.status; jobstatus.IsAnswered(&status.Status, &own.Status) {
			answers[own.ID] = query{Resume: &api.ResumeRequest{Job: own.ID, Notice: own.Notice, GiveUp: request.GiveUp}}
		} else if status.Hold == job.HoldFailing || status.Liftable && !request.GiveUp {
			answers[own.ID] = query{Consent: status.Hold}
		}
	}
	status, _, err = c.wholeStatus(ctx, all, func(slice ident.Job) query { return answers[slice] })
	if err == nil {
		_, err = c.align(ctx, all) // The slices that waited go on.
	}
	return status, err
}
