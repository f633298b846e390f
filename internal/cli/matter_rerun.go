package cli

import (
	"context"
	"errors"
	"fmt"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/submit"
)

// rerunMatter runs every batch again, and shows the matter with its new runs.
func (a *submitCommands) rerunMatter(ctx context.Context, c *client.Client, m *results.Matter, flags rerunFlags) error {
	if flags.dryRun {
		var worst error
		for _, b := range m.Batches {
			a.notef("Batch %d, job %s:", b.Number, words.ShortID(b.ID))
			worst = errors.Join(worst, errorOfBatch(b, a.planRerun(ctx, c, b.ID, flags)))
		}
		return worst
	}
	named, err := flags.run.open(ctx)
	if err != nil {
		return err
	}
	optionsFor := func(j *jobdir.Job) (submit.RerunOptions, error) { return flags.optionsWith(named, j) }
	err = c.Engine().RerunMatter(ctx, m, optionsFor, func(b results.Batch, rerun submit.Rerun) {
		if rerun.Existing {
			a.notef("Batch %d is job %s already, so nothing more is run.", b.Number, words.ShortID(b.ID))
		} else {
			a.notef("Batch %d runs again as job %s, whose secret is in %s", b.Number, words.ShortID(b.ID), rerun.Job.Dir())
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("%w\nThe same command carries on from that batch", err)
	case flags.wait.on:
		return a.followMatter(ctx, c, m, flags.wait)
	}
	return a.showMatter(m)
}
