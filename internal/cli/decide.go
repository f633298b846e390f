package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// decisionCommands cancel, resume and delete jobs.
type decisionCommands struct{ *statusCommands }

func (a *decisionCommands) cancelCommand() *cobra.Command {
	var view viewpoint
	cmd := &cobra.Command{
		Use:     "cancel JOB",
		Short:   "Stop a job for good, and keep its results so far",
		Long:    "Stop a job for good. No further key is released, and the results so far are kept.\n" + jobHelp,
		Example: "  capline cancel 3fa9",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, err := a.connectToJob(cmd.Context(), args[0], view.roles()...)
			if err != nil {
				return err
			}
			status, err := c.Cancel(cmd.Context(), id)
			if err != nil {
				return err
			}
			if status.State == client.Finished {
				a.notef("The job had already finished, and stays as it was.")
			}
			return a.showStatus(status, false)
		},
	}
	view.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *decisionCommands) resumeCommand() *cobra.Command {
	var notice uint32
	var giveUp bool
	cmd := &cobra.Command{
		Use:   "resume JOB",
		Short: "Acknowledge what holds a job, and go on",
		Long: `Acknowledge what holds a job, and go on. The cap stays as it was. To carry on an upload, repeat "capline submit".

  overrun   the job goes on without that owner, and the overrun stays on the record
  disputed  the job goes on, with those rows marked
  failing   the job goes on, although most tasks have failed so far
  parked    the parked tasks get further readers, or else their old ones try again; with --give-up the job ends without them
  owners    the limit rises, up to the cap, to what the owners who are reachable need

` + jobHelp,
		Example: "  capline resume 3fa9\n  capline resume 3fa9 --notice 2 --give-up",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, err := a.connectToJob(cmd.Context(), args[0], profile.Customer)
			if err != nil {
				return err
			}
			return a.resume(cmd.Context(), c, id, notice, giveUp)
		},
	}
	cmd.Flags().BoolVar(&giveUp, "give-up", false, "end the job's parked tasks with no result, in place of trying them again")
	cmd.Flags().Uint32Var(&notice, "notice", 0, "answer only the hold with this `number`, which status shows, and no later one")
	a.addTokenFlag(cmd)
	return cmd
}

func (a *decisionCommands) resume(ctx context.Context, c *client.Client, id client.JobID, notice uint32, giveUp bool) error {
	status, err := c.Status(ctx, id)
	switch {
	case err != nil:
		return err
	case status.State == client.Cancelled:
		return exitErrorf(exitFailed, "a cancelled job cannot go on: %s", jobtext.Remedy(status))
	case status.State != client.Held:
		a.notef("The job is not waiting for your decision.")
	case notice != 0 && notice != status.Notice:
		return exitErrorf(exitHeld, "the hold is now notice %d, not %d: read it with `capline status %s`", status.Notice, notice, words.ShortID(id))
	case giveUp && status.Hold != job.HoldParked:
		return usageErrorf("--give-up is for a job that is held for parked tasks, and this one is held because %s", status.Reason)
	default:
		a.notef("Acknowledging: %s.", status.Reason)
		answer := c.Resume
		if giveUp {
			answer = c.GiveUp
		}
		if status, err = answer(ctx, id, status.Notice); err != nil {
			return err
		}
	}
	if err := a.showStatus(status, false); err != nil || status.State != client.Held {
		return err
	}
	return outcome(status)
}

