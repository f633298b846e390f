package export

import (
	"context"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// SourceSince reads the labels that a job has got after a cursor. Their summary is only their counts.
func SourceSince(ctx context.Context, reader *results.Reader, flags Options, j *jobdir.Job, after results.Cursor) (Source, error) {
	after, types := cutTypes(after)
	if err := after.Check(j.ID()); err != nil {
		return Source{}, err
	}
	source, err := SourceOf(ctx, reader, flags, j)
	source.series = &series{types: types}
	if after != results.Start { // The first read has looked at them all.
		source.IDs = nil
	}
	source.Each = func(report *Report, write func(results.Label) error) error {
		news, err := reader.Since(ctx, j, after, write)
		report.News, report.StandIn = &news, j.Terms().Function.IsBuiltIn()
		return err
	}
	return source, err
}

// SourceSinceInMatter is SourceSince for a matter's batches.
func SourceSinceInMatter(ctx context.Context, reader *results.Reader, flags Options, jobs []*jobdir.Job, after results.Cursor) (Source, error) {
	after, types := cutTypes(after)
	source, err := SourceOf(ctx, reader, flags, jobs...)
	source.series = &series{types: types}
	source.Each = func(report *Report, write func(results.Label) error) error {
		var current *jobdir.Job
		turnTo := func(job int) {
			source.turnTo(job)
			current, report.StandIn = jobs[job], report.StandIn || jobs[job].Terms().Function.IsBuiltIn()
		}
		news, err := reader.SinceInMatter(ctx, jobs, after, turnTo, func(label results.Label) error {
			report.blame(current.ID(), label)
			return write(label)
		})
		report.News = &news
		return err
	}
	return source, err
}
