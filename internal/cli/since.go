package cli

import (
	"context"

	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/customer/export"
	"capline/internal/customer/results"
)

// resultsSince writes the rows that one job has got after a cursor, and the next cursor.
func (a *app) resultsSince(ctx context.Context, names []string, flags export.Options, after results.Cursor, partial bool) error {
	if len(names) > 1 {
		return usageErrorf("a cursor is one job's, so --since takes one job")
	} else if partial {
		ctx = results.WithPartial(ctx)
	}
	c, id, err := a.connectToJob(ctx, names[0], profile.Customer)
	if err != nil {
		return err
	}
	local, err := a.openJob(id)
	if err != nil {
		return err
	}
	source, err := export.SourceSince(ctx, c.Reader(), flags, local, after)
	if err != nil {
		return err
	}
	report, err := a.writeLabels(flags, source)
	if err != nil {
		return err
	}
	status, err := c.Status(ctx, id)
	if err != nil {
		return err
	}
	if report.Stale && len(status.Overruns) == 0 {
		return exitErrorf(exitIncomplete, "some rows have changed since earlier reads gave them, as a merge, `capline finish` or a restore can make them: "+
			"read again with --since start, or without --since")
	}
	if report.Cancelled && !partial && len(status.Overruns) == 0 {
		return exitErrorf(exitIncomplete, "the job was cancelled with %s done, so these are its last rows, and some documents have had none", jobtext.Done(status.Status))
	}
	return judge(status, report.Lacking, partial) // A row that is given is missing only if it waits for `finish`.
}
