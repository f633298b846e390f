package client

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/blob"
	"capline/internal/customer/validation"
	"capline/internal/inference/shipped"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/included"
	"capline/internal/worker/function"
)

// A Model is a converted model, as the three parts that JobOptions, RerunOptions and FinishOptions take.
// Their Params are then the JSON of the command's --params, such as "fields".
type Model struct {
	Module   []byte
	Data     Data
	Function Function
}

// OpenModel reads a file from "python -m capline convert". Every volunteer can read all of it.
// One at s3://BUCKET/KEY is first fetched into the user's cache.
func OpenModel(location string) (Model, error) {
	path, err := shipped.Locate(context.Background(), location, time.Minute)
	if errors.Is(err, blob.ErrAway) {
		return Model{}, api.Errorf(Unavailable, "%v", err)
	} else if err != nil {
		return Model{}, api.Errorf(Invalid, "%v", err)
	}
	limits, err := shipped.LimitsOf(path)
	if err != nil {
		return Model{}, api.Errorf(Invalid, "%s: %v", location, err)
	}
	data, err := OpenData(path)
	return Model{shipped.Module(), data, Function{MemoryMiB: limits.MemoryMiB, Seconds: limits.Seconds}}, err
}

// TooLong is the Failure of a document that its function cannot read whole.
const TooLong = exchange.TooLong

// WithColumns returns a document with other columns, which are sealed with its text, and which a prompt may place as {Name}.
// Give every document of a job the same names, and give mail to [Extract] first.
func WithColumns(doc Document, columns map[string]string) Document {
	if len(columns) > 0 {
		doc.Bytes = included.Join(columns, doc.Bytes)
	}
	return doc
}

// What measures labels against right answers.
type (
	// A Validation takes each Label with its right answer, by Add, and then gives a ValidationReport.
	Validation        = validation.Validation
	ValidationOptions = validation.Options
	ValidationReport  = validation.Report
)

// NewValidation returns one for a job's rows.
func (j *Job) NewValidation(ctx context.Context, o ValidationOptions) (*Validation, error) {
	program, err := j.folder().Code().Program(ctx)
	if err != nil {
		return nil, err
	}
	return validation.New(function.SchemaOf(program), o)
}
