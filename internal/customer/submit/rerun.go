package submit

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/upload"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// RerunOptions say how to run a job's documents again. What is left zero stays as in that job, and so does the cap.
type RerunOptions struct {
	// Name is a label, which the operator can see.
	Name string
	// Function changes the limits and sizes that it sets, for Module or the job's own. With no Module, one that sets
	// nothing but a Cost is the built-in classifier.
	Function *spec.Spec
	Module   []byte
	// FormerModules are as in a Request.
	FormerModules []string
	// Data is what the module reads. With no Module it takes the place of the job's data, for the job's module.
	Data function.DataFile
	// Params are the module's parameters. As with Data, another Module does not get the job's.
	Params []byte
	// Failed runs only the groups that have a document whose label is missing or in doubt. The rerun's labels and summary
	// then include the job's for the rest, so its function must have the same fields.
	Failed bool
	// NoFamilies says that no unread column of the input holds families. A function that sees a group's documents together
	// needs it if `capline submit` did not ask, because its own function saw each alone.
	NoFamilies bool
	// SharedFamilies likewise says that a family's name means the same in all files of the input.
	SharedFamilies bool
	// SameMatters and OtherMatters answer for the jobs that have families under the names of this one's. Such a function needs that too,
	// if submit did not ask. The rows of a family that has members in a job of the same matter are Outdated.
	SameMatters, OtherMatters []ident.Job
	// Readers are further conditions. A rerun keeps those of every run before it, so it never admits more owners.
	Readers job.Readers
	// These are as in JobOptions. A NoCombine of false is its Combine.
	MergeMargin, Checks uint32
	NoCombine           *bool
	Weight              float64
}

func (o RerunOptions) noCombineAfter(j *jobdir.Job) bool {
	return *cmp.Or(o.NoCombine, new(!j.Terms().Combine))
}

func (o RerunOptions) answers() jobdir.Answers {
	return jobdir.Answers{NoFamilies: o.NoFamilies, SharedFamilies: o.SharedFamilies}
}

// A Rerun is a job that runs another's documents again.
type Rerun struct {
	Job    *jobdir.Job
	Status api.JobStatus
	// Existing tells that an earlier call made it.
	Existing bool
}

// Rerun runs the documents of a job again, with no upload. All their runs share one cap: what an owner read in any counts in all.
// Documents have one run at a time, so it is Refused until the last has ended.
//
// The rerun's folder goes beside the job's, and needs it. Repeating the call returns the same run, unless that was cancelled.
// It is Refused if that run's folder is elsewhere.
func (e *Engine) Rerun(ctx context.Context, j *jobdir.Job, options RerunOptions) (rerun Rerun, err error) {
	if err := checkRerunnable(j); err != nil {
		return rerun, err
	} else if err := e.checkRunNames(ctx, j, options.Name); err != nil {
		return rerun, err
	}
	record, err := rerunRecord(ctx, j, &options)
	if err != nil {
		return rerun, err
	}
	// Of two calls at once, the second finds the run that the first made.
	unlock, err := j.LockReruns(ctx)
	if err != nil {
		return rerun, err
	}
	defer unlock()
	if err := e.FetchReruns(ctx, j); err != nil {
		return rerun, err
	}
	if rerun, err = e.findFormerRerun(ctx, j, record, options); err != nil || rerun.Existing {
		return rerun, err
	}
	if rerun, err = e.findRerun(ctx, j, record, options.noCombineAfter(j)); err != nil || rerun.Existing {
		return rerun, err
	}
	if err := e.checkReading(ctx, j, record, options); err != nil {
		return Rerun{}, err
	}
	manifest, err := e.rerunManifest(ctx, j, &record, options)
	if err != nil {
		return Rerun{}, err
	}
	if rerun.Job == nil || rerun.Job.Terms().Readers != record.Terms.Readers {
		rerun.Job, err = j.NewRerun(record, options.Module, options.Data)
		if err != nil {
			return Rerun{}, err
		}
	}
	rerun.Status, err = e.openRerun(ctx, rerun.Job, manifest)
	return rerun, err
}

