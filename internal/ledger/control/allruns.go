package control

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A count is what owners have read of an upload, over all its runs.
type count struct {
	// run is the one whose record it comes from. Of its finding, only what is about exposure holds for the other runs.
	run ident.Job
	finding
	runs       int
	latestGone bool
	// partial tells that the cluster has lost part of the record.
	partial bool
	// inherited is for the status of a rerun that completes another job.
	inherited doubts
	// forbidden has those findings of the other runs. Each run answers for them by its own terms, so none has them all.
	forbidden []job.Overrun
	// unsure tells that a run whose own record is lost may have more of them.
	unsure bool
}

var errBeingDeleted = api.Errorf(api.Unavailable, "a run of the job's documents is just being deleted")

// unlessDeleted has a call repeated that missed a run, which the directory had when the call began.
func unlessDeleted(err error) error {
	if api.CodeOf(err) == api.NotFound {
		return errBeingDeleted
	}
	return err
}

// countAllRuns goes to the latest run that has a record, since each inherits all that was given out before it.
// own is what the job itself gave for the query.
func (c *caller) countAllRuns(ctx context.Context, bound *directory.Job, q query, own finding) (all count, err error) {
	var runs []directory.Job
	var merged uint64
	c.directory.Inspect(func(state *directory.State) {
		runs, merged, all.partial = state.Runs(bound.Order.Input()), state.LastMerging(), !state.KnowsEveryRun(bound.Order.Input())
	})
	all.latestGone = runs[len(runs)-1].Place.Gone()
	if all.runs = len(runs); q.statusOnly() {
		if all.inherited, err = c.inheritedDoubts(ctx, bound); err != nil {
			return all, err
		}
		if all.forbidden, all.unsure, err = c.forbiddenInOtherRuns(ctx, bound, &own.Status, runs, merged); err != nil {
			return all, err
		}
	}
	for _, run := range slices.Backward(runs) {
		switch all.run = run.Order.ID; {
		case !c.began(&run):
			continue
		case all.run == bound.Order.ID:
			all.finding, err = own, nil
		case run.Place == directory.Live:
			// The job's own record may have a merge that this run's shard has yet to apply.
			if err = c.directory.AwaitShard(ctx, run.Shard, merged); err == nil {
				_, all.finding, err = c.ask(ctx, all.run, q)
			}
		case run.Place == directory.Archived:
			all.finding, err = c.askOnce(ctx, &run, q)
		default:
			all.finding, err = c.once(ctx, recount{run: all.run}, func(ctx context.Context) (finding, error) {
				return c.countCharges(ctx, &run, bound.Order.Slice.Whole(bound.Order.Terms).Cap)
			})
		}
		all.partial = all.partial || run.EndUnconfirmed || job.EndedByRestore(all.Status.Reason)
		switch {
		case isLostRecord(err):
			all.partial = true
		case api.CodeOf(err) == api.NotFound:
			return all, errBeingDeleted
		case err != nil || all.Status.Stored > 0:
			return all, err
		}
	}
	all.run, all.finding = bound.Order.ID, own
	return all, nil
}

// show puts the exposure over all runs in the place of a job's own.
func (all *count) show(status *api.JobStatus) {
	status.Runs, status.ExposureIncomplete, status.LatestDeleted = all.runs, all.partial || all.unsure, all.latestGone
	status.ReadersIncomplete, status.ChargesKept = all.unsure, all.unsure && !all.partial
	if all.runs > 1 {
		status.Overruns = foundIn(status.ID, status.Overruns)
	}
	status.Dependent, status.Disputed = slices.Concat(status.Dependent, all.inherited.dependent), slices.Concat(status.Disputed, all.inherited.disputed)
	if s := &all.Status; all.run != status.ID {
		if status.CountedIn = all.run; s.State == job.Running || s.State == job.Held {
			status.LatestLimit = s.Limit
		}
		status.Reads, status.Owners, status.LargestExposure, status.Overruns = s.Reads, s.Owners, s.LargestExposure, append(job.OverCap(s.Overruns), job.Forbidden(status.Overruns)...)
		// A rerun deals nothing until it has inherited the charges, and these will then hold it.
		if status.State == job.Running && len(job.OverCap(s.Overruns)) > 0 {
			status.State, status.Hold = job.Held, job.HoldOverrun
			status.Reason = "earlier runs gave one owner more than the cap; the job can be resumed without that owner once the ledger has read their charges"
		}
	}
	status.Overruns = job.WithForbidden(status.Overruns, all.forbidden)
}

