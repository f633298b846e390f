package cli

import (
	"context"
	"fmt"
	"slices"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/results"
	"capline/internal/proto/job"
)

// judge turns a job's findings and the tally of its rows into every command's exit code. partial excuses missing and unreadable rows, and no others.
func judge(status client.JobStatus, lacking results.Tally, partial bool) error {
	if len(status.Overruns) > 0 {
		return overCap(status)
	}
	problems := lacking.Missing + lacking.Failed + lacking.Doubted
	if problems == 0 && lacking.Unreadable > 0 && !partial {
		return errUnreadable(lacking.Unreadable)
	} else if problems == 0 || partial && problems == lacking.Missing {
		return nil
	}
	remedy := jobtext.Remedy(status)
	if lacking.Outdated > 0 {
		remedy = "Name all of the matter's batches in one `capline results`, whoever sent them. " +
			"Give the later batch and its input to `capline finish` if it lacks their records. If the batches' functions differ, rerun them with one. " +
			"If no batch has a family whole, submit all of it with --only-new"
	} else if lacking.Kept == problems {
		remedy = jobtext.RemedyHere(status)
	} else if lacking.Doubted > 0 && remedy != jobtext.RemedyHere(status) {
		remedy += ", except for a family that was split, which no volunteer can see whole"
	}
	finding := "the label is missing or in doubt for " + words.Count(problems, "document")
	if lacking.Failed == problems {
		finding = "the function failed on documents, " + words.Number(problems) + " in all"
	}
	return exitErrorf(exitIncomplete, "%s, and the column \"problem\" of the results says why. %s. %s", finding, remedy, jobtext.Mending(status.Terms.Function))
}

// outcomeHere is the error that tells a script that a job it waited for did not come out whole.
// It reads the job's rows wherever its status does not tell how they stand.
func (a *statusCommands) outcomeHere(ctx context.Context, c *client.Client, status client.JobStatus) error {
	if status.State == client.Held || len(status.Overruns) > 0 {
		return outcome(status)
	}
	var others bool
	a.fetchFolder(ctx, c, status.ID)
	local, err := a.openJob(status.ID)
	if err == nil {
		others, err = results.HasOtherRows(local)
	}
	if err == nil && others {
		local, err = a.fetchJob(ctx, c, status.ID)
	}
	var lacking results.Tally
	if err == nil && others {
		lacking, err = c.Reader().Tally(ctx, local)
	}
	switch code := client.CodeOf(err); {
	case err == nil && !others, code == client.NotFound, code == client.Forbidden: // Only the customer who has the folder can read rows.
		return outcome(status)
	case err != nil:
		return err
	case lacking.Missing > 0 && status.State == client.Cancelled:
		return cancelled(status)
	}
	return judge(status, lacking, false)
}

// outcome is outcomeHere for a job whose rows are all the cluster's.
func outcome(status client.JobStatus) error {
	isGroup := func(task client.Task) bool { return !task.IsCombine() } // No row rests on a combine.
	switch {
	case status.State == client.Held:
		return exitErrorf(exitHeld, "the job is held: %s", status.Reason)
	case len(status.Overruns) > 0:
		return overCap(status)
	case status.State == client.Cancelled:
		return cancelled(status)
	case status.Failed > 0:
		return exitErrorf(exitIncomplete, "the job finished with no result for %s", words.Count(status.Failed, "group"))
	case status.Faulty > 0:
		return exitErrorf(exitIncomplete, "the function failed on documents in %s: `capline results %s` names them", words.Count(status.Faulty, "group"), words.ShortID(status.ID))
	case slices.ContainsFunc(status.Dependent, isGroup) || slices.ContainsFunc(status.Disputed, isGroup):
		return exitErrorf(exitIncomplete, "since a merge, some results lack independent agreement: see `capline status %s`", words.ShortID(status.ID))
	}
	return nil
}

func cancelled(status client.JobStatus) error {
	text := fmt.Sprintf("the job was cancelled; `capline results %s --partial` gives what it had", words.ShortID(status.ID))
	if len(status.Overruns) > 0 {
		text += ". Also, " + overCap(status).Error()
	}
	return exitErrorf(exitIncomplete, "%s", text)
}

func overCap(status client.JobStatus) error {
	return exitErrorf(exitOverCap, "a merge has shown that %s: `capline status %s --exposed` lists the documents", breachOf(status.Overruns), words.ShortID(status.ID))
}

func breachOf(overruns []job.Overrun) string {
	if len(job.OverCap(overruns)) > 0 {
		return "an owner read more than the cap"
	}
	return "an owner has read who is excluded or lacks a required tag"
}
