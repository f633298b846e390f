package cli

import (
	"context"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
)

func (a *app) resultsCommand() *cobra.Command {
	var (
		labels  labelFlags
		partial bool
		wait    waitFlag
	)
	cmd := &cobra.Command{
		Use:   "results JOB",
		Short: "Get a job's labels by document ID, and its summary",
		Long: "Download a job's results, and open them with the secret that submit saved on this machine.\n" + jobHelp + `

Every document has a row: id, label, and problem, which says why a label is missing or in doubt.
The fields of a function that returns records follow, each as a column or a key.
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
	cmd.Flags().BoolVar(&labels.claimed, "claimed-summary", false, "also show the summary that volunteers wrote, unchecked, for a module with no summarize")
	wait.addTo(cmd, "wait", "", "first follow the job until it ends")
	labels.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *app) results(ctx context.Context, c *client.Client, id client.JobID, flags labelFlags, partial bool, wait waitFlag) error {
	status, err := c.Status(ctx, id)
	if err != nil {
		return err
	}
	local, err := a.openJob(id)
	if err != nil {
		return err
	}
	if wait.on {
		waiting, stop := wait.within(ctx)
		defer stop()
		followed, err := a.follow(waiting, c, id, nil)
		if err != nil && (!partial || exitCode(err) != exitTimeLimit) {
			return err
		} else if followed.State != "" {
			status = followed
		}
	}
	if status.State == client.Finished || partial {
		return a.writeResults(ctx, c, local, flags, partial)
	}
	// Finishing a job on this machine makes it whole, whatever its state at the cluster.
	if finished, err := local.HasLocalResults(); err != nil {
		return err
	} else if finished {
		if summary, err := c.Summary(ctx, local); err != nil {
			return err
		} else if summary.Groups == summary.TotalGroups {
			return a.writeResults(ctx, c, local, flags, false)
		}
	}
	if wait.on || status.State.Ended() || needsCustomer(status) {
		return outcome(status)
	}
	return exitErrorf(exitIncomplete, "the job is %s, with %s of its groups accepted: add --wait, or --partial for what there is",
		status.State, words.Percent(status.Accepted, groupsToRun(status)))
}

// writeResults writes a job's rows, and then fails if the cap was exceeded or, unless partial, if any row has a problem.
func (a *app) writeResults(ctx context.Context, c *client.Client, local *client.Job, flags labelFlags, partial bool) error {
	source, err := clusterLabels(ctx, c, local, flags.claimed)
	if err != nil {
		return err
	}
	report, err := a.writeLabels(flags, source)
	if err != nil {
		return err
	}
	status, err := c.Status(ctx, local.ID())
	switch {
	case err != nil:
		return err
	case len(status.Overruns) > 0:
		return overCap(local.ID())
	case report.Problems > 0 && !partial:
		return exitErrorf(exitIncomplete, "the label is missing or in doubt for %s, and the column \"problem\" says why. `capline rerun %s --failed` runs them again under the same cap, and `capline finish %[2]s PATH` on this machine. Both take --function for a mended one",
			words.Count(report.Problems, "document"), words.ShortID(local.ID()))
	}
	return nil
}

// clusterLabels reads a job's labels, and the summary of just those.
func clusterLabels(ctx context.Context, c *client.Client, local *client.Job, claimed bool) (labelSource, error) {
	fields, err := c.Fields(ctx, local)
	return labelSource{fields, func(report *labelReport, write func(client.Label) error) error {
		summary, err := c.Read(ctx, local, write)
		report.Summary.Text, report.SummaryProblem, report.CombinesDiffer = summary.Text, summary.TextProblem, summary.CombinesDiffer
		if err == nil && claimed {
			report.Claimed, err = c.ClaimedSummary(ctx, local)
		}
		return err
	}}, err
}
