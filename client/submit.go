package client

import (
	"context"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/sent"
	"capline/internal/customer/submit"
	"capline/internal/proto/job"
)

// Types of the calls that open jobs.
type (
	// An AlreadySent is the error of a Submit whose documents, or some of them, the customer has sent before. Its code is Refused.
	AlreadySent = submit.AlreadySent
	// RerunOptions say how to run a job's documents again. What is left zero stays as in that job, and so does the cap.
	RerunOptions = submit.RerunOptions
	// A RerunPlan says whether the fleet has room for one more run of some documents.
	RerunPlan = job.RerunPlan
)

var (
	// ErrNoKey refuses a token that lacks the customer's key. Use the one that [Client.SharedLogin] gives to whoever submitted first.
	ErrNoKey = sent.ErrNoKey
	// ErrInputChanged reports an attempt to carry on a job with other documents than it began with.
	ErrInputChanged = jobdir.ErrInputChanged
	// ErrNothingFailed answers a rerun of what failed in a job whose documents all have sound labels.
	ErrNothingFailed = results.ErrNothingFailed
)

// Submit opens the job, and then seals and uploads its groups, which are dealt as they arrive. It returns once all
// have. After [Job.Seal] the input may be the zero Input.
// progress may be nil. It is first called when the job is open, and never concurrently.
//
// Repeating Submit carries on an interrupted upload, or returns the job that is already there, which may have been cancelled.
// It puts back any IDs that the folder lacks. Other documents than the job's give [ErrInputChanged]. A job that no fleet
// could run, or that the ledgers have no memory for, is Refused before any group is uploaded.
// So is one with documents that were sent before: see [AlreadySent] and [ErrNoKey]. One that lacks owners is opened and held.
func (c *Client) Submit(ctx context.Context, j *Job, in Input, progress func(Progress)) (JobStatus, error) {
	return c.engine.Submit(ctx, j.folder(), in, progress)
}

// Cut lets the cluster cut a large job into slices, which it deals side by side. Submit does that by itself, unless the job
// is sealed already. So call it before [Job.Seal], or the job stays in one piece. It sends only the job's terms.
func (c *Client) Cut(ctx context.Context, j *Job) error { return c.engine.Cut(ctx, j.folder()) }

// SharedLogin returns the client's token with the customer's keys in it, for colleagues and programs elsewhere.
// From then on new jobs are deposited in the cluster, and that login opens their documents and results. Keep it from the operator.
// root is the folder of this machine's jobs, whose record it brings into the cluster.
func (c *Client) SharedLogin(ctx context.Context, root string) (string, error) {
	token, err := c.engine.SharedLogin(ctx, root)
	if err != nil {
		return "", err
	}
	return token.Encode(), nil
}

// A Rerun is a job that runs another's documents again.
type Rerun struct {
	Job    *Job
	Status JobStatus
	// Existing tells that an earlier call made it.
	Existing bool
}

// Rerun runs the documents of a job again, with no upload. All their runs share one cap: what an owner read in any counts in all.
// Documents have one run at a time, so it is Refused until the last has ended.
//
// The rerun's folder goes beside the job's, and needs it. Repeating the call returns the same run, unless that was cancelled.
// It is Refused if that run's folder is elsewhere, and is not deposited.
func (c *Client) Rerun(ctx context.Context, j *Job, options RerunOptions) (Rerun, error) {
	rerun, err := c.engine.Rerun(ctx, j.folder(), options)
	return Rerun{(*Job)(rerun.Job), rerun.Status, rerun.Existing}, err
}

// PlanRerun weighs what [Client.Rerun] would do against the room that the owners seen in the last day have left. It changes nothing.
func (c *Client) PlanRerun(ctx context.Context, j *Job, options RerunOptions) (RerunPlan, error) {
	return c.engine.PlanRerun(ctx, j.folder(), options)
}