// checkReading refuses a function for which submit would have asked more about the job's input.
func (e *Engine) checkReading(ctx context.Context, j *jobdir.Job, record jobdir.Record, options RerunOptions) error {
	if err := j.Reading().CheckReading(ctx, options.functionOf(record), options.answers()); err != nil {
		return err
	}
	if !jobdir.SeesFamilies(record.Terms.Function) || jobdir.SeesFamilies(j.Terms().Function) {
		return nil
	}
	unasked, err := e.reader().Unasked(ctx, j, slices.Concat(record.OtherMatters, options.SameMatters))
	if len(unasked) == 0 {
		return err
	}
	return api.Errorf(api.Refused, "nothing was run: this function sees a family whole, and another job has IDs or names of this one's families. "+
		"If that is another matter, pass %s. If it is the same, pass %s, and the rows of the families that this job has only in part will be in doubt",
		FlagForEach("--other-matter", unasked), FlagForEach("--same-matter", unasked))
}

// functionOf takes the record that rerunRecord returned for the options.
func (o RerunOptions) functionOf(record jobdir.Record) jobdir.Function {
	return jobdir.Function{Spec: record.Terms.Function, Module: o.Module, Data: o.Data, Params: record.Params}
}

// rerunRecord returns all of a rerun's record but its secrets. It gives the options the job's module and data, if they keep those.
func rerunRecord(ctx context.Context, j *jobdir.Job, options *RerunOptions) (record jobdir.Record, err error) {
	before := j.Record().Terms
	revised, err := j.Code().Revise(ctx, options.Function, options.Module, options.Data, options.Params)
	if err != nil {
		return record, err
	}
	options.Module, options.Data = revised.Module, revised.Data
	terms, err := jobdir.Options{
		Readers: options.Readers.And(before.Readers),
		Name:    options.Name, Cap: jobdir.Percent(100), Function: revised.Spec, Module: options.Module, Data: options.Data, Params: revised.Params, NoCombine: options.noCombineAfter(j),
		Combine:     options.NoCombine != nil,
		MergeMargin: cmp.Or(options.MergeMargin, before.MergeMargin), Checks: cmp.Or(options.Checks, before.Checks), Weight: cmp.Or(options.Weight, before.Weight),
	}.Terms(int(before.Groups))
	terms.Cap = before.Cap
	if terms.Function.Needs&spec.Fits != 0 {
		// A folder that cannot tell leaves the format that suits groups of any size.
		if sizes, err := j.Input().Contents().Sizes(); err == nil && !slices.Contains(sizes.Documents, 0) && len(sizes.Documents) == int(before.Groups) {
			terms.Function = terms.Function.ForGroupsOf(int(sizes.Most(1).Documents))
		}
	}
	record = jobdir.Record{Name: options.Name, Terms: j.WithParams(terms, revised.Params), Params: revised.Params, DiscardIDs: j.Record().DiscardIDs, Input: j.Input().ID()}
	record.OtherMatters = slices.Concat(j.Record().OtherMatters, options.OtherMatters)
	if options.Failed {
		record.Completes = j.ID()
	}
	return record, err
}

// isRunOf reports whether a rerun's terms are those that are asked for. It may have taken narrower readers from the run before it.
func isRunOf(own, asked job.Terms, noCombine bool) bool {
	asked.Readers = asked.Readers.And(own.Readers)
	return jobdir.Meets(own, asked, noCombine)
}

