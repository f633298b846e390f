package audit

import (
	"context"
	"fmt"
	"slices"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// AllRuns is the exposure over every run of a job's documents, where the job's own record does not have all of it.
type AllRuns struct {
	// Runs is zero if it is not known.
	Runs int `json:"runs"`
	// CountedIn is the run whose record has it all. Recount is nil if that was deleted, and then the rest is the cluster's word.
	CountedIn       ident.Job     `json:"counted_in"`
	Audited         bool          `json:"audited"`
	LargestExposure uint32        `json:"largest_exposure"`
	Overruns        []job.Overrun `json:"overruns,omitempty"`
	Recount         *Recount      `json:"-"`
}

// countAllRuns audits the run that the status names as having the whole exposure.
func (report *Report) countAllRuns(ctx context.Context, cluster Cluster, known Known, status client.JobStatus) error {
	report.Incomplete = report.Incomplete || status.ExposureIncomplete
	if status.CountedIn == (ident.Job{}) {
		return nil
	}
	all := &AllRuns{Runs: status.Runs, CountedIn: status.CountedIn, LargestExposure: status.LargestExposure, Overruns: job.OverCap(status.Overruns)}
	other, _, _, err := oneRun(ctx, cluster, Known{Job: all.CountedIn, Cluster: known.Cluster})
	switch {
	case client.CodeOf(err) == client.NotFound:
		report.lacksRun = true
	case err != nil:
		return err
	case other.Violation != nil:
		return violation(other.Violation.Rule, "in job %v, another run of these documents: %v", other.Job, other.Violation)
	case other.input() != report.input() || other.LargestExposure() < report.LargestExposure():
		return violation(Results, "job %v is shown as counting all runs of these documents, and does not count this one", other.Job)
	default:
		all.Audited, all.Recount, all.LargestExposure, all.Overruns = true, other.Recount, other.LargestExposure(), other.Overruns
		// The last run's audit goes back only as far as a deleted one.
		if other.mayMissReader() && !slices.Contains(other.Rerun.Audited, report.Job) {
			report.lacksRun = true
			report.Gaps = append(report.Gaps, "another run is missing, and only its own record shows whether it had a forbidden reader.")
		}
	}
	all.Overruns = job.WithForbidden(append(job.OverCap(all.Overruns), job.Forbidden(report.Overruns)...), all.Overruns)
	report.AllRuns = all
	if len(all.Overruns) > 0 {
		report.Verdict = Qualified
	}
	return nil
}

// takeForbidden adds the forbidden readers that the status shows and no record at hand has, as when a run was deleted.
func (report *Report) takeForbidden(status client.JobStatus) {
	_, recorded := report.Exposure()
	for _, shown := range job.Forbidden(status.Overruns) {
		covers := func(o job.Overrun) bool {
			return o.Forbidden && o.Owner == shown.Owner && len(o.Groups) >= len(shown.Groups)
		}
		if !slices.ContainsFunc(recorded, covers) {
			report.ForbiddenElsewhere, report.Verdict = append(report.ForbiddenElsewhere, shown), Qualified
		}
	}
}

// demandWholeChain leaves the verdict Verified only if signed records rule out every finding.
func (report *Report) demandWholeChain() {
	if report.Verdict == Verified && (report.Incomplete || report.lacksRun) {
		report.Verdict = Partial
	}
}

// takeDoubts adds those that the status shows about the rows that a rerun takes over, and that no record at hand has.
func (report *Report) takeDoubts(status client.JobStatus) {
	rerun := report.Rerun
	if rerun == nil {
		return
	}
	for _, task := range slices.Concat(status.Dependent, status.Disputed) {
		if !task.IsCombine() && rerun.leavesOut(task.Index()) {
			rerun.Doubted, report.Verdict = append(rerun.Doubted, task), Qualified
		}
	}
	rerun.Doubted = slices.Compact(sorted(rerun.Doubted))
}

// countIn takes the exposure from an earlier run, for a rerun that has yet to inherit its charges.
func (report *Report) countIn(earlier *Report) {
	report.AllRuns = &AllRuns{CountedIn: earlier.Job, Audited: true, LargestExposure: earlier.LargestExposure(), Overruns: earlier.Overruns, Recount: earlier.Recount}
	if len(earlier.Overruns) > 0 {
		report.Verdict = Qualified
	}
}

// lacksCharges reports whether nothing at hand counts what the runs before a rerun gave out.
func (report *Report) lacksCharges() bool {
	return report.Rerun != nil && report.Stored < report.Terms.Groups && report.AllRuns == nil
}

// mayMissReader reports whether an earlier run is missing that could have had a forbidden reader.
func (report *Report) mayMissReader() bool {
	return report.Rerun != nil && report.Stored > 0 && !report.Rerun.Whole && !report.Terms.Readers.IsZero()
}

// input is the job that uploaded the documents.
func (report *Report) input() ident.Job {
	if report.Rerun != nil {
		return report.Rerun.Input
	}
	return report.Job
}

// Exposure returns the most groups that one owner could read, and the owners over the cap or forbidden, in all runs that are known.
func (report *Report) Exposure() (largest uint32, overruns []job.Overrun) {
	if all := report.AllRuns; all != nil {
		return all.LargestExposure, job.WithForbidden(all.Overruns, report.ForbiddenElsewhere)
	} else if report.Recount == nil {
		return 0, nil
	}
	return report.LargestExposure(), job.WithForbidden(report.Overruns, report.ForbiddenElsewhere)
}

// over says which runs Exposure counts.
func (report *Report) over() string {
	switch all, rerun := report.AllRuns, report.Rerun; {
	case report.Incomplete:
		return " by what is left of the record, WHICH MAY BE TOO LOW,"
	case report.lacksCharges():
		return " by this record alone, which does not count the earlier runs,"
	case all != nil && all.Runs > 0:
		return fmt.Sprintf(" in all %d runs together", all.Runs)
	case all != nil:
		return fmt.Sprintf(" by the end of run %v, WHICH MAY NOT BE THE LAST BEFORE THIS ONE,", all.CountedIn)
	case rerun != nil && rerun.Whole:
		return fmt.Sprintf(" in all %d runs together", len(rerun.Audited)+1)
	case rerun != nil:
		return " in this run and all earlier ones together"
	case !report.ResultsCompared:
		return " in this run"
	}
	return ""
}

// aboutOtherRuns returns the findings and the limits that come of runs outside the record.
func (report *Report) aboutOtherRuns() (findings, limits []string) {
	if all := report.AllRuns; all != nil && all.Audited {
		findings = append(findings, fmt.Sprintf("Other runs: the conclusion counts them all, from the record of job %v, which was audited too. This run's own record gives %s.",
			all.CountedIn, words.Count(report.LargestExposure(), "group")))
	} else if all != nil {
		findings = append(findings, fmt.Sprintf("Other runs: job %v, whose record counted them all, was deleted. The conclusion gives the cluster's own count, which is not signed. This run's record gives %s.",
			all.CountedIn, words.Count(report.LargestExposure(), "group")))
	}
	if len(report.ForbiddenElsewhere) > 0 {
		findings = append(findings, "Not in the records at hand: some of what forbidden readers were given is the cluster's own word, which is not signed, as when a run was deleted.")
	}
	for _, gap := range report.Gaps {
		findings = append(findings, "Gap in the records: "+gap)
	}
	if report.lacksCharges() {
		findings = append(findings, "Earlier runs not counted: this rerun had not taken over their charges, and gave nothing out. Only their own records show what owners could read.")
	}
	if report.ReadersIncomplete {
		findings = append(findings, "Forbidden readers may be missed: the cluster has lost its record of what one run gave to whom.")
	}
	if report.Incomplete {
		findings = append(findings, "Record lost: the cluster lacks part of what was given out, as after a restore. An owner may have been given more, up to the cap, or past it if it has been merged since.")
	}
	if !report.ResultsCompared {
		limits = append(limits, "The documents may have been run again since, under the same cap. Only the record of their last run counts every run.")
	}
	return findings, limits
}
