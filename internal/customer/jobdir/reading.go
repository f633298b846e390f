package jobdir

import (
	"cmp"
	"context"
	"os"
	"sync"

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
	Form   form          `json:"form,omitempty"`
	// Unreadable is by the places of groups in the input.
	Unreadable map[uint32][]Unreadable `json:"unreadable,omitempty"`
	// Included are the columns that are sealed with each text.
	Included []string       `json:"included,omitempty"`
	Dialect  intake.Dialect `json:"dialect,omitzero"`
}

// NoteReading records how a job's input was read, so that a later function is held to it. It must follow Furnish.
func (j Reading) NoteReading(in *intake.Input) error {
	unreadable, err := j.unreadablesOf(in)
	if err != nil {
		return err
	}
	if err := j.SaveValue(reading{in.Unasked, in.UnaskedJoin, in.Natives, !in.HasFamilyColumn, in.IDType, in.File(), formOf(in), unreadable, in.Columns.Included, in.Dialect()}, readingFile); err != nil {
		return err
	}
	return j.locked(func() error { return j.Update(func(course *Course) { course.HasReading = true }) })
}

// amending is held while a program's groups, which are read side by side, add to a reading.
var amending sync.Mutex

// amendReading saves what change has made of the reading, if it reports a change. The folder must be locked.
func (j Reading) amendReading(change func(*reading) bool) error {
	amending.Lock()
	defer amending.Unlock()
	var read reading
	if err := j.LoadValue(&read, readingFile); err != nil || !change(&read) {
		return err
	}
	if err := j.SaveValue(read, readingFile); err != nil {
		return err
	}
	return j.Update(func(course *Course) { course.HasReading = true })
}

// checkedReading fails for a folder that had the file and lacks it.
func (j Reading) checkedReading() (reading, error) {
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
func (j Reading) LacksFamilyColumn() bool {
	var read reading
	return j.Input().LoadValue(&read, readingFile) == nil && read.NoFamilyColumn
}

// HasNoFamilies reports whether each of a job's documents is known to stand alone.
func (j Reading) HasNoFamilies() bool { return j.Input().record.NoFamilies || j.LacksFamilyColumn() }

// IDType is text for a job that kept none.
func (j Reading) IDType() (intake.IDType, error) {
	read, err := j.checkedReading()
	return read.IDType, err
}

// IsInput reports whether a file lies where the job's input did, and has its size.
func (j Reading) IsInput(path string) bool {
	read, _ := j.checkedReading() // IDType reports it.
	input, err := os.Stat(read.File.Path)
	other, _ := os.Stat(path)
	return err == nil && os.SameFile(input, other) && input.Size() == read.File.Size
}

// InputObject is the location of the job's input, if that was in a bucket.
func (j Reading) InputObject() string {
	read, _ := j.checkedReading() // IDType reports it.
	return read.File.Object
}

// CheckReading refuses a function for which the input would not have been taken as it was. What the job's own function
// shares with it was settled when that first ran.
func (j Reading) CheckReading(ctx context.Context, r Function, answers Answers) error {
	read, err := j.checkedReading()
	if err == nil {
		err = cmp.Or(j.checkForm(ctx, read.Form, r), checkColumns(ctx, r, read.Included))
	}
	mayBeSplit, mayBeJoined := len(read.Unasked) > 0 && !answers.NoFamilies, read.UnaskedJoin != "" && !answers.SharedFamilies
	if err != nil || !mayBeSplit && !mayBeJoined && read.Natives == 0 {
		return err
	}
	next, err := r.Load(ctx)
	switch {
	case err != nil:
		return err
	case read.Natives > 0 && !next.TakesBytes():
		return api.Errorf(api.Invalid, `%d of the documents of %s are not text, as PDFs and Word files are not, and this function reads text: use a module that declares "bytes"`, read.Natives, j.Job)
	case !mayBeSplit && !mayBeJoined, next.Each():
		return nil
	}
	if own, err := j.Code().Program(ctx); err != nil || !own.Each() {
		return err
	}
	if mayBeJoined {
		return api.Errorf(api.Invalid, "this function sees a group's documents together, and %s was grouped without asking whether family %s means the same in two of its exports: "+
			"pass --joined-families shared if a name means one family throughout. Otherwise `capline try PATH --joined-families apart` runs them apart, on this machine", j.Job, read.UnaskedJoin)
	}
	return api.Errorf(api.Invalid, "this function sees a group's documents together, and %s was grouped without asking whether any of the columns %.40q holds families: "+
		"pass --no-families if none does. Otherwise they are split, and `capline try PATH --family-column NAME` runs them whole, on this machine", j.Job, read.Unasked)
}
