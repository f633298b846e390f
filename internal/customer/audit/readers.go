package audit

import (
	"fmt"
	"slices"
	"strings"

	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// An admission is how one owner stands to a job's terms on who may read.
type admission struct {
	// lacksTag is the operator's word, as the record gives it.
	lacksTag bool
	// forbidden has, in no order, the groups that this run had given it, if a merge has shown that it may not read.
	// answered is how many those were when the customer last chose to go on.
	forbidden []uint32
	answered  int
}

// join is the admission of two owners together. The record must say anew whether that one lacks a tag, and what it was given.
func (a admission) join(other admission) admission {
	if len(a.forbidden) < len(other.forbidden) {
		a.forbidden = other.forbidden
	}
	return admission{forbidden: a.forbidden, answered: max(a.answered, other.answered)}
}

func (r *replay) isExcluded(owner reader) bool {
	return slices.ContainsFunc(r.owners.list[owner].enrollments, r.terms.Readers.Exclude.Has)
}

// admits reports whether an owner may be given a key now.
func (r *replay) admits(owner reader) bool {
	record := &r.owners.list[owner]
	return r.terms.Readers.IsZero() || !record.lacksTag && len(record.forbidden) == 0 && !r.isExcluded(owner)
}

// givenInThisRun lists, in no order, an owner's groups, but for those that it has only from earlier runs. The job must say who may read.
func (r *replay) givenInThisRun(owner reader) []uint32 {
	if r.manifest.Rerun == nil {
		return slices.Clip(r.owners.list[owner].groups)
	}
	return slices.Clip(r.owners.list[owner].given)
}

func (r *replay) wasGiven(owner reader, group uint32) bool {
	t := &r.groups[group]
	return r.hasRead(owner, t) || r.has(owner, t, glimpsed) || r.onOtherSide(owner, t)
}

// noteGiven comes before a draw is added to its task.
func (r *replay) noteGiven(owner reader, t *task) {
	if r.manifest.Rerun == nil || r.terms.Readers.IsZero() {
		return
	}
	for _, group := range r.groupsUnder(t) {
		if record := &r.owners.list[owner]; !r.wasGiven(owner, group) {
			record.given = append(record.given, group)
		}
	}
}

func (r *replay) tagged(event transcript.Event) error {
	if r.terms.Readers.Require == "" {
		return violation(Procedure, "the record speaks of tags, and the job requires none")
	}
	record := &r.owners.list[r.owners.root(r.owners.readerOf(event.Enrollment))]
	record.lacksTag = event.Number == 0
	if record.lacksTag && len(record.forbidden) == 0 { // Otherwise a merge did it.
		r.untagged = append(r.untagged, event.Enrollment)
	}
	return nil
}

// forbid takes the finding of a merge. An exclusion is the audit's own to see, and a lack of tags is the cluster's word.
func (r *replay) forbid(event transcript.Event) error {
	owner := r.owners.root(r.owners.readerOf(event.Enrollment))
	if !r.step.merged || owner != r.step.owner || r.terms.Readers.Require == "" && !r.isExcluded(owner) {
		return violation(Procedure, "owner %d was shut out without cause", event.Enrollment)
	}
	record := &r.owners.list[owner]
	record.forbidden, r.step.forbidden = r.givenInThisRun(owner), false
	if event.Number == 0 || len(record.forbidden) != int(event.Number) {
		return violation(Readers, "the record says that owner %d, who may not read, was given %d groups, and the recount gives %d", event.Enrollment, event.Number, len(record.forbidden))
	}
	if record.answered != len(record.forbidden) {
		r.newForbidden = append(r.newForbidden, owner)
	}
	return nil
}

// forbiddenSoFar lists the findings of this run, after those of the runs before it.
func (run *run) forbiddenSoFar() []job.Overrun {
	found := slices.Clone(run.forbiddenBefore)
	for i, o := range found { // An earlier record may lack some of the owner's names.
		found[i].Enrollments = slices.Compact(sorted(slices.Concat(o.Enrollments, run.owners.membersOf(o.Owner))))
		found[i].Owner = found[i].Enrollments[0]
	}
	for _, o := range run.owners.list {
		if len(o.forbidden) > 0 {
			found = append(found, job.Overrun{Owner: o.lowest, Enrollments: sorted(o.enrollments), Groups: sorted(o.forbidden), Acknowledged: o.answered == len(o.forbidden), Forbidden: true})
		}
	}
	return found
}

// checkedReaders says what was established of who may read.
func (report *Report) checkedReaders() string {
	var barred []string
	if excluded := report.Terms.Readers.Exclude.List(); len(excluded) > 0 {
		barred = append(barred, fmt.Sprintf("an excluded enrollment (%s) or any that was then known to be the same owner", some(excluded)))
	}
	if tags := report.Terms.Readers.Require; tags != "" {
		barred = append(barred, fmt.Sprintf("an owner whom the record shows to have then lacked a required tag (%v)", tags))
	}
	return "The terms on who may read were kept. No key went to " + strings.Join(barred, ", nor to ") + "."
}
