package control

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A proposal is the owner that a merge would make.
type proposal struct {
	members []ident.Enrollment
	tags    job.Tags
	// cleared has the jobs that ended while it had their tags.
	cleared []ident.Job
	// stands tells that they are one owner already.
	stands bool
}

// tagsFor leaves nothing lacking if the merge would not be recorded, and so would find nothing new.
func (p *proposal) tagsFor(run *job.Order) job.Tags {
	if p.stands || slices.Contains(p.cleared, run.ID) {
		return run.Terms.Readers.Require
	}
	return p.tags
}

// previewMerge works out what a merge would do to the next page of uploads, the ended ones too.
func (c *caller) previewMerge(ctx context.Context, request api.PreviewRequest) (page api.PreviewPage, err error) {
	if err := checkBatch(request.Names, 0); err != nil {
		return page, err
	}
	var p proposal
	var owners *directory.MergedOwners
	var all uploadsToPreview
	c.directory.Inspect(func(state *directory.State) {
		var merge roster.Merge
		if merge, err = state.Resolve(directory.Merge{Seen: c.seen, Names: request.Names}); err != nil {
			return
		}
		p.members, owners = state.Union(merge), c.mergedOwners(state)
		p.tags, p.stands = state.CommonTags(p.members), len(state.Union(merge[:1])) == len(p.members)
		p.cleared, page.Names = state.Cleared(p.members), state.Names(p.members)
		all = c.uploadsFrom(state, request.From)
	})
	if err != nil {
		return page, err
	}
	byUpload, err := fillPage(ctx, all.uploads, func(ctx context.Context, id ident.Job) ([]api.JobEffect, int, error) {
		effects, err := c.previewUpload(ctx, all.inputs[id], owners, &p)
		return effects, len(effects) * effectBytes, err
	})
	for _, effect := range slices.Concat(byUpload...) {
		at, known := all.place[effect.Job]
		if !known { // It is a rerun that has opened since.
			at = len(all.place)
		}
		page.Effects = append(page.Effects, api.PlacedEffect{Place: at, Effect: effect})
	}
	if len(byUpload) < len(all.uploads) {
		page.Next = request.From + len(byUpload)
	}
	return page, err
}

type uploadsToPreview struct {
	uploads []listed
	// inputs has each upload's slices, and place numbers all jobs.
	inputs map[ident.Job][]ident.Job
	place  map[ident.Job]int
}

// uploadsFrom lists the uploads after the first so many. Deleted ones keep their places, and so does one of which a restore found only a part.
func (c *caller) uploadsFrom(state *directory.State, from int) uploadsToPreview {
	all := uploadsToPreview{inputs: map[ident.Job][]ident.Job{}, place: map[ident.Job]int{}}
	for j := range c.visibleJobs(state) {
		all.place[j.Order.ID] = len(all.place)
		upload := j.Order.WholeID()
		if first, known := state.Job(upload); known {
			upload = first.Order.Input()
		}
		if all.inputs[upload] == nil {
			all.uploads = append(all.uploads, listed{upload, listedOf(j).groups})
		}
		if input := j.Order.Input(); !slices.Contains(all.inputs[upload], input) {
			all.inputs[upload] = append(all.inputs[upload], input)
		}
	}
	all.uploads = all.uploads[max(0, min(from, len(all.uploads))):]
	return all
}

// effectBytes is about what an effect takes in a reply.
const effectBytes = 300

// previewUpload returns the effects on all runs of a job's documents. It opens no archive of an upload that the owner cannot have read.
func (c *caller) previewUpload(ctx context.Context, inputs []ident.Job, owners *directory.MergedOwners, p *proposal) ([]api.JobEffect, error) {
	var runsBySlice [][]directory.Job
	c.directory.Inspect(func(state *directory.State) {
		for _, input := range inputs {
			runsBySlice = append(runsBySlice, state.Runs(input))
		}
	})
	runsBySlice = slices.DeleteFunc(runsBySlice, func(runs []directory.Job) bool {
		return !slices.ContainsFunc(runs, func(run directory.Job) bool { return !run.Place.Gone() }) ||
			!slices.ContainsFunc(runs, func(run directory.Job) bool { return owners.MayHaveRead(&run, p.members) || mayBeCutShort(&run) })
	})
	bySlice, err := eachSlice(ctx, runsBySlice, func(ctx context.Context, runs *[]directory.Job) ([]api.JobEffect, error) {
		return c.previewRuns(ctx, *runs, p)
	})
	if err != nil {
		return nil, err
	}
	return c.joinEffects(ctx, slices.DeleteFunc(slices.Concat(bySlice...), func(e api.JobEffect) bool { return e.Exposure == 0 && e.Problem == "" && !e.Partial }), p)
}

func mayBeCutShort(run *directory.Job) bool {
	return run.EndUnconfirmed || run.Archive != nil && (run.Archive.Status == nil || job.EndedByRestore(run.Archive.Status.Reason))
}

