package results

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// A Summary is a job's final answer, or the answer so far.
type Summary struct {
	// Counts is the number of documents with each label.
	Counts map[string]uint64 `json:"counts,omitempty"`
	// Text is what the job's module made of the labels and their fields, on this machine, if it has summarize.
	// If the module failed on them, TextProblem says how.
	Text        string `json:"text,omitempty"`
	TextProblem string `json:"text_problem,omitempty"`
	// Groups of the job's TotalGroups are in the answer, each once. Network combines cover Combined of them.
	Groups      int `json:"groups"`
	TotalGroups int `json:"total_groups"`
	Combined    int `json:"combined_groups"`
	// CombinesDiffer tells that those combines do not add up to their groups' labels, which the answer follows.
	// Either owners agreed on a false summary, or the module's summary depends on how groups are divided.
	CombinesDiffer bool `json:"combines_differ,omitempty"`
	// Failed groups are not in the answer. Unchecked and Disputed ones are, with the result that was first accepted.
	Failed    int `json:"failed_groups,omitempty"`
	Unchecked int `json:"unchecked_groups,omitempty"`
	Disputed  int `json:"disputed_groups,omitempty"`
	// Apart ones are in it too, with the labels that a family's members got one by one.
	Apart int `json:"apart_groups,omitempty"`
}

// Summary sums up a job, which may still be running. It always agrees with the labels, since it is made from them.
func (rd *Reader) Summary(ctx context.Context, j *jobdir.Job) (Summary, error) {
	return rd.Read(ctx, j, nil)
}

// Read passes each of [Reader.Labels] to visit, which may be nil, and returns the summary of just those labels.
//
// No summary that a volunteer wrote is taken on trust, since two owners who collude can agree on any total:
// combines are only compared with their groups' labels.
func (rd *Reader) Read(ctx context.Context, j *jobdir.Job, visit func(Label) error) (Summary, error) {
	alone, err := rd.BatchesOf(ctx, []*jobdir.Job{j})
	if err != nil {
		return Summary{}, err
	}
	return rd.ReadAmong(ctx, alone, j, visit)
}

// ReadAmong is Read for one of some batches.
func (rd *Reader) ReadAmong(ctx context.Context, batches *Batches, j *jobdir.Job, visit func(Label) error) (Summary, error) {
	program, err := j.Code().Program(ctx)
	if err != nil {
		return Summary{}, err
	}
	claimed, covered, shown := foldOfBytes(program.Fold), foldOfOutcomes(program), foldOfRecords(program)
	isCovered, err := rd.foldCombines(ctx, j, program, claimed)
	if err != nil {
		return Summary{}, err
	}
	groups, show := j.Contents().BareOrNamedGroups(), func(outcome) error { return nil }
	if visit != nil {
		rows, err := inRowOrder(j, visit)
		if err != nil {
			return Summary{}, err
		}
		defer rows.close()
		groups, show = j.Contents().GroupsSoFar(), rows.add
	}
	var summary Summary
	var lost bool
	err = rd.eachOutcomeAhead(ctx, j, groups, func(o outcome) error {
		if err := batches.update(ctx, j, &o); err != nil {
			return err
		}
		summary.count(o)
		if lost = lost || o.lost; !lost && int(o.Place) < len(isCovered) && isCovered[o.Place] {
			summary.Combined++
			if o.combined != nil {
				covered.add(ctx, outcome{combined: o.combined, records: o.records})
			}
		}
		for _, r := range o.rows {
			if r.by != nil && program.SumsUpRecords() {
				shown.add(ctx, r.Record)
			}
		}
		return show(o)
	})
	if err != nil {
		return Summary{}, err
	}
	whole, actual, told := shown.total(ctx, program), covered.total(ctx, program), claimed.total(ctx, program)
	for _, err := range []error{ctx.Err(), shown.err, covered.err, claimed.err} {
		if isThisMachinesFault(err) {
			return Summary{}, err
		}
	}
	summary.Text = whole.Text
	if shown.err != nil {
		summary.TextProblem = shown.err.Error()
	}
	summary.CombinesDiffer = !lost && covered.err == nil && (claimed.err != nil || told.Text != actual.Text || !maps.Equal(told.Counts, actual.Counts))
	return summary, nil
}

