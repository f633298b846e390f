package jobdir

import (
	"context"
	"os"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// readingFile is in the folder of the job that uploaded the documents. An earlier release's job that has none suits any function.
const readingFile = "reading"

// A reading is what later commands must know of how an input was read.
type reading struct {
	// Unasked are columns that may hold families, about which the customer was not asked.
	Unasked []string `json:"unasked,omitempty"`
	// UnaskedJoin is as in an [intake.Input].
	UnaskedJoin string `json:"unasked_join,omitempty"`
	// Natives counts the documents that are not text.
	Natives int `json:"natives,omitempty"`
	// NoFamilyColumn tells that the input was read with none.
	NoFamilyColumn bool `json:"no_family_column,omitempty"`
	// IDType tells whether the IDs were integers.
	IDType intake.IDType `json:"id_type,omitempty"`
	File   intake.File   `json:"file,omitzero"`
}

// NoteReading records how a job's input was read, so that a later function is held to it.
func (j *Job) NoteReading(in *intake.Input) error {
	if err := j.SaveValue(reading{in.Unasked, in.UnaskedJoin, in.Natives, !in.HasFamilyColumn, in.IDType, in.File()}, readingFile); err != nil {
		return err
	}
	return j.locked(func() error { return j.Update(func(course *Course) { course.HasReading = true }) })
}

// checkedReading fails for a folder that had the file and lacks it.
func (j *Job) checkedReading() (reading, error) {
	var read *reading
	err := j.Input().LoadValue(&read, readingFile)
	if read != nil {
		return *read, err
	} else if err == nil && j.Input().Course().HasReading {
		err = j.ErrLacks("the note of how its input was read")
	}
	return reading{}, err
}

// Answers are the customer's to what was not asked when an input was read.
type Answers struct{ NoFamilies, SharedFamilies bool }

// LacksFamilyColumn reports whether a job's input is known to have been read with none.
func (j *Job) LacksFamilyColumn() bool {
	var read reading
	return j.Input().LoadValue(&read, readingFile) == nil && read.NoFamilyColumn
}

// HasNoFamilies reports whether each of a job's documents is known to stand alone.
func (j *Job) HasNoFamilies() bool { return j.Input().record.NoFamilies || j.LacksFamilyColumn() }

// IDType is text for a job that kept none.
func (j *Job) IDType() (intake.IDType, error) {
	read, err := j.checkedReading()
	return read.IDType, err
}

// IsInput reports whether a file lies where the job's input did, and has its size.
func (j *Job) IsInput(path string) bool {
	read, _ := j.checkedReading() // IDType reports it.
	input, err := os.Stat(read.File.Path)
	other, _ := os.Stat(path)
	return err == nil && os.SameFile(input, other) && input.Size() == read.File.Size
}

// CheckReading refuses a function for which the input would not have been taken as it was. What the job's own function
// shares with it was settled when that first ran.
func (j *Job) CheckReading(ctx context.Context, r Function, answers Answers) error {
	read, err := j.checkedReading()
	mayBeSplit, mayBeJoined := len(read.Unasked) > 0 && !answers.NoFamilies, read.UnaskedJoin != "" && !answers.SharedFamilies
	if err != nil || !mayBeSplit && !mayBeJoined && read.Natives == 0 {
		return err
	}
	next, err := r.Load(ctx)
	switch {
	case err != nil:
		return err
	case read.Natives > 0 && !next.TakesBytes():
		return api.Errorf(api.Invalid, `%d of the documents of %s are not text, as PDFs and Word files are not, and this function reads text: use a module that declares "bytes"`, read.Natives, j)
	case !mayBeSplit && !mayBeJoined, next.Each():
		return nil
	}
	if own, err := j.Program(ctx); err != nil || !own.Each() {
		return err
	}
	if mayBeJoined {
		return api.Errorf(api.Invalid, "this function sees a group's documents together, and %s was grouped without asking whether family %s means the same in two of its files: "+
			"pass --joined-families shared if a name means one family throughout. Otherwise `capline try PATH --joined-families apart` runs them apart, on this machine", j, read.UnaskedJoin)
	}
	return api.Errorf(api.Invalid, "this function sees a group's documents together, and %s was grouped without asking whether any of the columns %.40q holds families: "+
		"pass --no-families if none does. Otherwise they are split, and `capline try PATH --family-column NAME` runs them whole, on this machine", j, read.Unasked)
}
