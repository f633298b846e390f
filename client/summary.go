package client

import (
	"context"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// foldAtOnce bounds the results and partials in memory while they are summed up.
const foldAtOnce = 1 << 14

// A Summary is a job's final answer, or the answer so far.
type Summary struct {
	// Counts is the number of documents with each label.
	Counts map[string]uint64 `json:"counts,omitempty"`
	// Text takes the place of Counts for a module with its own combine.
	Text string `json:"text,omitempty"`
	// Groups of the job's TotalGroups are in the answer, each once. Combined of them came through a network combine.
	Groups      int `json:"groups"`
	TotalGroups int `json:"total_groups"`
	Combined    int `json:"combined_groups"`
	// Failed groups will never be in the answer. Disputed ones are, with the result that was first accepted.
	Failed   int `json:"failed_groups,omitempty"`
	Disputed int `json:"disputed_groups,omitempty"`
}

// Summary sums up a job, which may still be running. It folds the accepted combines, and the groups' own results
// for whatever those leave out, so each group counts exactly once.
func (c *Client) Summary(ctx context.Context, j *Job) (Summary, error) {
	program, err := c.loader.Load(ctx, j.record.Terms.Function, j.module)
	if err != nil {
		return Summary{}, err
	}
	status, err := c.Status(ctx, j.id)
	if err != nil {
		return Summary{}, err
	}
	f := &fold{program: program, counted: make([]bool, j.record.Terms.Groups)}
	for _, task := range status.Disputed {
		if !task.IsCombine() {
			f.summary.Disputed++
		}
	}
	admitCombine := func(result Result) bool { return f.isSound(result) && f.claim(result.Inputs) }
	if err := f.run(ctx, c, j, CombineTask(0), admitCombine, program.Fold); err != nil {
		return Summary{}, err
	}
	f.summary.Combined = f.summary.Groups
	if first := slices.Index(f.counted, false); first >= 0 {
		if err := f.run(ctx, c, j, GroupTask(uint32(first)), f.admitGroup, program.Summarize); err != nil {
			return Summary{}, err
		}
	}
	return f.finish(ctx)
}

// A fold is a Summary in the making.
type fold struct {
	program function.Program
	counted []bool
	summary Summary
	// texts are the summaries so far of a module with its own combine.
	texts []function.Summary
}

// run sums up the results from one task on, of those that admit accepts.
func (f *fold) run(ctx context.Context, c *Client, j *Job, from Task, admit func(Result) bool, sum func(context.Context, [][]byte) (function.Summary, error)) error {
	var held [][]byte
	flush := func() error {
		if len(held) == 0 {
			return nil
		}
		part, err := sum(ctx, held)
		held = held[:0]
		f.add(part)
		return err
	}
	for result, err := range c.Results(ctx, j, from) {
		if err == nil && admit(result) {
			if held = append(held, result.Plain); len(held) == foldAtOnce {
				err = flush()
			}
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

// isSound reports whether a combine may stand in for its groups. Owners who collude can agree on a malformed one.
func (f *fold) isSound(combine Result) bool {
	if combine.Failure != exchange.NoFailure || combine.Disputed || len(combine.Inputs) == 0 {
		return false
	}
	return f.program.CheckPartial(combine.Plain) == nil
}

// claim counts all of the groups, or none if that would count any twice.
func (f *fold) claim(groups []uint32) bool {
	for i, group := range groups {
		if int(group) >= len(f.counted) || f.counted[group] {
			for _, undone := range groups[:i] {
				f.counted[undone] = false
			}
			return false
		}
		f.counted[group] = true
	}
	f.summary.Groups += len(groups)
	return true
}

func (f *fold) admitGroup(result Result) bool {
	group := int(result.Task.Index())
	if group >= len(f.counted) || f.counted[group] {
		return false
	}
	f.counted[group] = true
	if _, err := f.program.Records(result.Plain); err != nil || result.Failure != exchange.NoFailure {
		f.summary.Failed++
		return false
	}
	f.summary.Groups++
	return true
}

func (f *fold) add(part function.Summary) {
	if f.program.HasOwnCombine() {
		f.texts = append(f.texts, part)
	}
	for label, count := range part.Counts {
		if f.summary.Counts == nil {
			f.summary.Counts = map[string]uint64{}
		}
		f.summary.Counts[label] += count
	}
}

func (f *fold) finish(ctx context.Context) (Summary, error) {
	f.summary.TotalGroups = len(f.counted)
	if len(f.texts) > 0 {
		whole, err := f.program.Join(ctx, f.texts)
		if err != nil {
			return Summary{}, err
		}
		f.summary.Text = whole.Text
	}
	return f.summary, nil
}