// isThisMachinesFault is false if the function failed, which forged input can make it do, and must not cost the labels.
func isThisMachinesFault(err error) bool {
	return function.FailureOf(err) == exchange.Disowned || errors.Is(err, function.ErrNoRoom)
}

// JoinTexts adds up the Text of each job's Summary, which needs them to have one module. A single job's is unchanged.
func (rd *Reader) JoinTexts(ctx context.Context, jobs []*jobdir.Job, texts []string) (string, error) {
	if all := strings.Join(texts, ""); len(jobs) == 1 || all == "" {
		return all, nil
	}
	parts, first := make([]function.Summary, len(jobs)), jobs[0].Terms().Function
	for i, j := range jobs {
		parts[i].Text = texts[i]
		if j.Terms().Function.Module != first.Module || j.Terms().Function.Data != first.Data || makerOf(j).params != makerOf(jobs[0]).params {
			return "", api.Errorf(api.Invalid, "the jobs ran different modules, data or parameters")
		}
	}
	program, err := jobs[0].Code().Program(ctx)
	if err != nil {
		return "", err
	}
	total, err := program.Join(ctx, parts)
	return total.Text, err
}

// ClaimedSummary adds up the summaries that volunteers wrote beside this run's labels, for a module that has a combine
// and no summarize. Nothing ties it to the labels, and the owners of any one group can make it say anything.
func (rd *Reader) ClaimedSummary(ctx context.Context, j *jobdir.Job) (string, error) {
	program, err := j.Code().Program(ctx)
	if err != nil {
		return "", err
	}
	claims := foldOfBytes(program.Summarize)
	err = rd.eachOutcome(ctx, j, j.Contents().BareOrNamedGroups(), func(o outcome) error {
		if o.lost {
			return api.Errorf(api.Damaged, "the volunteers' summaries were lost with the results of job %s", j.ID())
		} else if o.combined != nil {
			claims.add(ctx, o.combined)
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	total := claims.total(ctx, program)
	if claims.err != nil {
		return "", fmt.Errorf("adding up the volunteers' summaries: %w", claims.err)
	}
	return total.Text, nil
}

func (s *Summary) count(o outcome) {
	s.TotalGroups++
	has := func(state LabelState) bool {
		return slices.ContainsFunc(o.rows, func(r row) bool { return r.state == state })
	}
	if slices.ContainsFunc(o.rows, func(r row) bool { return r.by != nil }) {
		s.Groups++
	} else if has(Failed) {
		s.Failed++
	}
	if has(Apart) {
		s.Apart++
	}
	if has(Disputed) {
		s.Disputed++
	} else if has(Unchecked) {
		s.Unchecked++
	}
	for _, r := range o.rows {
		if r.by != nil && r.Failure == exchange.NoFailure {
			if s.Counts == nil {
				s.Counts = map[string]uint64{}
			}
			s.Counts[r.Label]++
		}
	}
}

// foldCombines adds the sound combines that do not overlap to claimed, and tells which groups they cover.
func (rd *Reader) foldCombines(ctx context.Context, j *jobdir.Job, program function.Program, claimed *fold[[]byte]) (isCovered []bool, err error) {
	if !j.Record().Terms.Combine {
		return nil, nil
	}
	isCovered = make([]bool, j.Record().Terms.Groups)
	for combine, err := range rd.Results(ctx, j, ident.CombineTask(0)) {
		if err != nil {
			return isCovered, rd.doWithout(j, err)
		}
		if combine.Failure == exchange.NoFailure && !combine.Disputed && program.CheckPartial(combine.Plain) == nil && claim(isCovered, combine.Inputs) {
			claimed.add(ctx, combine.Plain)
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