// findRerun returns the run that was made for this record, or just its folder if it has yet to open, or nothing.
func (e *Engine) findRerun(ctx context.Context, of *jobdir.Job, record jobdir.Record, noCombine bool) (found Rerun, _ error) {
	for j, err := range jobdir.Under(filepath.Dir(of.Dir())) {
		if err != nil {
			return Rerun{}, err
		}
		r := j.Record()
		if r.Input != record.Input || r.Completes != record.Completes || r.Name != record.Name || !isRunOf(r.Terms, record.Terms, noCombine) {
			continue
		}
		if err := e.fetchFunctions(ctx, j, jobdir.Options{}); err != nil && api.CodeOf(err) != api.NotFound {
			return Rerun{}, err
		}
		switch status, err := e.caller.Status(ctx, j.ID()); {
		case err == nil && !status.State.Ended():
			return Rerun{j, status, true}, e.mend(ctx, j)
		case err == nil && status.State != job.Cancelled:
			return Rerun{j, status, true}, nil
		case err != nil && api.CodeOf(err) != api.NotFound:
			return Rerun{}, err
		case err != nil && !j.Settled():
			found.Job = j
		}
	}
	return found, e.checkNotRunElsewhere(ctx, record, noCombine)
}

// checkNotRunElsewhere refuses a rerun that exists, and whose folder is not at hand.
func (e *Engine) checkNotRunElsewhere(ctx context.Context, record jobdir.Record, noCombine bool) error {
	jobs, err := e.caller.Jobs(ctx)
	for _, j := range jobs {
		if j.Rerun == nil || j.Rerun.Input != record.Input || j.Rerun.Completes != record.Completes || j.Name != record.Name {
			continue
		}
		j.Terms.Documents = record.Terms.Documents
		switch {
		case j.Problem != "":
			return api.Errorf(api.Unavailable, "job %s may be this very run, and cannot be read just now: %s", j.ID, j.Problem)
		case j.State != job.Cancelled && isRunOf(j.Terms, record.Terms, noCombine):
			return api.Errorf(api.Refused, "nothing was run: this is job %s already, which was started from another profile or copy of the folder. "+
				"Ask whoever started it for its results, or for its folder, jobs/%[1]s. Documents have one run at a time, and one under another name would cost further reads", j.ID)
		}
	}
	return err
}

// A rerunDraft is all of a rerun's manifest that does not depend on its secrets or the cluster's incarnation, and what cuts it into slices.
type rerunDraft struct {
	*pack.Manifest
	outline  jobdir.Outline
	uploaded api.JobStatus
}

// rerunManifest narrows the record's readers to those of the latest run, which need not be j.
func (e *Engine) rerunManifest(ctx context.Context, j *jobdir.Job, record *jobdir.Record, options RerunOptions) (*rerunDraft, error) {
	input := j.Input()
	uploaded, err := e.caller.Status(ctx, input.ID())
	if err != nil {
		return nil, err
	}
	record.Terms.Readers = record.Terms.Readers.And(uploaded.LatestReaders)
	o, err := input.Contents().Outline()
	if err != nil {
		return nil, err
	} else if o.Documents == 0 && record.Terms.Groups > 0 {
		return nil, input.ErrUnsealed()
	}
	m := &rerunDraft{outline: o, uploaded: uploaded}
	m.Manifest = &pack.Manifest{Terms: record.Terms, Digest: o.Digest, Rerun: &pack.Source{Job: input.ID(), Manifest: uploaded.Manifest}, Completes: record.Completes}
	m.Terms.Documents = o.Documents
	if record.Completes == (ident.Job{}) {
		return m, nil
	}
	if status, err := e.caller.Status(ctx, j.ID()); err != nil {
		return nil, err
	} else if !status.State.Ended() {
		return nil, api.Errorf(api.Refused, "%s has not ended, so what it lacks is not known yet: wait for it, or cancel it, which keeps its results", j)
	}
	next, err := j.Code().FittingProgram(ctx, options.functionOf(*record))
	if err != nil {
		return nil, err
	}
	m.Skipped, err = results.NewReader(e.caller, e.tried).SoundGroups(ctx, j, next)
	return m, err
}

