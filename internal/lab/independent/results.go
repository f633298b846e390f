package independent

import (
	"encoding/binary"
	"maps"
	"slices"

	"capline/client"
	"capline/internal/proto/ident"
)

// checkOneValue: customers and combiners are all shown the same bytes for a task.
func (t trial) checkOneValue() {
	values := map[ident.Task]string{}
	note := func(task ident.Task, sealed string, when Span) {
		if before, seen := values[task]; seen && before != sealed {
			t.breach("%v is %x, and at %v is %x", task, before, when, sealed)
		}
		values[task] = sealed
	}
	for _, read := range t.Reads {
		for task, result := range read.Results {
			note(task, result.Sealed, read.Span)
		}
	}
	for _, deal := range t.Deals {
		for _, grant := range deal.Grants {
			for _, input := range grant.Inputs {
				note(ident.GroupTask(input.Group), string(input.Sealed), deal.Span)
			}
		}
	}
}

// checkResultsStay: a read has all that any read or status before it showed.
// For a value that is written once, this and checkOneValue are linearizability.
func (t trial) checkResultsStay() {
	shown := map[ident.Task]Span{}
	for _, read := range t.Reads {
		for task := range read.Results {
			if first, seen := shown[task]; !seen || read.Answered < first.Answered {
				shown[task] = read.Span
			}
		}
	}
	for _, read := range t.Reads {
		groups := 0
		for task, first := range shown {
			if _, has := read.Results[task]; !has && read.After(first) {
				t.breach("%v was shown at %v, and was gone at %v", task, first, read.Span)
			} else if has && !task.IsCombine() {
				groups++
			}
		}
		for _, status := range t.Statuses {
			if read.After(status.Span) && groups < int(status.Accepted) {
				t.breach("%d groups were accepted at %v, and %d were shown at %v", status.Accepted, status.Span, groups, read.Span)
			}
		}
	}
}

// checkReportsCount: once a quorum of steady owners' right reports on a group is acknowledged, every read shows it.
func (t trial) checkReportsCount() {
	cancelled := Never
	for _, cancel := range t.Cancels {
		cancelled = min(cancelled, cancel.Sent)
	}
	acknowledged := map[vote][]Report{}
	for _, report := range t.Reports {
		if report.Sealed != "" && !report.Task.IsCombine() && !t.Unsteady[report.Enrollment] && report.Answered < cancelled {
			v := vote{report.Task, report.Sealed}
			acknowledged[v] = append(acknowledged[v], report)
		}
	}
	for _, read := range t.Reads {
		for v, reports := range acknowledged {
			if _, has := read.Results[v.task]; has {
				continue
			}
			owners := set[ident.Enrollment]{}
			for _, report := range reports {
				if read.After(report.Span) {
					owners[report.Enrollment] = true
				}
			}
			if len(owners) >= t.quorum(v.task) {
				t.breach("%v had acknowledged and equal reports from %v, and no result at %v", v.task, owners, read.Span)
			}
		}
	}
}

// checkAnswers: results are those of a local run, and each group is summed up once.
func (t trial) checkAnswers() {
	combined := set[uint32]{}
	for task, result := range last(t.Reads).Results {
		if result.Sealed == "" {
			t.breach("%v was given up, though it is sound", task)
		} else if !task.IsCombine() && result.Plain != t.Right[task.Index()] {
			t.breach("%v is %x, and a local run gives %x", task, result.Plain, t.Right[task.Index()])
		}
		for _, group := range result.Inputs {
			if combined[group] {
				t.breach("group %d is in two accepted combines", group)
			}
			combined[group] = true
		}
	}
	if last(t.Statuses).State == client.Finished && !maps.Equal(t.Summary, t.RightSummary) {
		t.breach("the summary is %v, and a local run gives %v", t.Summary, t.RightSummary)
	}
}

// quorum is how many owners must agree on a task. A function's failure needs one more than a label.
func (j *Job) quorum(task ident.Task) int {
	if !task.IsCombine() && j.Faulty[task.Index()] {
		return int(j.Terms.Checks) + 2
	}
	return int(j.Terms.Checks) + 1
}

// checkFaulty: each document has its own label or its own failure, whatever became of its neighbours.
// The status counts the groups with a failure, and no combine has one.
func (t trial) checkFaulty() {
	for _, deal := range t.Deals {
		for _, grant := range deal.Grants {
			if grant.Task.IsCombine() && slices.ContainsFunc(groupsOf(grant), func(group uint32) bool { return t.Faulty[group] }) {
				t.breach("%v has a group with a failed document", grant.Task)
			}
		}
	}
	final := last(t.Statuses)
	if final.State != client.Finished {
		return
	}
	if int(final.Faulty) != len(t.Faulty) || len(t.Labels) != len(t.RightLabels) {
		t.breach("%d groups are faulty and %d documents have rows, and should be %d and %d", final.Faulty, len(t.Labels), len(t.Faulty), len(t.RightLabels))
	}
	for id, right := range t.RightLabels {
		if t.Labels[id] != right {
			t.breach("document %s is %q, and a local run gives %q", id, t.Labels[id], right)
		}
	}
}

