package submit

import (
	"context"
	"errors"
	"fmt"

	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/proto/api"
)

// RerunMatter runs each of a matter's batches again, which then has that run, and shows it to visit. A batch of which nothing failed comes as the run that it has.
// With a name, each run has that and its batch's number. It is safe to repeat.
func (e *Engine) RerunMatter(ctx context.Context, m *results.Matter, optionsFor func(*jobdir.Job) (RerunOptions, error), visit func(results.Batch, Rerun)) error {
	jobs, err := m.Folders(ctx)
	if err != nil {
		return err
	}
	options, names := make([]RerunOptions, len(jobs)), make([]string, len(jobs))
	for i, latest := range jobs {
		if options[i], err = optionsFor(latest); err != nil {
			return errOfBatch(i, jobs, err)
		} else if options[i].Name != "" {
			options[i].Name = fmt.Sprint(options[i].Name, "-", m.Batches[i].Number)
		}
		names[i] = options[i].Name
	}
	if err := e.checkRunNames(ctx, jobs[0], names...); err != nil { // so that no batch runs if a later one cannot have its name
		return err
	}
	for i, latest := range jobs {
		rerun, err := e.rerunBatch(ctx, m.Batches[i], latest, options[i])
		if err != nil {
			return errOfBatch(i, jobs, err)
		}
		m.Batches[i].JobStatus = rerun.Status
		visit(m.Batches[i], rerun)
	}
	return nil
}

func errOfBatch(i int, jobs []*jobdir.Job, err error) error {
	return fmt.Errorf("batch %d of %d, job %s: %w", i+1, len(jobs), words.ShortID(jobs[i].ID()), err)
}

func (e *Engine) rerunBatch(ctx context.Context, batch results.Batch, latest *jobdir.Job, options RerunOptions) (Rerun, error) {
	of := latest
	if options.Failed && latest.Completes() != nil && !batch.State.Ended() { // It may be the run that this very call began.
		of = latest.Completes()
	}
	rerun, err := e.Rerun(ctx, of, options)
	switch {
	case errors.Is(err, results.ErrNothingFailed):
		return Rerun{latest, batch.JobStatus, true}, nil
	case err == nil && rerun.Existing && rerun.Job.ID() != latest.ID():
		return rerun, api.Errorf(api.Refused, "it has had this very run, as job %s, and a matter has the rows of its latest: delete the later runs, or give this one a new name", words.ShortID(rerun.Job.ID()))
	}
	return rerun, err
}
