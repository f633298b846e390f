package client

import (
	"context"
	"iter"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// What a job gives.
type (
	// A Label is what the job made of one document, and a LabelState says how far that can be relied on.
	Label      = results.Label
	LabelState = results.LabelState
	// A Summary is a job's final answer, or the answer so far.
	Summary = results.Summary
	// A Tally counts the documents that lack a sound label.
	Tally = results.Tally
	// A SealedResult is a settled task as the ledger keeps it, and a Result is one with its opened bytes.
	SealedResult = results.SealedResult
	Result       = results.Result
	// A Cursor marks how far a job's rows have been read, and News is where a read of new rows has ended.
	Cursor = results.Cursor
	News   = results.News
	// FinishOptions say how to finish a job on this machine. Only Documents is required.
	FinishOptions = results.FinishOptions
)

// The states of a label.
const (
	// Accepted labels were computed alike by independent owners.
	Accepted = results.Accepted
	// Local labels were computed on the customer's own machine: see [Client.Finish].
	Local = results.Local
	// Pending documents have no result yet, or had none when the job was cancelled.
	Pending = results.Pending
	// Failed documents will get no label from the cluster, for the reason in Failure.
	Failed = results.Failed
	// Unchecked labels were accepted, but a merge has shown the owners who agreed on them to be one.
	Unchecked = results.Unchecked
	// Disputed labels were accepted, but after a merge independent owners agreed on others.
	Disputed = results.Disputed
	// Apart labels were made without the rest of the document's family, by a function that does not declare "each".
	// Any group of a program's may be a family, unless its JobOptions say NoFamilies.
	Apart = results.Apart
	// Uncertain labels stand in for an earlier run's lost results, and differ from the rerun's.
	Uncertain = results.Uncertain
	// Unmatched labels may be other documents', since their module printed a line too few or too many in an earlier release's job.
	Unmatched = results.Unmatched
	// Unreadable documents are from [Extract], which found no text in them, for the reason in Why.
	Unreadable = results.Unreadable
)

// Fields names the values that a job's function gives a document besides its label.
func (c *Client) Fields(ctx context.Context, j *Job) ([]string, error) {
	return c.reader.Fields(ctx, j.folder())
}

// Labels yields a Label for every document of the job, in the order of its input, and stops after an error.
// It may be used while the job runs, but leaves out the documents that an unfinished upload has not come to.
func (c *Client) Labels(ctx context.Context, j *Job) iter.Seq2[Label, error] {
	return c.reader.Labels(ctx, j.folder())
}

// Start is the cursor before any job's first row.
const Start = results.Start

// Since passes to visit the rows of the groups that this run has settled after a cursor, in the order in which it did.
// Those of the documents that it kept from the cluster come first, and those that only Finish or an earlier run made come when it has ended.
// From [Start] to the end of the job each document's row comes once, as Labels gives it then. If any has changed by the end, the News is Stale.
// After an error, read from the same cursor again.
func (c *Client) Since(ctx context.Context, j *Job, after Cursor, visit func(Label) error) (News, error) {
	return c.reader.Since(ctx, j.folder(), after, visit)
}

// Summary sums up a job, which may still be running. It always agrees with the labels, since it is made from them.
func (c *Client) Summary(ctx context.Context, j *Job) (Summary, error) {
	return c.reader.Summary(ctx, j.folder())
}

// Read passes each of [Client.Labels] to visit, which may be nil, and returns the summary of just those labels.
//
// No summary that a volunteer wrote is taken on trust, since two owners who collude can agree on any total:
// combines are only compared with their groups' labels.
func (c *Client) Read(ctx context.Context, j *Job, visit func(Label) error) (Summary, error) {
	return c.reader.Read(ctx, j.folder(), visit)
}

// ClaimedSummary adds up the summaries that volunteers wrote beside this run's labels, for a module that has a combine
// and no summarize. Nothing ties it to the labels, and the owners of any one group can make it say anything.
func (c *Client) ClaimedSummary(ctx context.Context, j *Job) (string, error) {
	return c.reader.ClaimedSummary(ctx, j.folder())
}

// Tally counts over all of a job's rows, wherever they were made. A group whose IDs are not known counts as one document.
func (c *Client) Tally(ctx context.Context, j *Job) (Tally, error) {
	return c.reader.Tally(ctx, j.folder())
}

// Mended reports whether groups that were run on this machine have left every document with a sound label.
func (c *Client) Mended(ctx context.Context, j *Job) (bool, error) {
	return c.reader.Mended(ctx, j.folder())
}

// SealedResults yields the tasks of from's kind that are settled by now, in order, and stops after an error.
// Start at GroupTask(0) or CombineTask(0). It needs no secret, so its groups have the cluster's
// numbers: see [Job.InputGroup].
func (c *Client) SealedResults(ctx context.Context, id JobID, from Task) iter.Seq2[SealedResult, error] {
	return c.reader.SealedResults(ctx, id, from)
}

// SliceResults is SealedResults for one of the Slices in a job's status, with that slice's own numbers for its tasks, as an audit needs them.
// For a job in one piece the two are the same.
func (c *Client) SliceResults(ctx context.Context, slice JobID, from Task) iter.Seq2[SealedResult, error] {
	return c.reader.SliceResults(ctx, slice, from)
}

// Results is SealedResults with each result opened, and with the groups numbered and ordered as in the input.
func (c *Client) Results(ctx context.Context, j *Job, from Task) iter.Seq2[Result, error] {
	return c.reader.Results(ctx, j.folder(), from)
}

// Finish runs, on this machine, every group that has a document whose label is missing or in doubt. Nobody else
// reads anything. The labels that were lacking are saved in the job's folder, and from then on are part of its labels
// and summary. A document that is not as it was submitted is Invalid. It returns how many groups it ran.
func (c *Client) Finish(ctx context.Context, j *Job, options FinishOptions) (int, error) {
	if err := c.engine.FetchReruns(ctx, j.folder()); err != nil {
		return 0, err
	}
	ran, err := c.reader.Finish(ctx, j.folder(), options)
	if err == nil {
		err = c.engine.UpdateDeposit(ctx, j.folder())
	}
	return ran, err
}

// FinishKept is Finish for the groups of [Job.Keep] alone. It needs no cluster.
func (c *Client) FinishKept(ctx context.Context, j *Job, options FinishOptions) (int, error) {
	return c.reader.FinishKept(ctx, j.folder(), options)
}

// JoinTexts adds up the Text of each job's Summary, which needs them to have one module. A single job's is unchanged.
func (c *Client) JoinTexts(ctx context.Context, jobs []*Job, texts []string) (string, error) {
	folders := make([]*jobdir.Job, len(jobs))
	for i, j := range jobs {
		folders[i] = j.folder()
	}
	return c.reader.JoinTexts(ctx, folders, texts)
}

// WithPartial returns a context under which an ended job's results are read at once. Otherwise they wait until the
// blob store has the job's archive, or fail with the code [Unavailable], since a restore would lose them until then.
func WithPartial(ctx context.Context) context.Context { return results.WithPartial(ctx) }

// Open returns the plaintext of one task's sealed result. The task is named as the cluster knows it. For a large result use [Job.OpenResult].
func (j *Job) Open(task Task, sealed []byte) ([]byte, error) {
	return j.OpenResult(SealedResult{Task: task, Sealed: sealed})
}

// OpenResult returns the plaintext of one of [Client.SealedResults]. A large one must have had [Client.FetchRecords].
func (j *Job) OpenResult(result SealedResult) ([]byte, error) {
	return results.Open(j.folder(), result)
}

// FetchRecords gives each large result among these its Records, which it has checked against the digest that owners agreed on.
func (c *Client) FetchRecords(ctx context.Context, id JobID, sealed []SealedResult) error {
	return c.reader.FetchRecords(ctx, id, sealed)
}

// TallyKept counts over the groups that the job kept. It needs no cluster.
func (j *Job) TallyKept() (Tally, error) { return results.TallyKept(j.folder()) }

// HasOtherRows reports whether a job's status may not tell how its rows stand: some come from this machine or an earlier run,
// or a family may have been run apart, which only the sealed results tell.
func (j *Job) HasOtherRows() (bool, error) { return results.HasOtherRows(j.folder()) }
