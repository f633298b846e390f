package jobdir

import (
	"context"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// readingFile is in the folder of the job that uploaded the documents. A job that has none suits any function.
const readingFile = "reading"

// A reading is what later commands must know of how an input was read.
type reading struct {
	// Unasked are columns that may hold families, about which the customer was not asked.
	Unasked []string `json:"unasked,omitempty"`
	// Natives counts the documents that are not text.
	Natives int `json:"natives,omitempty"`
	// NoFamilyColumn tells that the input was read with none.
	NoFamilyColumn bool `json:"no_family_column,omitempty"`
	// IDType tells whether the IDs were integers.
	IDType intake.IDType `json:"id_type,omitempty"`
}

// NoteReading records how a job's input was read, so that a later function is held to it.
func (j *Job) NoteReading(in *intake.Input) error {
	return j.SaveValue(reading{in.Unasked, in.Natives, !in.HasFamilyColumn, in.IDType}, readingFile)
}

// LacksFamilyColumn reports whether a job's input is known to have been read with none.
func (j *Job) LacksFamilyColumn() bool {
	var read reading
	return j.Input().LoadValue(&read, readingFile) == nil && read.NoFamilyColumn
}

// IDType is text for a job that kept none.
func (j *Job) IDType() intake.IDType {
	var read reading
	_ = j.Input().LoadValue(&read, readingFile) // Text loses nothing of an ID.
	return read.IDType
}

// CheckReading refuses a function for which the input would not have been taken as it was. What the job's own function
// shares with it was settled when that first ran.
func (j *Job) CheckReading(ctx context.Context, r Function, noFamilies bool) error {
	var read reading
	if err := j.Input().LoadValue(&read, readingFile); err != nil || len(read.Unasked)+read.Natives == 0 {
		return err
	}
	next, err := r.Load(ctx)
	switch {
	case err != nil:
		return err
	case read.Natives > 0 && !next.TakesBytes():
		return api.Errorf(api.Invalid, `%d of the documents of %s are not text, as PDFs and Word files are not, and this function reads text: use a module that declares "bytes"`, read.Natives, j)
	case len(read.Unasked) == 0, noFamilies, next.Each():
		return nil
	}
	if own, err := j.Program(ctx); err != nil || !own.Each() {
		return err
	}
	return api.Errorf(api.Invalid, "this function sees a group's documents together, and %s was grouped without asking whether any of the columns %.40q holds families: "+
		"pass --no-families if none does. Otherwise they are split, and `capline try PATH --family-column NAME` runs them whole, on this machine", j, read.Unasked)
}
