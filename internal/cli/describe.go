package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/proto/job"
)

// shownGroups is how much of a list of groups the text shows, unless it is asked for everything.
const shownGroups = 10

// A statusReport is a job's status, with what only the customer's own machine can add.
type statusReport struct {
	client.JobStatus
	// ExposedDocuments has the IDs in each group that an overrun names, and ExposedProblem says why it does not.
	ExposedDocuments map[uint32][]string `json:"exposed_documents,omitempty"`
	ExposedProblem   string              `json:"exposed_documents_problem,omitempty"`
	// Rows is for a finished job whose function sees families, in a profile that has its folder.
	Rows *rowsReport `json:"rows,omitempty"`

	everything bool
}

func (a *statusCommands) describe(status client.JobStatus, everything bool) statusReport {
	report := statusReport{JobStatus: status, everything: everything}
	var groups []uint32
	for _, overrun := range status.Overruns {
		groups = append(groups, overrun.Groups...)
	}
	if len(groups) > 0 {
		local, err := a.openJob(status.ID)
		if err == nil {
			report.ExposedDocuments, err = local.Contents().DocumentIDs(groups)
		}
		if err != nil {
			report.ExposedProblem = err.Error()
		}
	}
	return report
}

func stateText(status client.JobStatus) string {
	state := string(status.State)
	if status.Hold != "" {
		state = fmt.Sprintf("%s (%s)", status.State, status.Hold)
	}
	return strings.Join(append([]string{state}, jobtext.Warnings(status.Status)...), ", ")
}

func (r statusReport) print(p *page) {
	t := r.Terms
	p.row("Job", strings.TrimSpace(r.ID.String()+"  "+r.Name))
	p.row("State", stateText(r.JobStatus))
	if r.Rerun != nil {
		p.row("Run", r.runText())
	}
	if r.Reason != "" {
		p.row("Reason", r.Reason)
	}
	if r.Stored < t.Groups && !r.State.Ended() && r.Rerun == nil {
		p.row("Upload", fmt.Sprintf("%s of %s so far; if it has stopped, the same submit carries it on", words.Number(r.Stored), words.Count(t.Groups, "group")))
	}
	p.row("Progress", r.progressText())
	if r.Rows != nil && r.Rows.text() != "" {
		p.row("Rows", r.Rows.text())
	}
	if pace := jobtext.Pace(r.Status); pace != "" {
		p.row("Pace", pace)
	}
	p.row("Cap", capText(t))
	if !t.Readers.IsZero() {
		p.row("Readers", jobtext.Readers(r.JobStatus))
	}
	if len(r.Slices) > 0 {
		p.row("Slices", fmt.Sprintf("%d, which are dealt side by side, each under its share of the cap", len(r.Slices)))
	}
	p.row("Limit", jobtext.Limit(r.JobStatus))
	p.row("Exposure", fmt.Sprintf("%s (%s) for the largest of %s; %s in all%s",
		words.Count(r.LargestExposure, "group"), words.Percent(r.LargestExposure, t.Groups), words.Count(r.Owners, "owner"), words.Count(r.Reads, "read"), jobtext.OverRuns(r.JobStatus)))
	if r.LatestRun != (client.JobID{}) {
		p.row("Run again", "last as job "+words.ShortID(r.LatestRun))
	}
	p.row("Function", fmt.Sprintf("%s; %s must agree", jobtext.Function(t.Function), words.Count(t.Quorum(), "owner")))
	if r.EndedMs != 0 {
		p.row("Submitted", fmt.Sprintf("%s; it ran for %s", words.Ago(r.OpenedMs), words.Span(time.Duration(r.EndedMs-r.OpenedMs)*time.Millisecond)))
	} else {
		p.row("Submitted", words.Ago(r.OpenedMs))
	}
	for _, overrun := range r.Overruns {
		r.printOverrun(p, overrun)
	}
	r.printTasks(p, "Since a merge, these tasks lack independent agreement", r.Dependent)
	r.printTasks(p, "Independent owners agreed on a different result for these tasks", r.Disputed)
	r.printNextSteps(p)
}

