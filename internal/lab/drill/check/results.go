package check

import (
	"maps"
	"slices"

	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	groupKind = iota
	combineKind
)

func kindOf(task ident.Task) int {
	if task.IsCombine() {
		return combineKind
	}
	return groupKind
}

func taskOf(kind int, index uint32) ident.Task {
	if kind == combineKind {
		return ident.CombineTask(index)
	}
	return ident.GroupTask(index)
}

// step is how far apart the numbers of one slice's tasks are.
func (t *trial) step(kind int) uint32 {
	if kind == combineKind {
		return uint32(max(1, len(t.Slices)))
	}
	return 1
}

// addPage holds a page, which is of one slice, against all that was read before it.
func (t *trial) addPage(page *history.Page) {
	kind, next := kindOf(page.From), page.From.Index()
	for _, result := range page.Results {
		index := result.Task.Index()
		if kindOf(result.Task) != kind || index < next || (index-next)%t.step(kind) != 0 || kind == groupKind && index >= t.Terms.Groups {
			t.breach(OneResult, "a page of results from %s has %s out of place", page.From, result.Task)
			continue
		}
		t.checkNoneShown(kind, next, index)
		next = index + t.step(kind)
		t.shown[kind] = grown(t.shown[kind], index)
		seen := &t.shown[kind][index]
		if seen.at == 0 {
			seen.at, seen.digest = page.At, result.Digest
		} else if seen.digest != result.Digest {
			t.breach(OneResult, "%s showed %s and later %s", result.Task, seen.digest, result.Digest)
		}
		seen.wrong, seen.final = seen.wrong || result.Wrong, seen.final || page.Final
	}
	t.checkNoneShown(kind, next, page.Until)
}

func (t *trial) checkNoneShown(kind int, from, until uint32) {
	for index := from; index < min(until, uint32(len(t.shown[kind]))); index += t.step(kind) {
		if t.shown[kind][index].at != 0 {
			t.breach(OneResult, "%s showed a result, and later none", taskOf(kind, index))
		}
	}
}

// checkComplete demands of a finished job a result for every group, and each group in exactly one combine.
func (t *trial) checkComplete() {
	if t.Ending.State != job.Finished {
		return
	}
	combined := make([]int, t.Terms.Groups)
	for index, seen := range t.shown[combineKind] {
		if seen.final {
			for _, group := range t.inputsOf(ident.CombineTask(uint32(index))) {
				combined[group]++
			}
		}
	}
	results := grown(t.shown[groupKind], t.Terms.Groups-1)
	for group, times := range combined {
		if !results[group].final && !slices.Contains(t.Expect.Unanswered, uint32(group)) {
			t.breach(RightResult, "the job finished with no result for g%d", group)
		} else if results[group].final && t.Terms.Combine && (times > 1 || times == 0 && !slices.Contains(t.Expect.Uncombined, uint32(group))) {
			t.breach(RightResult, "the job finished with g%d in %d accepted combines", group, times)
		}
	}
}

// inputsOf returns a combine's groups, as a machine saw them.
func (t *trial) inputsOf(combine ident.Task) []uint32 {
	for k := range t.keys.at(uint32(combine)) {
		return *k.inputs
	}
	return nil
}

// checkAccepted asks of every result that customers saw who had reported it, and whether it is right.
func (t *trial) checkAccepted() {
	var backers []report
	for kind := range t.shown {
		for index, seen := range t.shown[kind] {
			if seen.at == 0 {
				continue
			}
			task := taskOf(kind, uint32(index))
			backers = backers[:0]
			for r := range t.reports.at(uint32(task)) {
				if r.digest == seen.digest {
					backers = append(backers, r)
				}
			}
			inTime := t.isQuorum(backers, 0, func(r report) bool { return r.sent <= seen.at+int64(t.Skew) })
			if !inTime || !t.independent(task, backers) {
				t.breach(Independence, "%s was accepted without reports from %d different owners", task, t.Terms.Quorum())
			}
			if seen.wrong && !t.colluded(backers) {
				t.breach(RightResult, "%s differs from the function computed locally", task)
			}
		}
	}
}

