package kernel

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// formCombine keeps each group under at most one combine, so that none counts twice in the summary.
func (j *Job) formCombine(groups []uint32) {
	if j.ended != 0 || !j.terms().Combine || len(groups) == 0 || len(groups) > exchange.MaxFanIn {
		return
	}
	for i, group := range groups {
		if !j.Combinable(group) || slices.Contains(groups[:i], group) {
			return
		}
	}
	id := ident.CombineTask(j.counts.Combines)
	j.combines.Append(task{})
	j.inputs = append(j.inputs, slices.Clip(groups))
	for _, group := range groups {
		j.task(ident.GroupTask(group)).combine = id.Index() + 1
	}
	j.counts.Covered += uint32(len(groups))
	j.counts.Combines++
	j.counts.Unsettled++
	j.record(transcript.Event{Kind: transcript.Combine, Task: id, List: groups})
	j.setExtra(id, j.terms().Quorum())
	j.changed(id)
}

// Combinable reports whether a group has a result that waits for a combine.
// One with a failed document has been shown to enough owners, and is left to the customer.
func (j *Job) Combinable(group uint32) bool {
	if group >= j.frontier {
		return false
	}
	t := j.peek(ident.GroupTask(group))
	return t.verdict.HasResult() && !Answer(t.decided).Faulty() && t.combine == 0
}

// Uncovered counts the groups that wait for a combine.
func (j *Job) Uncovered() uint32 {
	if !j.terms().Combine {
		return 0
	}
	return j.counts.Accepted - j.counts.Faulty - j.counts.Covered
}

// Inputs returns the groups under a combine. The caller must not change them.
func (j *Job) Inputs(combine ident.Task) []uint32 { return j.inputs[combine.Index()] }

// split moves a combine's charges to its groups, where they make a later combine over those groups free for the same readers.
func (j *Job) split(id ident.Task) {
	if !id.IsCombine() || !j.needsWork(id) || j.peek(id).verdict != Open {
		return
	}
	j.record(transcript.Event{Kind: transcript.Split, Task: id})
	j.setVerdict(id, Retired)
	var readers []ident.Enrollment
	for _, a := range j.attemptsAt(id) {
		readers = append(readers, a.enrollment())
	}
	for _, group := range j.Inputs(id) {
		j.task(ident.GroupTask(group)).combine = 0
		for _, e := range readers {
			j.addAttempt(ident.GroupTask(group), e, glimpsed)
		}
	}
	j.counts.Covered -= uint32(len(j.Inputs(id)))
	j.changed(id)
}
