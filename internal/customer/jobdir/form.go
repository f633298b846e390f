package jobdir

import (
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// A form says how an upload holds its mail. It is empty for an upload of an earlier release, and for a program's that has no mail.
type form string

const (
	noMail        form = "no mail"
	rawMail       form = "raw"
	extractedMail form = "extracted"
)

func formOf(in *intake.Input) form {
	switch {
	case in.IsExtracted():
		return extractedMail
	case in.HasRawMail():
		return rawMail
	}
	return noMail
}

// IsExtracted reports whether the job's upload has mail as a person reads it, with a row for each attachment.
func (j Reading) IsExtracted() (bool, error) {
	read, err := j.checkedReading()
	return read.Form == extractedMail, err
}

const otherFormRemedy = "`capline try` runs it on this machine, and `capline submit --fresh-budget` uploads the other form, of which every owner may then read a further share"

// checkForm refuses a function that needs mail in another form than the upload has. The built-in classifier takes either.
func (j Reading) checkForm(ctx context.Context, has form, next Function) error {
	if has == noMail || next.Spec.IsBuiltIn() {
		return nil
	}
	program, err := next.Load(ctx)
	if err != nil {
		return err
	}
	switch wants := function.TakesExtracted(program); {
	case wants && (has == rawMail || has == "" && j.Input().Reading().showsRawMail()):
		return api.Errorf(api.Invalid, "%s has its mail raw, and its web pages and native files too, and this function reads those as a person does: %s", j.Job, otherFormRemedy)
	case !wants && has == extractedMail:
		return api.Errorf(api.Invalid, `%s has its mail and files as a person reads them, and this module expects raw mail and files: have it declare "extracted" if it reads such text. Otherwise %s`, j.Job, otherFormRemedy)
	}
	return nil
}

// showsRawMail goes by what an upload with no record of its form has left: a sample of its groups, and the names of a folder's files.
func (j Reading) showsRawMail() bool {
	sample, _ := j.Tester().sample() // A damaged one shows nothing.
	if slices.ContainsFunc(slices.Concat(sample...), func(text []byte) bool { return intake.NeedsExtracting(intake.Document{Bytes: text}) }) {
		return true
	}
	if origin, err := j.Contents().LoadOrigin(false); err != nil || !j.HasRoll() || origin.IDColumn != "" {
		return false
	}
	for id, err := range j.Contents().IDs() {
		if err != nil || intake.IsNamedAsMail(id) {
			return err == nil
		}
	}
	return false
}

// An Unreadable is a document of which no text could be extracted. Its place in its group is held by an empty one.
type Unreadable struct {
	Index int    `json:"index"`
	ID    string `json:"id"`
	Why   string `json:"why"`
}

// Unreadables returns the job's, by the places of their groups in the input.
func (j Reading) Unreadables() (map[uint32][]Unreadable, error) {
	read, err := j.checkedReading()
	return read.Unreadable, err
}

// unreadablesOf finds a scanned input's in the job's roll.
func (j Reading) unreadablesOf(in *intake.Input) (map[uint32][]Unreadable, error) {
	if in.Extracted.Unreadable == 0 {
		return nil, nil
	}
	groups, err := j.Contents().Roll()
	if err != nil {
		return nil, err
	}
	found := map[uint32][]Unreadable{}
	for place := range groups {
		for i, descriptor := range groups.AppendDescriptors(nil, place) {
			id, why, err := in.Unreadable(descriptor.Row)
			if err != nil {
				return nil, err
			} else if why != "" {
				found[uint32(place)] = append(found[uint32(place)], Unreadable{i, id, why})
			}
		}
	}
	return found, nil
}