// countCharges counts, for owners as they are known now, what a deleted run left.
func (c *caller) countCharges(ctx context.Context, run *directory.Job, capGroups uint32) (found finding, _ error) {
	owners, groups := c.presentOwners(), map[ident.Enrollment][]uint32{}
	stored, err := c.readCharges(ctx, run, func(group uint32, readers []ident.Enrollment) {
		for _, e := range readers {
			owner := owners.Owner(e)
			if given := groups[owner]; len(given) == 0 || given[len(given)-1] != group {
				groups[owner] = append(given, group)
			}
		}
	})
	if err != nil {
		return found, err
	}
	s := &found.Status
	s.Stored, s.Owners = stored, uint32(len(groups))
	var exposures []job.Exposure
	for _, owner := range slices.Sorted(maps.Keys(groups)) {
		given := groups[owner]
		exposure := uint32(len(given))
		exposures = append(exposures, job.Exposure{Owner: owner, Groups: exposure})
		if s.Reads, s.LargestExposure = s.Reads+uint64(exposure), max(s.LargestExposure, exposure); exposure > capGroups {
			s.Overruns = append(s.Overruns, job.Overrun{Owner: owner, Enrollments: owners.Members(owner), Groups: given})
		}
	}
	found.Exposures = tallyOf(slices.Values(exposures))
	return found, nil
}

// exposed has the exposures in a slice's own record, and in that of its latest run.
type exposed struct {
	own, latest finding
	// lost tells that neither can be read.
	lost bool
}

func (c *caller) exposuresOfSlice(ctx context.Context, slice *directory.Job) (exposed, error) {
	own, err := c.askOnce(ctx, slice, query{Exposures: true})
	if err != nil {
		return exposed{}, err
	}
	all, err := c.countAllRuns(ctx, slice, query{Exposures: true}, own)
	return exposed{own: own, latest: all.finding}, err
}

func (c *caller) exposuresBySlice(ctx context.Context, id ident.Job) (sliced, []exposed, error) {
	all, err := c.slicesOf(id)
	if err != nil {
		return nil, nil, err
	}
	parts, err := eachSlice(ctx, all, c.exposuresOfSlice)
	return all, parts, err
}

// exposuresOf returns a job's terms and counts, and what each owner has read over all runs of its documents.
func (c *caller) exposuresOf(ctx context.Context, id ident.Job) (job.Status, []job.Exposure, error) {
	all, parts, err := c.exposuresBySlice(ctx, id)
	if err != nil {
		return job.Status{}, nil, err
	}
	return all.join(func(i int) job.Status { return parts[i].own.Status }), sumExposures(parts, c.presentOwners()), nil
}

// planRerun weighs a further run against the room that the owners seen in the last day have left.
func (c *caller) planRerun(ctx context.Context, request api.PlanRerunRequest) (job.RerunPlan, error) {
	if err := request.Terms.Validate(); err != nil {
		return job.RerunPlan{}, api.Errorf(api.Invalid, "%v", err)
	}
	if refusal := request.Terms.Refusal(); refusal != "" {
		return job.RerunPlan{}, api.Errorf(api.Refused, "%s", refusal)
	}
	if err := c.checkKnown(request.Terms.Readers); err != nil {
		return job.RerunPlan{}, err
	}
	if err := c.checkRunsEnded(ctx, request.Job); err != nil {
		return job.RerunPlan{}, err
	}
	return c.weighRerun(ctx, request)
}

