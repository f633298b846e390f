package client

import (
	"context"
	"errors"
	"iter"

	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// A LabelState says how far a label can be relied on.
type LabelState string

// The states of a label.
const (
	// Accepted labels were computed alike by independent owners.
	Accepted LabelState = "accepted"
	// Local labels were computed on the customer's own machine: see [Client.Finish].
	Local LabelState = "local"
	// Pending documents have no result yet, or had none when the job was cancelled.
	Pending LabelState = "pending"
	// Failed documents will get no label from the cluster, for the reason in Failure.
	Failed LabelState = "failed"
	// Unchecked labels were accepted, but a merge has shown the owners who agreed on them to be one.
	Unchecked LabelState = "unchecked"
	// Disputed labels were accepted, but after a merge independent owners agreed on others.
	Disputed LabelState = "disputed"
)

// A Label is what the job made of one document.
type Label struct {
	ID    string
	Label string
	// Fields has a value for each of [Client.Fields], if the document has a label.
	Fields []Field
	// Group is a place in the input. Groups that were kept from the cluster follow all others.
	Group   uint32
	State   LabelState
	Failure Failure
	// Run is the job that made the label, which is an earlier one if a rerun left the document out. Module is the hash
	// of the module that it ran, and is zero for the built-in classifier. Data is that of the module's data, if it has any.
	Run          JobID
	Module, Data Hash
}

// Fields names the values that a job's function gives a document besides its label.
func (c *Client) Fields(ctx context.Context, j *Job) ([]string, error) {
	program, err := c.program(ctx, j)
	if err != nil {
		return nil, err
	}
	return program.Fields(), nil
}

func (c *Client) program(ctx context.Context, j *Job) (function.Program, error) {
	data, err := j.data()
	if err != nil {
		return nil, err
	}
	return c.loader.LoadWithData(ctx, j.record.Terms.Function, j.module, data.Path)
}

var errEnough = errors.New("the caller wants no more labels")

// Labels yields a Label for every document of the job, in the order of its input, and stops after an error.
// It may be used while the job runs, but leaves out the documents that an unfinished upload has not come to.
func (c *Client) Labels(ctx context.Context, j *Job) iter.Seq2[Label, error] {
	return func(yield func(Label, error) bool) {
		err := c.eachOutcome(ctx, j, j.groupsSoFar(), func(o outcome) error {
			return o.eachLabel(func(label Label) error {
				if !yield(label, nil) {
					return errEnough
				}
				return nil
			})
		})
		if err != nil && !errors.Is(err, errEnough) {
			yield(Label{}, err)
		}
	}
}

// An outcome is what is known of one group.
type outcome struct {
	groupIDs
	state   LabelState
	failure Failure
	// records are nil if the group has no result.
	records []function.Record
	// They were made in this run, by this module and data.
	run          JobID
	module, data Hash
	// combined is the job's own sound result, which is what its combines were given.
	combined []byte
}

// unlabelled counts the documents whose label is missing or in doubt.
func (o outcome) unlabelled() (count int) {
	if o.state != Accepted && o.state != Local {
		return max(1, len(o.ids))
	}
	for _, record := range o.records {
		if record.Failure != exchange.NoFailure {
			count++
		}
	}
	return count
}

func (o outcome) eachLabel(visit func(Label) error) error {
	for i, id := range o.ids {
		label := Label{ID: id, Group: o.group, State: o.state, Failure: o.failure}
		if o.records != nil {
			record := o.records[i]
			if label.Label, label.Fields = record.Label, record.Fields; record.Failure != exchange.NoFailure {
				label.State, label.Failure = Failed, record.Failure
			}
			label.Run, label.Module, label.Data = o.run, o.module, o.data
		}
		if err := visit(label); err != nil {
			return err
		}
	}
	return nil
}

// eachOutcome visits the job's groups, and then those that it kept from the cluster.
func (c *Client) eachOutcome(ctx context.Context, j *Job, groups iter.Seq2[groupIDs, error], visit func(outcome) error) error {
	program, err := c.program(ctx, j)
	if err != nil {
		return err
	}
	local, err := j.localResults()
	if err != nil {
		return err
	}
	status, err := c.Status(ctx, j.id)
	if err != nil {
		return err
	}
	visit, stopCompleting := c.completing(ctx, j, groups, visit)
	defer stopCompleting()
	unchecked := map[uint32]bool{}
	for _, task := range status.Dependent {
		if !task.IsCombine() {
			unchecked[j.InputGroup(task.Index())] = true
		}
	}
	next, stop := iter.Pull2(c.Results(ctx, j, GroupTask(0)))
	defer stop()
	result, resultErr, more := next()
	for g, err := range groups {
		if err != nil {
			return err
		}
		if resultErr != nil {
			return resultErr
		}
		o := outcome{groupIDs: g, state: Pending, run: j.id, module: Hash(j.record.Terms.Function.Module), data: Hash(j.record.Terms.Function.Data.SHA256)}
		if more && result.Task.Index() == g.group {
			if g.unsealed {
				return j.errUnsealed()
			}
			o.judge(program, result, unchecked[g.group])
			result, resultErr, more = next()
		}
		if err := visit(local.improve(o)); err != nil {
			return err
		}
	}
	return j.eachKept(local, visit)
}

func (o *outcome) judge(program function.Program, result Result, unchecked bool) {
	if result.Failure != exchange.NoFailure {
		o.state, o.failure = Failed, result.Failure
		return
	}
	records, err := program.Records(result.Plain)
	switch {
	case err != nil || o.ids != nil && len(records) != len(o.ids):
		o.state, o.failure = Failed, exchange.BadOutput
		return
	case result.Disputed:
		o.state = Disputed
	case unchecked:
		o.state = Unchecked
	default:
		o.state = Accepted
	}
	o.records, o.combined = records, result.Plain
}
