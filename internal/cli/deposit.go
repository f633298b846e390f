package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/customer/deposit"
	"capline/internal/customer/jobdir"
)

func (a *jobFolders) depositCommand() *cobra.Command {
	var all, keptRows bool
	cmd := &cobra.Command{
		Use:   "deposit [JOB...]",
		Short: "Keep the folders of earlier jobs in the cluster, sealed under your key",
		Long: `Keep jobs' folders in the cluster, sealed under the key that ` + "`capline login --share`" + ` prints. That login then opens them from any profile.

A profile that has the key deposits each new job by itself. This is for a job from before then, for the rows of documents that were
kept on this machine, and for a deposit that is damaged.

` + matterHelp,
		Example: `  capline deposit matter-17
  capline deposit --all --kept-rows`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if all == (len(args) > 0) {
				return usageErrorf("name the jobs to deposit, or pass --all")
			}
			return a.deposit(cmd.Context(), args, keptRows)
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "every job whose folder this profile has")
	cmd.Flags().BoolVar(&keptRows, "kept-rows", false, "also the rows of the documents that were kept on this machine")
	a.addTokenFlag(cmd)
	return cmd
}

func (a *jobFolders) deposit(ctx context.Context, names []string, keptRows bool) error {
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	c, jobs, err := a.jobsToDeposit(ctx, names)
	if err != nil {
		return err
	}
	deposited := []client.JobID{}
	var failures error
	for _, id := range jobs {
		local, err := c.Engine().OpenFolder(ctx, root, id)
		if err == nil {
			err = c.Engine().Deposit(ctx, local, keptRows)
		}
		switch {
		case err == nil:
			deposited = append(deposited, id)
		case errors.Is(err, deposit.ErrNoKey), errors.Is(err, deposit.ErrReplaced), ctx.Err() != nil:
			return err
		default:
			failures = errors.Join(failures, fmt.Errorf("job %s: %w", words.ShortID(id), err))
		}
	}
	return errors.Join(failures, a.emit(map[string]any{"deposited": deposited}, func(p *page) {
		p.linef("Deposited %s.", words.Count(len(deposited), "job"))
	}))
}

// jobsToDeposit returns those that are named, or else all whose folders are here.
func (a *jobFolders) jobsToDeposit(ctx context.Context, names []string) (c *client.Client, chosen []client.JobID, err error) {
	if len(names) > 0 {
		c, chosen, _, err = a.connectToBatches(ctx, names)
		return c, chosen, err
	} else if c, err = a.connect(profile.Customer); err != nil {
		return nil, nil, err
	}
	jobs, err := c.Jobs(ctx)
	for _, j := range jobs {
		if _, err := a.openJob(j.ID); client.CodeOf(err) != client.NotFound {
			chosen = append(chosen, j.ID)
		}
	}
	return c, chosen, err
}

// fetchJob is openJob for a job that may be deposited, and whose rows are needed.
func (a *jobFolders) fetchJob(ctx context.Context, c *client.Client, id client.JobID) (*jobdir.Job, error) {
	root, err := a.jobsRoot()
	if err != nil {
		return nil, err
	}
	return c.Engine().OpenJob(ctx, root, id)
}

// fetchFolder spares a command that needs no rows, and can do without the folder, the download of a model.
func (a *jobFolders) fetchFolder(ctx context.Context, c *client.Client, id client.JobID) {
	root, err := a.jobsRoot()
	if err == nil {
		_, err = c.Engine().OpenFolder(ctx, root, id)
	}
	if code := client.CodeOf(err); code == client.Refused || code == client.Damaged {
		a.notef("Going on without the job's folder: %v", err)
	}
}

// updateDeposit follows work that is saved here whatever happens to the deposit.
func (a *jobFolders) updateDeposit(ctx context.Context, c *client.Client, local *jobdir.Job) {
	if err := c.Engine().UpdateDeposit(ctx, local); err != nil && ctx.Err() == nil {
		a.notef("Other profiles lack what this command added to the job's folder, until `capline deposit %s` succeeds: %v", words.ShortID(local.ID()), err)
	}
}

// noteSafekeeping tells what the customer must keep of a job whose submit is complete. backUp is for one that is not deposited.
func (a *jobFolders) noteSafekeeping(local *jobdir.Job, backUp string) {
	switch {
	case !deposit.Has(local):
		a.notef("%s", backUp)
	case deposit.LacksKeptRows(local):
		a.notef("The job is deposited in the cluster, but for the rows of the documents that ran here. `capline deposit %s --kept-rows` adds those.", words.ShortID(local.ID()))
	default:
		a.notef("The job is deposited in the cluster, so your shared login opens it from any profile.")
	}
}

// noteSecret comes before a job opens.
func (a *streams) noteSecret(local *jobdir.Job, willBeDeposited bool) {
	if willBeDeposited {
		a.notef("The job's secret is in %s", local.Dir())
	} else {
		a.notef("The job's secret is in %s\nBack that folder up. Nobody can open the results without it, and losing it loses them.", local.Dir())
	}
}