// checkLengths: a result's length follows from its count of documents or inputs, and so does that of the request around it,
// given the widths of the numbers that a placer knows anyway.
func (t trial) checkLengths() {
	type shape struct {
		of                         string
		count, seqWidth, taskWidth int
	}
	lengths := map[shape]int{}
	note := func(s shape, length int) {
		if before, seen := lengths[s]; seen && before != length {
			t.breach("%+v has the lengths %d and %d", s, before, length)
		}
		lengths[s] = length
	}
	for task, result := range last(t.Reads).Results {
		if task.IsCombine() {
			note(shape{of: "a combine", count: len(result.Inputs)}, len(result.Sealed))
		} else {
			note(shape{of: "a result", count: t.Documents[task.Index()]}, len(result.Sealed))
		}
	}
	width := func(n uint64) int { return len(binary.AppendUvarint(nil, n)) }
	for _, e := range t.Envelopes {
		note(shape{"a request", t.Documents[e.First+e.Task.Index()], width(e.Seq), width(uint64(e.Task))}, e.Bytes)
	}
}

// A vote is for a task to have these bytes.
type vote struct {
	task   ident.Task
	sealed string
}

func (j *Job) votes() map[vote][]Report {
	votes := map[vote][]Report{}
	for _, report := range j.Reports {
		v := vote{report.Task, report.Sealed}
		votes[v] = append(votes[v], report)
	}
	return votes
}

// checkAgreement: no result is shown before a quorum of owners has sent those very bytes.
func (t trial) checkAgreement() {
	votes, owners := t.votes(), t.ownersAt(t.Statuses[0].Sent)
	for _, read := range t.Reads {
		for task, result := range read.Results {
			var voters []ident.Enrollment
			for _, report := range votes[vote{task, result.Sealed}] {
				if owner := owners.of(report.Enrollment); report.Sent < read.Answered && !slices.Contains(voters, owner) {
					voters = append(voters, owner)
				}
			}
			if result.Sealed != "" && len(voters) < t.quorum(task) {
				t.breach("%v was shown at %v, when only %v had reported it", task, read.Span, voters)
			}
		}
	}
}

// checkIndependence: a finished job has made good whatever independence it lost to merges while it ran,
// and any job reports what it lacks under all merges.
func (t trial) checkIndependence() {
	final := last(t.Statuses)
	if final.State == client.Finished {
		for _, task := range t.dependent(t.ownersAt(t.lastAlive())) {
			if !slices.Contains(final.Disputed, task) {
				t.breach("the job finished with no independent agreement on %v", task)
			}
		}
	}
	for _, task := range t.dependent(t.ownersAt(Never)) {
		if !slices.Contains(final.Dependent, task) && !slices.Contains(final.Disputed, task) {
			t.breach("%v lacks independent agreement, and the status does not say so", task)
		}
	}
}

// dependent lists the accepted tasks that lack a quorum of owners. An owner whose reports were needed
// to accept a combine's input does not count for the combine.
func (j *Job) dependent(owners ownership) (tasks []ident.Task) {
	votes, results := j.votes(), last(j.Reads).Results
	voters := func(task ident.Task) set[ident.Enrollment] {
		found := set[ident.Enrollment]{}
		for _, report := range votes[vote{task, results[task].Sealed}] {
			found[owners.of(report.Enrollment)] = true
		}
		return found
	}
	for task, result := range results {
		independent := voters(task)
		for _, group := range result.Inputs {
			if producers := voters(ident.GroupTask(group)); len(producers) <= int(j.Terms.Checks)+1 {
				maps.DeleteFunc(independent, func(owner ident.Enrollment, _ bool) bool { return producers[owner] })
			}
		}
		if result.Sealed != "" && len(independent) < j.quorum(task) {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// checkCombiners: no owner, as known when the job was submitted, is dealt both a group and a combine of it.
func (t trial) checkCombiners() {
	owners := t.ownersAt(t.Statuses[0].Sent)
	read, combined := map[ident.Enrollment]set[uint32]{}, map[ident.Enrollment]set[uint32]{}
	for _, deal := range t.Deals {
		for _, grant := range deal.Grants {
			into := read
			if grant.Task.IsCombine() {
				into = combined
			}
			for _, group := range groupsOf(grant) {
				add(into, owners.of(deal.Enrollment), group)
			}
		}
	}
	for owner, groups := range combined {
		for group := range groups {
			if read[owner][group] {
				t.breach("owner %d was dealt both group %d and a combine of it", owner, group)
			}
		}
	}
}
