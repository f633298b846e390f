package client

import (
	"context"
	"iter"
	"maps"

	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// foldAtOnce bounds the bytes of results and partials in memory while they are summed up.
const foldAtOnce = 8 << 20

// A Summary is a job's final answer, or the answer so far.
type Summary struct {
	// Counts is the number of documents with each label.
	Counts map[string]uint64 `json:"counts,omitempty"`
	// Text takes the place of Counts for a module with its own combine.
	Text string `json:"text,omitempty"`
	// Groups of the job's TotalGroups are in the answer, each once. Network combines cover Combined of them.
	Groups      int `json:"groups"`
	TotalGroups int `json:"total_groups"`
	Combined    int `json:"combined_groups"`
	// CombinesDiffer tells that those combines do not add up to their groups' results, which the answer follows.
	// Either owners agreed on a false combine, or the module's summary depends on how groups are divided.
	CombinesDiffer bool `json:"combines_differ,omitempty"`
	// Failed groups are not in the answer. Unchecked and Disputed ones are, with the result that was first accepted.
	Failed    int `json:"failed_groups,omitempty"`
	Unchecked int `json:"unchecked_groups,omitempty"`
	Disputed  int `json:"disputed_groups,omitempty"`
}

// Summary sums up a job, which may still be running. It always agrees with the labels, since it is made from them.
func (c *Client) Summary(ctx context.Context, j *Job) (Summary, error) { return c.Read(ctx, j, nil) }

// Read passes each of [Client.Labels] to visit, which may be nil, and returns the summary of just those labels.
//
// No combine is taken on trust, since two owners who collude can agree on any total: each is only compared with
// its groups' own results.
func (c *Client) Read(ctx context.Context, j *Job, visit func(Label) error) (Summary, error) {
	program, err := c.program(ctx, j)
	if err != nil {
		return Summary{}, err
	}
	claimed, covered, rest := &fold{sum: program.Fold}, &fold{sum: program.Summarize}, mixedFold{}
	isCovered, err := c.foldCombines(ctx, j, program, claimed)
	if err != nil {
		return Summary{}, err
	}
	groups := j.groupsSoFar()
	if visit == nil {
		groups = j.bareOrNamedGroups()
	}
	var summary Summary
	err = c.eachOutcome(ctx, j, groups, func(o outcome) error {
		summary.count(o, program)
		if int(o.group) < len(isCovered) && isCovered[o.group] {
			summary.Combined++
			err = covered.add(ctx, o.combined)
		}
		if err == nil && program.HasOwnCombine() {
			err = rest.addOutcome(ctx, o)
		}
		if err != nil || visit == nil {
			return err
		}
		return o.eachLabel(visit)
	})
	if err != nil {
		return Summary{}, err
	}
	whole, err := rest.total(ctx, program)
	if err != nil {
		return Summary{}, err
	}
	actual, err := covered.total(ctx, program)
	if err != nil {
		return Summary{}, err
	}
	told, err := claimed.total(ctx, program)
	summary.Text, summary.CombinesDiffer = whole.Text, claimed.spoiled || told.Text != actual.Text || !maps.Equal(told.Counts, actual.Counts)
	return summary, err
}

func (s *Summary) count(o outcome, program function.Program) {
	s.TotalGroups++
	switch o.state {
	case Failed:
		s.Failed++
	case Unchecked:
		s.Unchecked++
	case Disputed:
		s.Disputed++
	}
	if o.records != nil {
		s.Groups++
	}
	for _, record := range o.records {
		if record.Failure == exchange.NoFailure && !program.HasOwnCombine() {
			if s.Counts == nil {
				s.Counts = map[string]uint64{}
			}
			s.Counts[record.Label]++
		}
	}
}

// bareOrNamedGroups is groupsSoFar for a caller that can do without the IDs, if they were not kept.
func (j *Job) bareOrNamedGroups() iter.Seq2[groupIDs, error] {
	if !j.record.DiscardIDs {
		return j.groupsSoFar()
	}
	return func(yield func(groupIDs, error) bool) {
		for group := range j.record.Terms.Groups {
			if !yield(groupIDs{group: group}, nil) {
				return
			}
		}
	}
}

// foldCombines adds the sound combines that do not overlap to claimed, and tells which groups they cover.
func (c *Client) foldCombines(ctx context.Context, j *Job, program function.Program, claimed *fold) (isCovered []bool, err error) {
	if !j.record.Terms.Combine {
		return nil, nil
	}
	isCovered, claimed.untrusted = make([]bool, j.record.Terms.Groups), true
	for combine, err := range c.Results(ctx, j, CombineTask(0)) {
		if err == nil && combine.Failure == exchange.NoFailure && !combine.Disputed && program.CheckPartial(combine.Plain) == nil && claim(isCovered, combine.Inputs) {
			err = claimed.add(ctx, combine.Plain)
		}
		if err != nil {
			return nil, err
		}
	}
	return isCovered, nil
}

// claim covers all of the groups, or none if that would cover any twice.
func claim(isCovered []bool, groups []uint32) bool {
	for i, group := range groups {
		if int(group) >= len(isCovered) || isCovered[group] {
			for _, undone := range groups[:i] {
				isCovered[undone] = false
			}
			return false
		}
		isCovered[group] = true
	}
	return len(groups) > 0
}

// A mixedFold sums up results with the functions that made them, which differ once a job has been completed by a rerun
// or on this machine. Summaries that were made on this machine are under the zero ID.
type mixedFold map[JobID]*fold

func (m mixedFold) addOutcome(ctx context.Context, o outcome) error {
	if o.records == nil {
		return nil
	}
	if m[o.run] == nil {
		m[o.run] = new(fold)
	}
	f := m[o.run]
	if o.state == Local {
		f.parts = append(f.parts, function.Summary{Text: o.text})
		return nil
	}
	f.sum = o.program.Summarize
	return f.add(ctx, o.plain)
}

func (m mixedFold) total(ctx context.Context, program function.Program) (function.Summary, error) {
	var parts []function.Summary
	for _, f := range m {
		if err := f.flush(ctx); err != nil {
			return function.Summary{}, err
		}
		parts = append(parts, f.parts...)
	}
	return program.Join(ctx, parts)
}

// A fold sums up results or partials, a batch at a time.
type fold struct {
	sum   func(context.Context, [][]byte) (function.Summary, error)
	held  [][]byte
	bytes int
	parts []function.Summary
	// If the function fails on what an untrusted fold holds, that only leaves it spoiled.
	untrusted, spoiled bool
}

func (f *fold) add(ctx context.Context, plain []byte) error {
	const sliceBytes = 24
	if plain != nil {
		f.held, f.bytes = append(f.held, plain), f.bytes+sliceBytes+len(plain)
	}
	if f.bytes < foldAtOnce {
		return nil
	}
	return f.flush(ctx)
}

func (f *fold) flush(ctx context.Context) error {
	if len(f.held) == 0 {
		return nil
	}
	part, err := f.sum(ctx, f.held)
	f.parts, f.held, f.bytes = append(f.parts, part), f.held[:0], 0
	return f.excuse(ctx, err)
}

func (f *fold) total(ctx context.Context, program function.Program) (function.Summary, error) {
	if err := f.flush(ctx); err != nil {
		return function.Summary{}, err
	}
	total, err := program.Join(ctx, f.parts)
	return total, f.excuse(ctx, err)
}

func (f *fold) excuse(ctx context.Context, err error) error {
	if err == nil || !f.untrusted {
		return err
	}
	f.spoiled = true
	return ctx.Err()
}
