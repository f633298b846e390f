package export

import (
	"context"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// SourceSince reads the labels that a job has got after a cursor. Their summary is only their counts.
func SourceSince(ctx context.Context, reader *results.Reader, flags Options, j *jobdir.Job, after results.Cursor) (Source, error) {
	if err := after.Check(j.ID()); err != nil {
		return Source{}, err
	}
	source, err := SourceOf(ctx, reader, flags, j)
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
