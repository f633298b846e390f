package client

import (
	"context"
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
	// Pending documents have no result yet, or had none when the job was cancelled.
	Pending LabelState = "pending"
	// Failed documents will get no label, for the reason in Failure.
	Failed LabelState = "failed"
	// Disputed labels were accepted, but after a merge independent owners agreed on others.
	Disputed LabelState = "disputed"
)

// A Label is what the job made of one document.
type Label struct {
	ID      string
	Label   string
	Group   uint32
	State   LabelState
	Failure Failure
}

// Labels yields a Label for every document of the job, in the order of its input, and stops after an error.
// It may be used while the job runs.
func (c *Client) Labels(ctx context.Context, j *Job) iter.Seq2[Label, error] {
	return func(yield func(Label, error) bool) {
		if err := c.eachLabel(ctx, j, func(label Label) bool { return yield(label, nil) }); err != nil {
			yield(Label{}, err)
		}
	}
}

func (c *Client) eachLabel(ctx context.Context, j *Job, yield func(Label) bool) error {
	program, err := c.loader.Load(ctx, j.record.Terms.Function, j.module)
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(c.Results(ctx, j, GroupTask(0)))
	defer stop()
	result, resultErr, more := next()
	for g, err := range j.groups() {
		if err != nil {
			return err
		}
		if resultErr != nil {
			return resultErr
		}
		label, labels := Label{State: Pending}, []function.Record(nil)
		if more && result.Task.Index() == g.group {
			label, labels = judge(program, result, len(g.ids))
			result, resultErr, more = next()
		}
		label.Group = g.group
		for i, id := range g.ids {
			if label.ID = id; labels != nil {
				label.Label = labels[i].Label
			}
			own := label
			if labels != nil && labels[i].Failure != exchange.NoFailure {
				own.State, own.Failure = Failed, labels[i].Failure
			}
			if !yield(own) {
				return nil
			}
		}
	}
	return nil
}

// judge returns the state that a group's documents share, and their labels if they have any.
func judge(program function.Program, result Result, documents int) (Label, []function.Record) {
	if result.Failure != exchange.NoFailure {
		return Label{State: Failed, Failure: result.Failure}, nil
	}
	labels, err := program.Records(result.Plain)
	switch {
	case err != nil || len(labels) != documents:
		return Label{State: Failed, Failure: exchange.BadOutput}, nil
	case result.Disputed:
		return Label{State: Disputed}, labels
	}
	return Label{State: Accepted}, labels
}
