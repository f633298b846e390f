package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
)

type finishFlags struct {
	input  inputFlags
	run    functionFlags
	labels labelFlags
	given  func(flag string) bool
}

func (a *app) finishCommand() *cobra.Command {
	var flags finishFlags
	cmd := &cobra.Command{
		Use:   "finish JOB PATH",
		Short: "Label a job's failed or missing documents on this machine",
		Long: `Run, on this machine, every group of a job that has a document whose label is missing or in doubt, and then write
all of the job's rows as "capline results" does. No volunteer reads anything more. The new rows are kept in the job's folder.

PATH is the input that was submitted, with the same flags for reading it. The function is the job's, unless
--function names a mended one or --function-time and --function-memory give it more room.
` + jobHelp,
		Example: `  capline finish 3fa9 ./mail -o labels.csv
  capline finish 3fa9 export.dat --function mended.wasm -o labels.csv`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := flags.labels.formatFor(a.json); err != nil {
				return err
			}
			c, id, err := a.connectToJob(cmd.Context(), args[0], profile.Customer)
			if err != nil {
				return err
			}
			flags.given, flags.input.options.Output, flags.input.options.SplitOversized = cmd.Flags().Changed, flags.labels.path, true
			return a.finish(cmd.Context(), c, id, args[1], flags)
		},
	}
	flags.input.addTo(cmd)
	flags.run.addTo(cmd)
	flags.labels.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *app) finish(ctx context.Context, c *client.Client, id client.JobID, path string, flags finishFlags) error {
	local, err := a.openJob(id)
	if err != nil {
		return err
	}
	options, err := a.finishOptions(ctx, local, flags)
	if err != nil {
		return err
	}
	in, err := a.scan(ctx, path, flags.input)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }() // It was only read.
	likeness, err := a.likenessTo(ctx, local.Input().ID(), in)
	if err != nil {
		return err
	}
	finder := in.Finder()
	options.Documents = func(group uint32, ids []string) ([]client.Document, error) {
		docs, rows, err := finder.Find(ctx, ids)
		if err != nil {
			return nil, usageErrorf("%w: give the input that was submitted", err)
		}
		if i := slices.IndexFunc(rows, func(row uint32) bool {
			return likeness != nil && likeness[row] != sent.Same && likeness[row] != sent.Namesake
		}); i >= 0 && group < local.Terms().Groups {
			return nil, usageErrorf("document %q is not as it was when the job was submitted: give that input, with the same flags for reading it", ids[i])
		}
		return docs, nil
	}
	if err := a.runHere(ctx, c.Finish, local, options); err != nil {
		return err
	}
	status, err := c.Status(ctx, id)
	if err != nil {
		return err
	}
	if !status.State.Ended() {
		a.notef("The job is still %s on the cluster. `capline cancel %s` stops volunteers from reading more of it.", status.State, words.ShortID(id))
	}
	return a.writeResults(ctx, c, flags.labels, false, local)
}

func (a *app) finishOptions(ctx context.Context, local *client.Job, flags finishFlags) (options client.FinishOptions, err error) {
	chosen, err := flags.run.over(local).load(ctx, terminalSafe{a.stderr})
	if err != nil {
		return options, err
	}
	if flags.given("cost") {
		return options, usageErrorf("--cost would change the labels: finish uses the job's")
	}
	own := flags.run.revise(local.Terms().Function, chosen, flags.given)
	return client.FinishOptions{Function: &own, Module: chosen.module, Data: chosen.data}, nil
}

// likenessTo compares an input with what a job sent. It returns nil if this profile has no record of that.
func (a *app) likenessTo(ctx context.Context, id client.JobID, in *intake.Input) ([]sent.Likeness, error) {
	book, err := a.localBook(ctx, id)
	if err != nil {
		return nil, err
	}
	list, found, err := book.Find(id)
	if !found || list.Documents == 0 {
		return nil, err
	}
	match, err := sent.NewIndex(digestsOf(in, sent.All)).Compare(list)
	return match.Likeness, err
}

// runHere shows the progress of one of the client's ways to run groups on this machine.
func (a *app) runHere(ctx context.Context, run func(context.Context, *client.Job, client.FinishOptions) (int, error), local *client.Job, options client.FinishOptions) error {
	progress := a.progressLine()
	options.Progress = func(groups int) { progress.showf("Running on this machine: %s", words.Count(groups, "group")) }
	groups, err := run(ctx, local, options)
	if progress.clear(); err != nil {
		return fmt.Errorf("running on this machine: %w", err)
	}
	a.notef("Ran %s on this machine.", words.Count(groups, "group"))
	return nil
}
