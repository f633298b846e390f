package audit

import (
	"context"
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// A chain has the reports of some runs of one input.
type chain []*Report

// sourcesOf returns a run and then, in turn, each that the one before takes rows from. It ends early at one that failed.
func (runs chain) sourcesOf(ctx context.Context, report *Report, elsewhere func(context.Context, ident.Job) (*Report, error)) (chain, error) {
	sources := chain{report}
	for report.Rerun != nil && report.Rerun.Completes != (ident.Job{}) {
		id := report.Rerun.Completes
		if at := slices.IndexFunc(runs, func(run *Report) bool { return run.Job == id }); at >= 0 {
			report, runs, sources = runs[at], runs[:at], append(sources, runs[at])
			continue
		}
		if elsewhere != nil {
			if other, err := elsewhere(ctx, id); other != nil || err != nil {
				return append(sources, other), err // It has the doubts of its own sources.
			}
		}
		report.Rerun.unchecked = id
		break
	}
	return sources, nil
}

// passOnDoubts gives each run, among those of sourcesOf, the doubts about the groups that it leaves out.
func (runs chain) passOnDoubts() {
	for i := len(runs) - 1; i > 0; i-- {
		source, heir := runs[i], runs[i-1]
		doubts := slices.Concat(source.Dependent, source.Disputed)
		if source.Rerun != nil {
			doubts, heir.Rerun.unchecked = append(doubts, source.Rerun.Doubted...), source.Rerun.unchecked
		}
		for _, task := range sorted(doubts) {
			if !task.IsCombine() && heir.Rerun.leavesOut(task.Index()) {
				heir.Rerun.Doubted, heir.Verdict = append(heir.Rerun.Doubted, task), Qualified
			}
		}
	}
}

// gaps says where a finding about the last of the runs could lie that their records do not show.
// The cap needs no earlier record, since a rerun's own lists all that it inherited.
func (runs chain) gaps(sources chain) (gaps []string) {
	add := func(format string, args ...any) { gaps = append(gaps, fmt.Sprintf(format, args...)) }
	last := runs[len(runs)-1]
	if rerun := last.Rerun; rerun != nil {
		switch {
		case last.Stored < last.Terms.Groups:
			add("this rerun had not taken over the earlier charges, so it does not name the run before it, and runs may be missing.")
		case last.mayMissReader():
			add("an earlier run is missing, and only its own record shows whether it had a forbidden reader.")
		}
		if rerun.unchecked != (ident.Job{}) {
			add("run %v is missing, and only its own record shows whether the results that are taken from it had independent checks.", rerun.unchecked)
		}
	}
	known := runs.owners()
	for _, run := range runs {
		counts := slices.Contains(sources, run) || last.AllRuns != nil && last.AllRuns.CountedIn == run.Job
		for _, o := range known.list {
			// A merge changes the cap and the checks if it joins two readers, and who may read if it touches one.
			if parts, readers := run.owners.partsOf(o.enrollments); parts > 1 && (readers > 1 && counts || readers > 0 && !run.Terms.Readers.IsZero()) {
				add("the record of run %v was saved before enrollments %s were known to be one owner, who has read these documents. Save it again.", run.Job, some(sorted(o.enrollments)))
				break
			}
		}
	}
	return gaps
}

// owners applies every merge that any of the records has.
func (runs chain) owners() *owners {
	known := newOwners()
	for _, run := range runs {
		for _, merge := range run.merges {
			known.merge(merge)
		}
	}
	return known
}

// partsOf counts the owners that a record takes some enrollments for, and those of them who have read anything.
func (o *owners) partsOf(enrollments []ident.Enrollment) (parts, readers int) {
	for _, e := range enrollments {
		if who, known := o.readers[e]; !known {
			parts++
		} else if o.root(who) == who {
			parts, readers = parts+1, readers+min(1, o.exposure(who))
		}
	}
	return parts, readers
}

// membersOf returns nil for an enrollment that the record does not mention.
func (o *owners) membersOf(e ident.Enrollment) []ident.Enrollment {
	if who, known := o.readers[e]; known {
		return o.list[o.root(who)].enrollments
	}
	return nil
}