func (a *decisionCommands) deleteCommand() *cobra.Command {
	var yes, withReruns bool
	cmd := &cobra.Command{
		Use:   "delete JOB",
		Short: "Remove a job's documents, results, transcript and secret",
		Long: `End a job if need be, remove its sealed documents, results and transcript from the cluster, and remove its
secret from this machine. This cannot be undone. Volunteers may have kept what they were allowed to read.
A rerun needs the job that uploaded its documents, and any that it completes, so those are deleted only --with-reruns.
What owners read in a deleted rerun still counts in later ones, and a job's work stays in "capline usage".
If the blob store or a shard is away, the command says what is pending and exits with 5. The cluster finishes by itself.
` + jobHelp,
		Example: "  capline delete 3fa9\n  capline delete 3fa9 --yes",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, err := a.connectToJob(cmd.Context(), args[0], profile.Customer)
			if c != nil && exitCode(err) == exitNotFound {
				id, err = a.findDeleted(cmd.Context(), c, args[0], err)
			}
			if err != nil {
				return err
			}
			var reruns []client.JobID
			what := "job " + id.String()
			if withReruns {
				if reruns, err = c.Reruns(cmd.Context(), id); err != nil {
					return err
				}
				what += " and " + words.Count(len(reruns), "rerun")
			}
			if !yes {
				if err := a.confirm(cmd.Context(), fmt.Sprintf("Delete %s, with the results and transcript, for good?", what)); err != nil {
					return err
				}
			}
			err = a.delete(cmd.Context(), c, id, reruns)
			if _, pending := errors.AsType[*client.PendingDeletion](err); pending || err == nil {
				a.noteDeletion(id, args[0], pending)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&withReruns, "with-reruns", false, "first delete the reruns that need the job")
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask first")
	a.addTokenFlag(cmd)
	return cmd
}

// delete deletes the reruns and then the job. A deletion that is pending keeps none of the others back.
func (a *decisionCommands) delete(ctx context.Context, c *client.Client, id client.JobID, reruns []client.JobID) error {
	if err := a.handIn(ctx, c, id); err != nil {
		return err
	}
	if len(reruns) > 0 {
		if err := c.DeleteRuns(ctx, id, reruns); err != nil {
			return err
		}
	}
	report := map[string]any{"id": id, "deleted": true, "reruns": append([]client.JobID{}, reruns...)}
	var deleted []client.JobID
	var unfinished error
	for _, id := range append(reruns, id) {
		err := a.deleteOne(ctx, c, id)
		if pending, isPending := errors.AsType[*client.PendingDeletion](err); isPending {
			report["deleted"], report["pending"], report["problem"] = false, pending.Pending, pending.Problem
			unfinished = errors.Join(unfinished, fmt.Errorf("%w. To see how far it has got, run `capline delete %s --yes`", pending, id))
		} else if err != nil {
			return err
		} else {
			deleted = append(deleted, id)
		}
	}
	return errors.Join(unfinished, a.emit(report, func(p *page) {
		for _, id := range deleted {
			p.linef("Deleted job %s.", id)
		}
	}))
}

// deleteOne removes the secret only after the cluster has taken the deletion on, so that a wrong token cannot cost the results.
func (a *decisionCommands) deleteOne(ctx context.Context, c *client.Client, id client.JobID) error {
	err := c.Delete(ctx, id)
	if _, isPending := errors.AsType[*client.PendingDeletion](err); err != nil && !isPending {
		return err
	}
	root, unremoved := a.jobsRoot()
	if unremoved == nil {
		unremoved = jobdir.Forget(root, id)
	}
	if unremoved != nil {
		return fmt.Errorf("the cluster has taken the deletion on, but the job's folder remains: %w", unremoved)
	}
	return err
}

// findDeleted looks among the profile's folders for a job that the cluster lists no more, since a delete was interrupted,
// and then among the deletions that it left pending. It returns unlisted if there is none.
func (a *decisionCommands) findDeleted(ctx context.Context, c *client.Client, arg string, unlisted error) (client.JobID, error) {
	root, err := a.jobsRoot()
	if err != nil {
		return client.JobID{}, err
	}
	folders, err := jobdir.Folders(root)
	if err != nil {
		return client.JobID{}, err
	}
	for _, folder := range folders {
		if !jobtext.Names(arg, client.JobStatus{ID: folder.ID, Name: folder.Name}) {
			continue
		}
		// Of a job that has no status, only a deletion that has begun can be asked for. Another customer's is not found.
		if _, err = c.Status(ctx, folder.ID); client.CodeOf(err) == client.NotFound {
			_, err = api.Delete.Call(ctx, c.Caller(), api.JobRef{Job: folder.ID})
		}
		if client.CodeOf(err) != client.NotFound {
			return folder.ID, err
		}
	}
	if id, err := matchJob(a.pendingDeletions(), nil, arg); exitCode(err) != exitNotFound {
		return id, err
	}
	return client.JobID{}, unlisted
}