func (c *caller) weighRerun(ctx context.Context, request api.PlanRerunRequest) (job.RerunPlan, error) {
	all, parts, err := c.exposuresBySlice(ctx, request.Job)
	if err != nil {
		return job.RerunPlan{}, err
	}
	exposures := sumExposures(parts, c.presentOwners())
	var online []job.Exposure
	owners, left, shutOut := c.ownersFor(request.Terms, all.whole().Order.InputBytes)
	c.directory.Inspect(func(state *directory.State) {
		exposures = slices.DeleteFunc(exposures, func(e job.Exposure) bool {
			return !state.Seen(e.Owner) || left.Has(e.Owner) || !state.MayRead(request.Terms.Readers, e.Owner)
		})
		online = slices.DeleteFunc(slices.Clone(exposures), func(e job.Exposure) bool { return !state.Reachable(e.Owner) })
	})
	plan := request.Terms.PlanRerun(request.Groups, left.LeftOf(owners.Seen), exposures)
	if err := weighSlices(&plan, request, all, parts, exposures); err != nil {
		return job.RerunPlan{}, err
	}
	plan.OwnersOffline = min(owners.Seen-owners.Reachable, plan.Owners) // As in plan, it errs toward fewer online.
	plan.NeedsOffline = plan.OwnersMissing == 0 && request.Terms.PlanRerun(request.Groups, plan.Owners-plan.OwnersOffline, online).OwnersMissing > 0
	plan.OwnersTooSmall, plan.OwnersUntried, plan.OwnersShutOut = len(left.Small), left.Untried, shutOut
	return plan, nil
}

// weighSlices has a plan go by its neediest slice, since each must finish within its own share of the cap. readers are the plan's owners who have read any.
func weighSlices(plan *job.RerunPlan, request api.PlanRerunRequest, all sliced, parts []exposed, readers []job.Exposure) error {
	if len(all) == 1 || request.Terms.Groups != all[0].Order.Slice.Groups {
		return nil
	}
	for i := range all {
		terms := request.Terms.OfSlice(all[i].Order.Terms.Groups, all[i].Order.Terms.Documents)
		if refusal := terms.Refusal(); refusal != "" {
			return api.Errorf(api.Refused, "%s has only its share of the cap, and there %s", nameOf(&all[i].Order), refusal)
		}
		groups := terms.Groups
		if len(request.SliceGroups) == len(all) {
			groups = min(groups, request.SliceGroups[i])
		} else if request.Groups < request.Terms.Groups {
			groups -= min(groups, request.Terms.Groups-request.Groups) // This is the fewest that it can have.
		}
		if groups == 0 {
			continue
		}
		read := slices.DeleteFunc(slices.Collect(exposuresIn(parts[i].latest.Exposures)), func(e job.Exposure) bool {
			_, counts := slices.BinarySearchFunc(readers, e.Owner, func(r job.Exposure, owner ident.Enrollment) int { return cmp.Compare(r.Owner, owner) })
			return !counts
		})
		own := terms.PlanRerun(groups, plan.Owners, read)
		plan.OwnersMissing = max(plan.OwnersMissing, own.OwnersMissing)
		if own.RoomFor != job.Unlimited && (plan.RoomFor == job.Unlimited || own.RoomFor < plan.RoomFor) {
			plan.RoomFor = own.RoomFor
		}
	}
	return nil
}

// checkRunsEnded refuses to plan a rerun that would be refused, or whose room is still shrinking.
func (c *caller) checkRunsEnded(ctx context.Context, id ident.Job) error {
	bound, _, err := c.find(id)
	if err != nil {
		return err
	}
	input, err := c.status(ctx, api.JobRef{Job: bound.Order.Input()})
	if err != nil {
		return err
	}
	var latest sliced
	c.directory.Inspect(func(state *directory.State) {
		for _, slice := range state.Slices(input.ID) {
			runs := state.Runs(slice.Order.ID)
			latest = append(latest, runs[len(runs)-1])
		}
	})
	for i := range latest {
		if err := c.checkEnded(ctx, &latest[i]); err != nil {
			return err
		}
	}
	if input.Released || input.LacksCharges() || input.Stored < input.Terms.Groups {
		return api.Errorf(api.Refused, "the documents of job %s cannot be run again, since they were not uploaded whole, were sent again, or lost their record in a restore: "+finishLocally, input.ID)
	}
	return nil
}
