package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/terminal"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/customer/deposit"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/submit"
)

const matterHelp = jobHelp + " A matter's name stands for all of its batches."

// connectToJobOrMatter is connectToJob, but returns the matter if the argument names one. A job's name comes first,
// since finding a matter takes all of the customer's lists. submit and rerun keep the two apart.
func (a *jobFolders) connectToJobOrMatter(ctx context.Context, arg string, roles ...profile.Role) (*client.Client, client.JobID, *results.Matter, error) {
	c, id, noJob := a.connectToJob(ctx, arg, roles...)
	mayBeChance := submit.IsDecimal(arg) && (noJob == nil && strings.HasPrefix(id.String(), arg) || exitCode(noJob) == exitUsage)
	name, isMatter := strings.CutPrefix(arg, submit.MatterPrefix)
	if c == nil || exitCode(noJob) != exitNotFound && !mayBeChance && (!isMatter || noJob != nil && exitCode(noJob) != exitUsage) {
		return c, id, nil, noJob
	}
	root, err := a.jobsRoot()
	if err != nil {
		return c, id, nil, noJob
	}
	m, err := c.Reader().FindMatter(ctx, root, name)
	switch code := client.CodeOf(err); {
	case code == client.NotFound && noJob == nil: // An earlier release had no matters, and a job of that may be named so.
		return c, id, nil, nil
	case err == nil, isMatter:
		return c, client.JobID{}, m, err
	case mayBeChance, code == client.Forbidden:
		return c, id, nil, noJob
	case code == client.NotFound:
		return c, id, nil, fmt.Errorf("%w. Also, %w", noJob, err)
	}
	return c, id, nil, fmt.Errorf("you have no job %q, and your matters cannot be read: %w", arg, err)
}

// connectToBatches finds the jobs that some arguments name, and the matters among those.
func (a *jobFolders) connectToBatches(ctx context.Context, args []string) (c *client.Client, ids []client.JobID, matters []*results.Matter, _ error) {
	for _, arg := range args {
		connected, id, m, err := a.connectToJobOrMatter(ctx, arg, profile.Customer)
		if err != nil {
			return nil, nil, nil, err
		}
		if c = connected; m == nil {
			ids = append(ids, id)
			continue
		}
		for _, b := range m.Batches {
			ids = append(ids, b.ID)
		}
		matters = append(matters, m)
	}
	return c, ids, matters, nil
}

// checkWhole gives the exit code for rows that a deleted batch has taken with it. ofRows is the verdict on the other rows,
// which must not hide that: nearly every collection has a file that is unreadable.
func checkWhole(ofRows error, matters ...*results.Matter) error {
	if ofRows != nil && exitCode(ofRows) != exitIncomplete {
		return ofRows
	}
	for _, m := range matters {
		if err := m.CheckWhole(); client.CodeOf(err) == client.Incomplete && ofRows != nil {
			return exitErrorf(exitIncomplete, "%w. Also, %w", err, ofRows)
		} else if client.CodeOf(err) == client.Incomplete {
			return exitErrorf(exitIncomplete, "the rows were written, but %w, or pass --partial", err)
		} else if err != nil {
			return err
		}
	}
	return ofRows
}

// withAdviceOnKeptRows adds to an error about missing rows, if a colleague's profile may have them.
func withAdviceOnKeptRows(err error, matters []*results.Matter, jobs []*jobdir.Job) error {
	if exitCode(err) != exitIncomplete || len(matters) == 0 || !slices.ContainsFunc(jobs, func(j *jobdir.Job) bool {
		kept, _ := results.TallyKept(j) // The rows have just been read.
		return kept.Missing > 0 && deposit.Has(j)
	}) {
		return err
	}
	return fmt.Errorf("%w\nRows that were made on a colleague's machine stay there, until `capline deposit %q --kept-rows` is run in that profile", err, matters[0].Name)
}

func addMatterFlags(request *submit.Request, cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&request.Matter, "matter", "", "add the documents to the matter of this `name`, as its first or a further batch; the operator cannot see the name")
	flags.BoolVar(&request.HasChangedTexts, "changed-texts", false, "with --matter, say that a batch is meant to change earlier documents, however many; those that resemble sent texts run on this machine")
	flags.DurationVar(&request.RunHereFor, "run-here-for", submit.DefaultRunHereFor, "with --matter, how long documents may run on this machine without a question, or --yes")
	cmd.MarkFlagsMutuallyExclusive("matter", "fresh-budget")
}

func checkMatterFlags(request submit.Request, cmd *cobra.Command) error {
	if cmd.Flags().Changed("matter") && request.Matter == "" {
		return usageErrorf("--matter needs a name")
	} else if request.Matter == "" && (request.HasChangedTexts || cmd.Flags().Changed("run-here-for")) {
		return usageErrorf("--changed-texts and --run-here-for need --matter")
	}
	return nil
}

func workText(w submit.WorkHere) string {
	return fmt.Sprintf("%s must run on this machine, since volunteers may not be given them, and no earlier row fits. That will take about %s", words.Count(w.Documents, "document"), words.Span(w.Takes))
}

// confirmWork never asks a script, which must pass --yes.
func (n *narrator) confirmWork(ctx context.Context, w submit.WorkHere, yes bool) bool {
	if !yes && (!terminal.Is(n.stdin) || !terminal.Is(n.stderr)) {
		return false
	}
	n.endProgress()
	n.notef("%s.", workText(w))
	return yes || n.confirm(ctx, "Run them now?") == nil
}

// explainInMatter gives words to the refusals that only a matter's name brings.
func (n *narrator) explainInMatter(cause submit.Event) error {
	switch e := cause.(type) {
	case submit.WorkHere:
		return exitErrorf(exitHeld, "nothing was sent: %s. Pass --yes to go ahead, or a longer --run-here-for. "+
			"If they are copies of documents whose batch is still running, submit again once that has ended", workText(e))
	case submit.ChangedExport:
		id, _, _ := n.in.Names(e.Row)
		return exitErrorf(exitHeld, "nothing was sent: %s of these %s, such as %q, resemble texts that you have sent, and equal none. "+
			"That is a changed export, as with new stamps, another encoding or other line breaks: export them as before. "+
			"If the changes are meant, pass --changed-texts, which runs those documents on this machine. To ask another question, use `capline rerun`",
			words.Number(e.Documents), words.Count(e.Of, "document"), id)
	case submit.ReusedIDs:
		id, _, _ := n.in.Names(e.Row)
		return exitErrorf(exitHeld, "nothing was sent: the matter has unrelated texts under the IDs of %s here, such as %q, and would lose their rows. "+
			"If each volume counts from 1, give them IDs of their own, as by submitting the folder that has all volumes. If these replace the earlier ones, pass --changed-texts",
			words.Count(e.Documents, "document"), id)
	case submit.OfNamedMatter:
		if e.Own != "" {
			return usageErrorf("job %s is of the matter %q, and so cannot be of %q too", words.ShortID(e.Job), e.Name, e.Own)
		}
		return exitErrorf(exitHeld, "nothing was sent: these documents have IDs or families of job %s, which is of the matter %q. "+
			"If they are a batch of that, pass --matter %[2]q. Otherwise pass --matter with another name, or --other-matter %[1]s", words.ShortID(e.Job), e.Name)
	}
	return nil
}