// isQuorum reports whether the reports that count come from as many owners as must agree, given the merges before a time.
func (t *trial) isQuorum(reports []report, when int64, counts func(report) bool) bool {
	owners := make([]uint32, 0, 8)
	for _, r := range reports {
		if owner := t.owners.at(r.enrollment, when); counts(r) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return len(owners) >= t.Terms.Quorum()
}

// independent counts the merges acknowledged before the job finished. A job that has not finished may still be
// waiting to check a result again, so there it counts those acknowledged before the report that made the quorum.
func (t *trial) independent(task ident.Task, backers []report) bool {
	if t.Ending.State == job.Finished && !t.isDisputed(task) {
		return t.isQuorum(backers, t.Ending.Ended-int64(t.Skew), func(report) bool { return true })
	}
	return t.wasQuorum(backers)
}

// isDisputed does not take the cluster's word alone: enough owners must have agreed on other bytes than were shown.
func (t *trial) isDisputed(task ident.Task) bool {
	if !slices.Contains(t.Expect.Disputed, task) {
		return false
	}
	rivals := map[history.Digest][]report{}
	for r := range t.reports.at(uint32(task)) {
		if r.digest != t.shown[kindOf(task)][task.Index()].digest {
			rivals[r.digest] = append(rivals[r.digest], r)
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(rivals)), t.wasQuorum)
}

// wasQuorum reports whether some report made a quorum, as owners were known when it was sent.
func (t *trial) wasQuorum(backers []report) bool {
	return slices.ContainsFunc(backers, func(last report) bool {
		return t.isQuorum(backers, last.sent-int64(t.Skew), func(r report) bool { return r.sent <= last.sent })
	})
}

func (t *trial) colluded(backers []report) bool {
	return slices.ContainsFunc(backers, func(one report) bool {
		ring := t.Fleet.Enrollments[one.enrollment].Ring
		return ring != 0 && t.isQuorum(backers, 0, func(r report) bool { return t.Fleet.Enrollments[r.enrollment].Ring == ring })
	})
}

// checkCombiners looks for an owner who got a combine over a group that it had reported on.
func (t *trial) checkCombiners() {
	for task, k := range t.allKeys() {
		if k.inputs == nil {
			continue
		}
		h := t.replies[k.reply]
		when := h.asked - int64(t.Skew)
		combiner := t.owners.at(h.enrollment, when)
		for _, group := range *k.inputs {
			for r := range t.reports.at(uint32(ident.GroupTask(group))) {
				if r.sent <= h.got && t.owners.at(r.enrollment, when) == combiner {
					t.breach(Independence, "%s got %s over g%d, which %s had reported", t.name(h.enrollment), task, group, t.name(r.enrollment))
				}
			}
		}
	}
}

// checkEnding holds the job against what was expected of it.
func (t *trial) checkEnding() {
	expect, end := t.Expect, t.Ending
	if !slices.Contains(expect.States, end.State) {
		t.breach(EndState, "the job is %s, where %v was expected; its reason: %q", end.State, expect.States, end.Reason)
	}
	if (end.State == job.Held || end.State == Refused) && end.Reason == "" {
		t.breach(EndState, "the job is %s and states no reason", end.State)
	}
	if within := expect.Seconds; within != nil && end.State == job.Finished && end.Seconds > *within {
		t.breach(Limit, "the job took %.2f s, and finish_within_s is %v", end.Seconds, *within)
	}
	if reads := float64(t.verdict.Reads) / float64(t.Terms.Groups); expect.ReadsPerGroup != nil && reads > *expect.ReadsPerGroup {
		t.breach(Limit, "the job read each group %.4f times, and max_reads_per_group is %v", reads, *expect.ReadsPerGroup)
	}
}
