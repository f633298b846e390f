package cli

import (
	"context"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/worker/function"
)

func (a *app) resultsCommand() *cobra.Command {
	var (
		labels        labelFlags
		partial, wait bool
	)
	cmd := &cobra.Command{
		Use:   "results JOB",
		Short: "Get a job's labels by document ID, and its summary",
		Long: "Download a job's results, and open them with the secret that submit saved on this machine.\n" + jobHelp + `

Every document has a row: id, label, and problem, which says why a label is missing or in doubt.
In CSV, a cell that a spreadsheet would run as a formula gets an apostrophe before it. JSON Lines is exact.`,
		Example: `  capline results 3fa9 -o labels.csv
  capline results 3fa9 --wait --json > labels.jsonl
  capline results 3fa9 --partial --summary`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := labels.wantsJSON(a.json); err != nil {
				return err
			}
			c, id, err := a.connectToJob(cmd.Context(), args[0], profile.Customer)
			if err != nil {
				return err
			}
			return a.results(cmd.Context(), c, id, labels, partial, wait)
		},
	}
	cmd.Flags().BoolVar(&partial, "partial", false, "take what there is, from a job that has not finished")
	cmd.Flags().BoolVar(&wait, "wait", false, "first follow the job until it ends")
	labels.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *app) results(ctx context.Context, c *client.Client, id client.JobID, flags labelFlags, partial, wait bool) error {
	status, err := c.Status(ctx, id)
	if err != nil {
		return err
	}
	local, err := a.openJob(id)
	if err != nil {
		return err
	}
	if wait {
		if status, err = a.follow(ctx, c, id, nil); err != nil {
			return err
		}
	}
	if status.State != client.Finished && !partial {
		if wait || status.State.Ended() || needsCustomer(status) {
			return outcome(status)
		}
		return exitErrorf(exitIncomplete, "the job is %s, with %s of its groups accepted: add --wait, or --partial for what there is",
			status.State, words.Percent(status.Accepted, status.Terms.Groups))
	}
	report, err := a.writeLabels(flags, clusterLabels(ctx, c, local, status))
	if err != nil {
		return err
	}
	if len(status.Overruns) > 0 {
		a.notef("A merge showed that an owner read more than the cap: see `capline status %s`.", words.ShortID(id))
	}
	if partial {
		return nil
	}
	if report.Problems > 0 {
		return exitErrorf(exitIncomplete, "the label is missing or in doubt for %s; the column \"problem\" says why", words.Count(report.Problems, "document"))
	}
	return outcome(status)
}

// clusterLabels reads the labels and the summary of a job that had the given status a moment ago.
func clusterLabels(ctx context.Context, c *client.Client, local *client.Job, status client.JobStatus) labelSource {
	dependent := map[client.Task]bool{}
	for _, task := range status.Dependent {
		dependent[task] = true
	}
	return func(write func(labelRow) error) (documents int, summary function.Summary, err error) {
		written := map[string]uint64{}
		for label, err := range c.Labels(ctx, local) {
			if err == nil {
				err = write(labelRow{label.ID, label.Label, problemOf(label, dependent[client.GroupTask(label.Group)])})
			}
			if err != nil {
				return documents, summary, err
			}
			if documents++; label.Label != "" && !status.State.Ended() {
				written[label.Label]++
			}
		}
		folded, err := c.Summary(ctx, local)
		if !status.State.Ended() && len(folded.Counts) > 0 {
			folded.Counts = written // The job has moved on since, and the counts should match the rows.
		}
		return documents, function.Summary{Counts: folded.Counts, Text: folded.Text}, err
	}
}

func problemOf(label client.Label, dependent bool) string {
	switch {
	case label.State == client.Pending:
		return "no result"
	case label.State == client.Failed:
		return label.Failure.String()
	case label.State == client.Disputed:
		return "disputed: independent owners later agreed on a different result"
	case dependent:
		return "unchecked: a merge showed its producer and checker to be one owner"
	}
	return ""
}
