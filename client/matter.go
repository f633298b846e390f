package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/submit"
	"capline/internal/proto/api"
)

type (
	// InputOptions say how to read a path, as the command's flags do. With Stdin, the path "-" reads that.
	InputOptions = intake.Options
	// A Batch is the latest run of one of a matter's uploads.
	Batch = results.Batch
	// WorkHere is how long a batch's documents would take on this machine.
	WorkHere = submit.WorkHere
)

// BatchOptions say how to send a batch of a matter. Only Matter and the Cap are required.
type BatchOptions struct {
	// Matter is its name, which the operator cannot see.
	Matter string
	// JobOptions take no FreshBudget.
	JobOptions
	Input InputOptions
	// SameMatters are earlier jobs that the matter is to take in.
	SameMatters []JobID
	// LargeFamilies is "split", "local" or "accept", as for the command. Otherwise such a family is Refused.
	LargeFamilies string
	// HasChangedTexts lets over a quarter of the batch resemble texts that were sent, which then run on this machine.
	// It also lets the batch give any of the matter's IDs to other texts.
	HasChangedTexts bool
	// Confirm is asked if what must run on this machine would take over two minutes. With none, such a batch is Refused.
	Confirm func(WorkHere) bool
}

// SubmitBatch is `capline submit PATH --matter NAME`: it sends the documents that are new, and gives the rest their rows on this machine
// if the matter lacks them. root is the folder of the jobs. Repeating it carries on the upload, or returns the job that exists.
func (c *Client) SubmitBatch(ctx context.Context, root, path string, o BatchOptions) (*Job, JobStatus, error) {
	large := submit.Treatment(o.LargeFamilies)
	if o.Matter == "" || !slices.Contains([]submit.Treatment{submit.RefuseLarge, submit.SplitLarge, submit.KeepLarge, submit.AcceptLarge}, large) {
		return nil, JobStatus{}, api.Errorf(Invalid, `a batch needs its Matter, and LargeFamilies must be "split", "local", "accept" or empty`)
	}
	pinned, program, err := jobdir.Function{Spec: o.Function, Module: o.Module, Data: o.Data, Params: o.Params}.Pin(ctx, nil)
	if err == nil {
		err = jobdir.CheckColumns(program, o.Input.Included)
	}
	if err != nil {
		return nil, JobStatus{}, err
	}
	o.Function, o.Weight, o.Checks = pinned.Spec, cmp.Or(o.Weight, 1), cmp.Or(o.Checks, 1) // So the command finds the same job.
	o.Input.NoFamilies, o.Input.SplitOversized = o.Input.NoFamilies || o.NoFamilies, true
	submit.ReadFor(program, &o.Input)
	scanned, err := intake.Scan(ctx, path, o.Input)
	if errors.Is(err, blob.ErrAway) {
		return nil, JobStatus{}, api.Errorf(Unavailable, "%v", err)
	} else if err != nil {
		return nil, JobStatus{}, cmp.Or(ctx.Err(), api.Errorf(Invalid, "%v", err))
	}
	defer func() { _ = scanned.Close() }() // It was only read.
	given := func(jobs []JobID) func([]JobID) ([]JobID, error) {
		return func([]JobID) ([]JobID, error) { return slices.Clone(jobs), nil }
	}
	shape := submit.Shape{
		Options: o.JobOptions, Large: large, NoFamilies: o.Input.NoFamilies,
		DocsPerGroup: cmp.Or(o.Input.DocsPerGroup, intake.DefaultDocsPerGroup), HasChosenSize: o.Input.DocsPerGroup > 0,
	}
	outcome, err := c.engine.Run(ctx, scanned, submit.Request{
		Shape: shape, Root: root, Matter: o.Matter, HasChangedTexts: o.HasChangedTexts, RunHereFor: submit.DefaultRunHereFor, Confirm: o.Confirm,
		SendKept: given(o.SendKept), OtherMatters: given(o.OtherMatters), SameMatters: given(o.SameMatters),
	}, submit.Ignore)
	if err == nil && outcome.Unsent > 0 {
		err = api.Errorf(Refused, "the upload is complete, but it leaves out documents of a job that has since ended unread: submit the batch again")
	}
	if _, isRefusal := errors.AsType[*submit.Refusal](err); isRefusal && !outcome.Existing {
		return nil, JobStatus{}, err
	}
	return (*Job)(outcome.Job), outcome.Status, err
}

// A Matter is the batches that were submitted under one name, from any profile or program, as they stood when it was found.
type Matter struct {
	client *Client
	found  *results.Matter
}

// Matter finds one by its name. That takes the customer's key, as Submit does. root is the folder of the jobs.
func (c *Client) Matter(ctx context.Context, root, name string) (*Matter, error) {
	found, err := c.reader.FindMatter(ctx, root, name)
	if err != nil {
		return nil, err
	}
	return &Matter{c, found}, nil
}

// Batches are oldest first. [Client.Wait] takes each one's ID.
func (m *Matter) Batches() []Batch { return m.found.Batches }

// Labels yields one Label for each of the matter's documents, from the batch that last gave it one, and stops after an error.
// That has the code Incomplete, and comes last, if a batch that had some rows is deleted.
func (m *Matter) Labels(ctx context.Context) iter.Seq2[Label, error] { return m.found.Labels(ctx) }

// Since is [Client.Since] for all batches, with one cursor that also serves for those to come.
func (m *Matter) Since(ctx context.Context, after Cursor, visit func(Label) error) (News, error) {
	jobs, err := m.found.Rows(ctx)
	if err != nil {
		return News{}, err
	}
	return m.client.reader.SinceInMatter(ctx, jobs, after, func(int) {}, visit)
}

// Rerun is [Client.Rerun] for each batch, which then is that run. A Name gets the batch's number.
func (m *Matter) Rerun(ctx context.Context, options RerunOptions) error {
	return m.client.engine.RerunMatter(ctx, m.found, func(*jobdir.Job) (RerunOptions, error) { return options, nil }, func(Batch, submit.Rerun) {})
}