func (e *Engine) openRerun(ctx context.Context, j *jobdir.Job, m *rerunDraft) (api.JobStatus, error) {
	prepared, err := e.prepare(ctx, j)
	if api.CodeOf(err) == api.Conflict { // This secret will never open a job, so the next call must make another.
		return api.JobStatus{}, errors.Join(err, j.Settle())
	} else if err != nil {
		return api.JobStatus{}, err
	}
	hash, offer := prepared.Submitted, func() error { return nil }
	if hash == (ident.Hash{}) {
		m.Job, m.Nonce, m.Incarnation = j.ID(), j.Record().Nonce, prepared.Incarnation
		manifests, err := j.Slicer().Offer(m.Manifest, m.outline, m.uploaded)
		if err != nil {
			return api.JobStatus{}, err
		}
		hash, offer = manifests[0].Hash, func() error {
			return e.uploadHeader(ctx, j, upload.New(e.caller, j, prepared.Ticket), prepared.Incarnation, manifests)
		}
	}
	link, err := e.link(ctx, j, prepared.Submitted != ident.Hash{})
	if err == nil {
		err = offer()
	}
	if err == nil {
		err = link.Push(ctx)
	}
	if err != nil {
		return api.JobStatus{}, err
	}
	status, err := e.openOffered(ctx, j, hash, &listing{runDocuments: documentsToRun(j.Input(), m.Manifest)}, offer)
	if err != nil {
		return status, err
	}
	return status, j.Settle()
}

// documentsToRun is by slice. It is nil if a rerun leaves nothing out, or the folder cannot tell. The cluster then reserves for the most that there could be.
func documentsToRun(input *jobdir.Job, m *pack.Manifest) (bySlice []uint64) {
	if m.Skipped == nil {
		return nil
	}
	sizes, err := input.Contents().Sizes()
	if err != nil {
		return nil
	}
	for _, slice := range input.Slices() {
		bySlice = append(bySlice, uint64(input.Contents().SizeOf(sizes, groupsToRun(slice, m.Skipped)).Documents))
	}
	return bySlice
}

// groupsToRun goes by the whole job's numbers.
func groupsToRun(slice jobdir.Slice, skipped pack.GroupSet) (groups []uint32) {
	for group := slice.Place.First; group < slice.Place.First+slice.Groups; group++ {
		if !skipped.Has(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// PlanRerun weighs what [Engine.Rerun] would do against the room that the owners seen in the last day have left. It changes nothing.
func (e *Engine) PlanRerun(ctx context.Context, j *jobdir.Job, options RerunOptions) (job.RerunPlan, error) {
	if err := checkRerunnable(j); err != nil {
		return job.RerunPlan{}, err
	}
	record, err := rerunRecord(ctx, j, &options)
	if err != nil {
		return job.RerunPlan{}, err
	}
	revised := options.functionOf(record)
	if err := e.checkReading(ctx, j, record, options); err != nil {
		return job.RerunPlan{}, err
	}
	manifest, err := e.rerunManifest(ctx, j, &record, options)
	if err != nil {
		return job.RerunPlan{}, err
	}
	if !revised.Spec.IsBuiltIn() {
		program, err := revised.Load(ctx)
		if err == nil {
			err = e.checkFunction(ctx, j.Input(), record, program)
		}
		if err != nil {
			return job.RerunPlan{}, err
		}
	}
	request := api.PlanRerunRequest{Job: j.ID(), Terms: manifest.Terms}
	for _, slice := range j.Slices() {
		groups := uint32(len(groupsToRun(slice, manifest.Skipped)))
		request.Groups, request.SliceGroups = request.Groups+groups, append(request.SliceGroups, groups)
	}
	return api.PlanRerun.Call(ctx, e.caller, request)
}

func checkRerunnable(j *jobdir.Job) error {
	if j.Record().Terms.Function.Format < spec.Current {
		return api.Errorf(api.Refused, "%s was sealed by an earlier capline, in a form that cannot be run again: `capline finish` runs what it lacks on this machine, and `capline try` all of it", j)
	}
	return nil
}
