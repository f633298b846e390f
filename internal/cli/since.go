package cli

import (
	"context"
	"slices"

	"capline/client"
	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/customer/export"
	"capline/internal/customer/results"
)

// resultsSince writes the rows that one job has got after a cursor, and the next cursor.
func (a *resultCommands) resultsSince(ctx context.Context, names []string, flags export.Options, after results.Cursor, partial bool) error {
	if len(names) > 1 {
		return usageErrorf("a cursor is one job's or one matter's, so --since takes one job or one matter")
	} else if partial {
		ctx = results.WithPartial(ctx)
	}
	c, id, m, err := a.connectToJobOrMatter(ctx, names[0], profile.Customer)
	if err != nil {
		return err
	} else if m != nil {
		return a.matterSince(ctx, c, m, flags, after, partial)
	}
	local, err := a.fetchJob(ctx, c, id)
	if err != nil {
		return err
	}
	source, err := export.SourceSince(ctx, c.Reader(), flags, local, after)
	if err != nil {
		return err
	}
	report, err := a.writeJobLabels(ctx, flags, source, local)
	if err != nil {
		return err
	}
	status, err := c.Status(ctx, id)
	if err != nil {
		return err
	}
	return judgeNews(status, report, partial)
}

func (a *resultCommands) matterSince(ctx context.Context, c *client.Client, m *results.Matter, flags export.Options, after results.Cursor, partial bool) error {
	jobs, err := m.Rows(ctx)
	if err != nil {
		return err
	}
	source, err := export.SourceSinceInMatter(ctx, c.Reader(), flags, jobs, after)
	if err != nil {
		return err
	}
	report, err := a.writeJobLabels(ctx, flags, source, jobs...)
	if err != nil {
		return err
	}
	// The batch that the words are about is one with an overrun, or one that was cancelled, or the first with a problem.
	worst := m.Batches[0]
	for _, is := range []func(results.Batch) bool{
		func(b results.Batch) bool { return b.ID == report.Unsound },
		func(b results.Batch) bool { return b.State == client.Cancelled },
		func(b results.Batch) bool { return len(b.Overruns) > 0 },
	} {
		if i := slices.IndexFunc(m.Batches, is); i >= 0 {
			worst = m.Batches[i]
		}
	}
	if err = judgeNews(worst.JobStatus, report, partial); partial || !report.Ended {
		return err
	}
	return checkWhole(err, m)
}

func judgeNews(status client.JobStatus, report export.Report, partial bool) error {
	if report.Stale && len(status.Overruns) == 0 {
		return exitErrorf(exitIncomplete, "some rows have changed since earlier reads gave them, as a merge, a later batch, a rerun, `capline finish` or a restore can make them: "+
			"read again with --since start, or without --since")
	}
	if report.Cancelled && !partial && len(status.Overruns) == 0 {
		return exitErrorf(exitIncomplete, "the job was cancelled with %s done, so these are its last rows, and some documents have had none", jobtext.Done(status.Status))
	}
	return judge(status, report.Lacking, partial) // A row that is given is missing only if it waits for `finish`.
}
