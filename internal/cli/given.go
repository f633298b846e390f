package cli

import (
	"context"
	"encoding/csv"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
)

// A givenReport is what given prints with --json.
type givenReport struct {
	client.Given
	Documents []string `json:"documents"`
}

func (a *app) givenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "given JOB OWNER",
		Short: "List the documents that one owner was given, over all their runs",
		Long: `List, as CSV, every document of a job that one owner got the key to, in any run, whether or not it did the work.
OWNER is the name or the number of any of its enrollments. "capline audit JOB --json" has the numbers of all who read any.
` + jobHelp,
		Example: "  capline given mail alice > alice.csv\n  capline given mail 412 --json",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, err := a.connectToJob(cmd.Context(), args[0], profile.Customer)
			if err != nil {
				return err
			}
			return a.given(cmd.Context(), c, id, args[1])
		},
	}
	a.addTokenFlag(cmd)
	return cmd
}

func (a *app) given(ctx context.Context, c *client.Client, id client.JobID, owner string) error {
	given, err := c.GivenTo(ctx, id, owner)
	if err != nil {
		return err
	}
	local, err := a.openJob(id)
	if err != nil {
		return err
	}
	ids, err := local.DocumentIDs(given.Groups)
	if err != nil {
		return err
	}
	report := givenReport{given, []string{}}
	for _, group := range given.Groups {
		report.Documents = append(report.Documents, ids[group]...)
	}
	slices.Sort(report.Documents)
	if a.json {
		err = writeJSON(a.stdout, report)
	} else {
		err = writeIDs(a.stdout, report.Documents)
		a.notef("Owner %s was given %s, in %s of the %s, over %s. The cap is %s.", owner, words.Count(len(report.Documents), "document"), words.Number(len(given.Groups)),
			words.Count(local.Terms().Groups, "group"), words.Count(given.Runs, "run"), words.Count(local.Terms().Cap, "group"))
	}
	switch {
	case err != nil:
		return err
	case len(given.Groups) > int(local.Terms().Cap):
		return exitErrorf(exitOverCap, "a merge has shown that this owner read more than the cap")
	case given.Partial:
		return exitErrorf(exitIncomplete, "the cluster lost part of its record, as in a restore, so the owner may have been given more, up to the cap")
	}
	return nil
}

func writeIDs(w io.Writer, ids []string) error {
	table := csvTable{out: csv.NewWriter(w), onTerminal: isTerminal(w)}
	rows := [][]string{{"id"}}
	for _, id := range ids {
		rows = append(rows, []string{table.cell(id)})
	}
	return table.out.WriteAll(rows)
}