func (r statusReport) runText() string {
	text := fmt.Sprintf("number %d of the documents of job %s; the limit and the exposure count all of them", r.Rerun.Earlier+1, words.ShortID(r.Rerun.Input))
	if r.Skipped > 0 {
		text += fmt.Sprintf("; job %s has the results of %s", words.ShortID(r.Rerun.Completes), words.Count(r.Skipped, "group"))
	}
	return text
}

func (r statusReport) progressText() string {
	text := fmt.Sprintf("%s done: %s of %s accepted", jobtext.Done(r.Status), words.Number(r.Accepted), words.Count(groupsToRun(r.JobStatus), "group"))
	if r.Failed > 0 {
		text += ", " + words.Number(r.Failed) + " failed"
	}
	if r.Faulty > 0 {
		text += ", " + words.Number(r.Faulty) + " with a failed document"
	}
	if r.Parked > 0 {
		text += ", " + words.Count(r.Parked, "task") + " parked"
	}
	if r.Terms.Combine {
		text += ", and " + words.Count(r.CombinesAccepted, "combine")
	}
	return text
}

func (r statusReport) shown(total int) int {
	if r.everything {
		return total
	}
	return min(total, shownGroups)
}

func (r statusReport) printOverrun(p *page, overrun job.Overrun) {
	names := make([]string, len(overrun.Enrollments))
	for i, e := range overrun.Enrollments {
		names[i] = cmp.Or(r.Names[e], fmt.Sprint("enrollment ", e))
	}
	p.linef("")
	if overrun.Forbidden {
		p.linef("FORBIDDEN READER: %s are one owner, who %s, and has read %s.", strings.Join(names, ", "), jobtext.Why(r.JobStatus, overrun), words.Count(len(overrun.Groups), "group")+jobtext.InRuns(overrun))
	} else {
		p.linef("OVER THE CAP: %s are one owner, who has read %s where the cap is %s.",
			strings.Join(names, ", "), words.Count(len(overrun.Groups), "group"), words.Number(r.CapInForce()))
	}
	if r.CapInForce() < r.Terms.Cap && !overrun.Forbidden {
		p.linef("That is its share of the %s that had arrived when the job ended.", words.Count(r.Stored, "group"))
	}
	if overrun.Acknowledged {
		p.linef("The customer chose to go on without this owner.")
	}
	shown := r.shown(len(overrun.Groups))
	for _, group := range overrun.Groups[:shown] {
		p.row(fmt.Sprint("  group ", group), strings.Join(r.ExposedDocuments[group], ", "))
	}
	if more := len(overrun.Groups) - shown; more > 0 {
		p.linef("  and %s more, which `capline status %s --exposed` lists", words.Number(more), words.ShortID(r.ID))
	}
	if r.ExposedProblem != "" {
		p.linef("  The documents cannot be named here: %s", r.ExposedProblem)
	}
}

func (r statusReport) printTasks(p *page, heading string, tasks []client.Task) {
	if len(tasks) == 0 {
		return
	}
	shown := r.shown(len(tasks))
	text := strings.Trim(fmt.Sprint(tasks[:shown]), "[]")
	if more := len(tasks) - shown; more > 0 {
		text += " and " + words.Number(more) + " more"
	}
	p.linef("")
	p.linef("%s (g is a group, c a combine): %s", heading, text)
}

func (r statusReport) printNextSteps(p *page) {
	choices := jobtext.Choices(r.JobStatus)
	switch {
	case r.State == client.Finished:
		p.linef("")
		p.linef("Get the labels with `capline results %s -o labels.csv`.", words.ShortID(r.ID))
	case len(choices) > 0:
		p.linef("")
		if r.Hold == job.HoldOwners {
			p.linef("The job goes on by itself when the owners appear.")
			if tagging := jobtext.Tagging(r.JobStatus); tagging != "" {
				p.linef("The operator adds one with `%s`, or admits one who is enrolled already with `%s`.", jobtext.Invite(r.JobStatus), tagging)
			}
		}
	}
	for _, choice := range choices {
		p.linef("`%s` %s.", choice.Command, choice.Effect)
	}
}
