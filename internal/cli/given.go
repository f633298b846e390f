package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/terminal"
	"capline/internal/base/words"
	"capline/internal/customer/export"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// A givenReport is what one owner was given of one upload.
type givenReport struct {
	Job client.JobID `json:"job"`
	client.Given
	Documents []string `json:"documents"`
	// Forbidden has those of the groups that a merge has shown it to be a forbidden reader of.
	Forbidden []uint32 `json:"forbidden_groups,omitempty"`
	// ReadersIncomplete tells that a run's record is lost, which may have had more of those.
	ReadersIncomplete bool `json:"readers_incomplete,omitempty"`
	terms             client.Terms
	local             *jobdir.Job
}

func (a *auditCommands) givenCommand() *cobra.Command {
	var ids export.IDChoice
	cmd := &cobra.Command{
		Use:   "given JOB... OWNER",
		Short: "List the documents that one owner was given, over all their runs",
		Long: `List, as CSV, every document of a job that one owner got the key to, in any run, whether or not it did the work.
A matter, or several jobs, give one list, with a column for the job, and one figure.
OWNER is the name or the number of any of its enrollments. "capline audit JOB --json" has the numbers of all who read any.
Where owners have digits for names, write a number as number:412.
` + matterHelp,
		Example: "  capline given mail alice > alice.csv\n  capline given acme-v-zenith 412 --json",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.given(cmd.Context(), args[:len(args)-1], args[len(args)-1], ids)
		},
	}
	addIDFlags(&ids, cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *auditCommands) given(ctx context.Context, names []string, owner string, ids export.IDChoice) error {
	c, batches, matters, err := a.connectToBatches(ctx, names)
	if err != nil {
		return err
	}
	jobs, err := latestOfUploads(ctx, c, batches)
	if err != nil {
		return err
	}
	reports := make([]givenReport, len(jobs))
	var documents, groups, runs int
	var allGroups, caps int64
	for i, j := range jobs {
		reports[i], err = a.givenOf(ctx, c, j.ID, owner)
		if err != nil {
			return err
		}
		r := &reports[i]
		documents, groups, runs = documents+len(r.Documents), groups+len(r.Groups), runs+r.Runs
		allGroups, caps = allGroups+int64(r.terms.Groups), caps+int64(r.Cap)
	}
	if len(reports) > 1 {
		repeats, err := a.repeatsIn(reports)
		documents -= repeats
		if err != nil {
			return err
		}
	}
	switch several := len(names) > 1 || len(matters) > 0; {
	case a.json && several:
		err = terminal.WriteJSON(a.stdout, map[string]any{"document_count": documents, "group_count": groups, "cap_groups": caps, "uploads": reports})
	case a.json:
		err = terminal.WriteJSON(a.stdout, reports[0])
	default:
		err = writeIDs(a.stdout, reports, several, ids)
		capIs := "The cap is"
		if len(reports) > 1 {
			capIs = "The caps add up to"
		}
		a.notef("Owner %s was given %s, in %s of the %s, over %s. %s %s.", owner, words.Count(documents, "document"), words.Number(groups),
			words.Count(allGroups, "group"), words.Count(runs, "run"), capIs, words.Count(caps, "group"))
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(reports, func(r givenReport) bool { return len(r.Groups) > int(r.Cap) }):
		return exitErrorf(exitOverCap, "a merge has shown that this owner read more than the cap")
	case slices.ContainsFunc(reports, func(r givenReport) bool { return len(r.Forbidden) > 0 }):
		return exitErrorf(exitOverCap, "a merge has shown that this owner is a forbidden reader, who is excluded or lacks a required tag: `capline status JOB --exposed` lists what it should not have read")
	case slices.ContainsFunc(reports, func(r givenReport) bool { return r.Partial }):
		return exitErrorf(exitIncomplete, "the cluster lost part of its record, as in a restore, so the owner may have been given more, up to the cap, or past it if it has been merged since")
	case slices.ContainsFunc(reports, func(r givenReport) bool { return r.ReadersIncomplete }):
		return exitErrorf(exitIncomplete, "the cluster has lost one run's record, so it cannot tell whether this owner was a forbidden reader of that run")
	case slices.ContainsFunc(matters, func(m *results.Matter) bool { return len(m.Deleted) > 0 }):
		return exitErrorf(exitIncomplete, "a batch of the matter is deleted, and what the owner was given of that is not listed")
	}
	return nil
}

// repeatsIn counts the documents that an owner was given in more than one upload, for each further time.
func (a *auditCommands) repeatsIn(reports []givenReport) (int, error) {
	jobs, given := make([]*jobdir.Job, len(reports)), make([][]uint32, len(reports))
	for i, r := range reports {
		jobs[i], given[i] = r.local, r.Groups
	}
	o, err := jobdir.OverlapOf(jobs)
	if err != nil {
		return 0, err
	} else if o.Unknown {
		a.notef("The uploads may share documents, which then count once for each.")
	}
	return int(o.RepeatsIn(given).Documents), nil
}

func (a *auditCommands) givenOf(ctx context.Context, c *client.Client, id client.JobID, owner string) (report givenReport, err error) {
	report.Given, err = c.GivenTo(ctx, id, owner)
	if err != nil {
		return report, err
	}
	status, err := c.Status(ctx, id)
	if err != nil {
		return report, err
	}
	report.ReadersIncomplete = status.ReadersIncomplete
	for _, o := range status.Overruns {
		if o.Forbidden && slices.Contains(o.Enrollments, report.Enrollments[0]) {
			report.Forbidden = o.Groups
		}
	}
	a.fetchFolder(ctx, c, id)
	local, err := a.openJob(id)
	if err != nil {
		return report, err
	}
	ids, err := local.Contents().DocumentIDs(report.Groups)
	report.Job, report.local, report.terms, report.Documents = id, local, local.Terms(), []string{}
	report.Cap = cmp.Or(report.Cap, report.terms.Cap) // An earlier release's cluster does not say.
	for _, group := range report.Groups {
		report.Documents = append(report.Documents, ids[group]...)
	}
	slices.Sort(report.Documents)
	return report, err
}

func writeIDs(w io.Writer, reports []givenReport, withJob bool, ids export.IDChoice) error {
	columns := 1
	if withJob {
		columns++
	}
	cells := export.Sheet{IDs: ids, OnTerminal: terminal.Is(w)}
	rows := [][]string{[]string{"id", "job"}[:columns]}
	for _, report := range reports {
		for _, id := range report.Documents {
			if err := ids.Check(id); err != nil {
				return err
			}
			rows = append(rows, []string{cells.IDCell(id), report.Job.String()}[:columns])
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}