// previewRuns gives each run of an upload the exposure and the forbidden reader of them all, as its status would.
func (c *caller) previewRuns(ctx context.Context, runs []directory.Job, p *proposal) (effects []api.JobEffect, _ error) {
	var exposure uint32
	var forbidden, partial bool
	c.directory.Inspect(func(state *directory.State) { partial = !state.KnowsEveryRun(runs[0].Order.Input()) })
	counted := 0 // how many of the runs exposure covers
	for at := range runs {
		if runs[at].Place.Gone() || !c.began(&runs[at]) {
			continue
		}
		effect, status, err := c.previewRun(ctx, &runs[at], p)
		if api.CodeOf(err) == api.NotFound {
			runs[at].Place = directory.Deleted
			continue
		} else if err != nil {
			return nil, err
		}
		partial = partial || effect.Problem != "" || runs[at].EndUnconfirmed || job.EndedByRestore(status.Reason)
		if effects, forbidden = append(effects, effect), forbidden || effect.ForbiddenGroups > 0; status.Stored > 0 {
			exposure, counted = max(exposure, effect.Exposure), at+1
		}
	}
	if len(effects) == 0 {
		return nil, nil
	}
	later, err := c.grantsByLatest(ctx, runs[counted:], p.members)
	for at := 0; at < len(runs) && err == nil && !forbidden; at++ {
		if run := &runs[at]; !hasRecord(run) && !run.Order.Terms.Readers.IsZero() {
			var inferred bool
			forbidden, inferred, err = c.wouldBeForbidden(ctx, runs, at, p)
			partial = partial || inferred && !forbidden && c.began(run)
		}
	}
	if err != nil && api.CodeOf(err) != api.Damaged {
		return nil, unlessDeleted(err)
	}
	exposure = max(exposure, uint32(len(later.To(p.members))))
	for i := range effects {
		e := &effects[i]
		// A rerun that has yet to inherit its charges is held once it has.
		e.Holds = e.Holds || !e.State.Ended() && exposure > max(e.Exposure, e.Cap)
		e.Exposure, e.Forbidden, e.Partial = exposure, forbidden, partial || later.partial
		if err != nil && e.Problem == "" {
			e.Problem = err.Error()
		}
	}
	return effects, nil
}

func (c *caller) previewRun(ctx context.Context, run *directory.Job, p *proposal) (api.JobEffect, job.Status, error) {
	var q query // A job that a restore lost has only a status.
	if hasRecord(run) {
		q = query{Preview: p.members, PreviewTags: p.tagsFor(&run.Order)}
	}
	_, found, err := c.ask(ctx, run.Order.ID, q)
	if !hasRecord(run) {
		found.Effect.Cap = run.Order.Terms.Cap
	}
	effect := api.JobEffect{Job: run.Order.ID, Name: run.Name, State: found.Status.State, MergeEffect: found.Effect}
	if soFar := found.Status.Terms.CapInForce(true, found.Status.Stored); !effect.State.Ended() && soFar < effect.Cap {
		effect.CapSoFar = &soFar
	}
	if api.CodeOf(err) == api.Damaged {
		effect.Problem, err = err.Error(), nil
	}
	c.directory.Inspect(func(state *directory.State) { effect.Customer = state.Account(directory.Customer, run.Customer).Name })
	return effect, found.Status, err
}

func (c *caller) wouldBeForbidden(ctx context.Context, runs []directory.Job, at int, p *proposal) (forbidden, inferred bool, _ error) {
	readers := runs[at].Order.Terms.Readers
	h, err := c.handoutOf(ctx, &runs[at])
	if inferred = isLostRecord(err); inferred {
		h, readers, err = c.inferHandout(ctx, runs, at, p.members)
	}
	if err != nil {
		return false, inferred, err
	}
	_, forbidden = h.Judge(readers, p.members, p.tagsFor(&runs[at].Order))
	return forbidden, inferred, nil
}

// joinEffects makes one effect of those that a merge would have on each run's slices.
func (c *caller) joinEffects(ctx context.Context, effects []api.JobEffect, p *proposal) (joined []api.JobEffect, _ error) {
	place := map[ident.Job]int{}
	for _, e := range effects {
		bound, _, err := c.find(e.Job)
		if err != nil || bound.Order.Slice.IsZero() {
			joined = append(joined, e)
			continue
		}
		id := bound.Order.WholeID()
		if _, begun := place[id]; !begun {
			place[id], joined = len(joined), append(joined, api.JobEffect{Job: id, Name: e.Name, Customer: e.Customer})
		}
		sum := &joined[place[id]]
		sum.Exposure, sum.Dependent, sum.ForbiddenGroups = sum.Exposure+e.Exposure, sum.Dependent+e.Dependent, sum.ForbiddenGroups+e.ForbiddenGroups
		sum.Cap, sum.Forbidden, sum.Partial, sum.Problem = bound.Order.Slice.Cap, sum.Forbidden || e.Forbidden, sum.Partial || e.Partial, cmp.Or(sum.Problem, e.Problem)
	}
	for id, at := range place {
		status, err := c.statusAfter(ctx, id, nil)
		if e := &joined[at]; err == nil && e.ForbiddenGroups > 0 {
			var groups []uint32
			groups, err = c.givenUnderTags(ctx, id, p.members)
			e.ForbiddenGroups = max(e.ForbiddenGroups, uint32(len(groups)))
		}
		if code := api.CodeOf(err); code == api.Damaged || code == api.NotFound {
			joined[at].Problem = cmp.Or(joined[at].Problem, err.Error())
		} else if err != nil {
			return nil, err
		} else {
			judgeEffect(&joined[at], &status.Status, p.members)
		}
	}
	return joined, nil
}

func judgeEffect(e *api.JobEffect, s *job.Status, members []ident.Enrollment) {
	isNews := func(groups uint32, forbidden bool) bool {
		_, news := job.AddOverrun(s.Overruns, job.Overrun{Enrollments: members, Groups: make([]uint32, groups), Forbidden: forbidden})
		return news
	}
	e.State, e.Cap = s.State, s.CapInForce()
	e.Holds = !s.State.Ended() && (e.Exposure > e.Cap && isNews(e.Exposure, false) || e.ForbiddenGroups > 0 && isNews(e.ForbiddenGroups, true))
	if soFar := s.Terms.CapInForce(true, s.Stored); !s.State.Ended() && soFar < e.Cap {
		e.CapSoFar = &soFar
	}
}
