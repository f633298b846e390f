package function

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
)

const (
	maxFields   = 32
	tooLongLine = `"too long"`
)

var (
	fieldName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,39}$`)
	// takenNames are the columns that results have besides a module's fields.
	takenNames = []string{"id", "label", "problem"}
)

// A description is what a module says of itself.
type description struct {
	ABI          int    `json:"abi"`
	Each         bool   `json:"each"`
	Bytes        bool   `json:"bytes"`
	Extracted    bool   `json:"extracted"`
	Combine      bool   `json:"combine"`
	Summarize    bool   `json:"summarize"`
	Varies       bool   `json:"varies"`
	ResultBytes  uint32 `json:"result_bytes"`
	SummaryBytes uint32 `json:"summary_bytes"`
	Params       bool   `json:"params"`
	// Declines lets it print tooLongLine in the place of a record.
	Declines bool `json:"declines"`
	// BaseBytes for each document, and BytesPerInputByte for each of the sealed group's, are the length of a result that follows its input's.
	BaseBytes         uint32 `json:"base_bytes"`
	BytesPerInputByte uint32 `json:"bytes_per_input_byte"`
	// LeastSeconds is the time that a document may need with these parameters.
	LeastSeconds uint32 `json:"least_seconds"`
	resultfmt.Layout
	// Refusal, if set, is why the module cannot run with its data or its parameters.
	Refusal string `json:"refusal"`
}

// ReadsParams reports whether a function declares that it does.
func ReadsParams(program Program) bool {
	p, _ := program.(moduleProgram)
	return p.description.Params
}

// SeesGroups reports whether a document's record may depend on the others in its group.
func SeesGroups(program Program) bool {
	p, isModule := program.(moduleProgram)
	return isModule && !p.Each() && !p.description.Each
}

// A Refusal is a module's own. Its Reason may quote the parameters, so it is no part of the error's text, which a volunteer may log.
type Refusal struct{ Reason string }

func (Refusal) Error() string { return "the module refuses its data or its parameters" }

func (Refusal) Unwrap() error { return ErrBadModule }

// parseDescription reads the description of a module that was built to the given interface.
func parseDescription(output []byte, abi int) (description, error) {
	var d description
	if json.Unmarshal(output, &d) != nil || d.ABI != abi {
		return d, fmt.Errorf(`%w: asked to describe itself it must print {"abi": %d}`, ErrBadModule, abi)
	}
	if d.Refusal != "" {
		return d, Refusal{d.Refusal}
	}
	if err := (spec.Spec{ResultBytes: d.ResultBytes, SummaryBytes: d.SummaryBytes}).Validate(); err != nil {
		return d, fmt.Errorf("%w: %w", ErrBadModule, err)
	}
	if d.Summarize && !d.Combine {
		return d, fmt.Errorf("%w: it has summarize, and needs combine to add up what that prints", ErrBadModule)
	}
	if len(d.Fields) > maxFields {
		return d, fmt.Errorf("%w: it has more than %d fields", ErrBadModule, maxFields)
	}
	for i, name := range d.Fields {
		if !fieldName.MatchString(name) || slices.Contains(takenNames, name) || slices.Contains(d.Fields[:i], name) {
			return d, fmt.Errorf("%w: the name of field %d must match %s, and differ from the others and from %q", ErrBadModule, i+1, fieldName, takenNames)
		}
	}
	for _, name := range d.Vectors {
		if !slices.Contains(d.Fields, name) {
			return d, fmt.Errorf("%w: each of its vectors must be one of its fields", ErrBadModule)
		}
	}
	if d.Declines && (!d.Each || len(d.Fields) == 0) {
		return d, fmt.Errorf(`%w: only one that has fields and declares "each" can decline a document`, ErrBadModule)
	}
	if d.BytesPerInputByte > 0 && (!d.Declines || d.Varies || d.Combine || d.BytesPerInputByte > spec.MaxResultBytes) {
		return d, fmt.Errorf(`%w: with "bytes_per_input_byte", of at most %d, it must declare "declines", and neither "varies" nor "combine"`, ErrBadModule, spec.MaxResultBytes)
	}
	return d, nil
}

// newSpec completes the spec of a module's new job, whose groups may be of any size.
func (d description) newSpec(s spec.Spec) spec.Spec {
	s = d.size(s)
	s.Format = spec.Matched
	if d.Each {
		s.Format = spec.MatchedOneByOne
	}
	if d.Declines {
		s.Needs |= spec.Declines
	}
	if s.Large && !d.Each && len(d.Vectors) > 0 { // See mayPrintAnyLength.
		return s.InFittedFormat()
	}
	return s.ForGroupsOf(spec.MaxGroupDocs)
}

// size fills in the sizes that s leaves open. A module that declares none gets room for all that it could print in
// format 0, and no more: a label for each document, or UndeclaredRoom if it has a summary too.
func (d description) size(s spec.Spec) spec.Spec {
	s.Seconds, s.ResultBytes = max(s.Seconds, min(d.LeastSeconds, spec.MaxSeconds)), cmp.Or(s.ResultBytes, d.ResultBytes)
	s.Large = len(d.Fields) > 0 && s.ResultBytes > spec.MaxLabelBytes
	s.Varies, s.Unsummed = s.Large && (d.Varies || d.BytesPerInputByte > 0), false
	s.SummaryBytes = cmp.Or(s.SummaryBytes, d.SummaryBytes)
	if !d.Combine {
		s.SummaryBytes = 0
	} else if s.ResultBytes == 0 && s.SummaryBytes == 0 {
		return s
	} else {
		s.SummaryBytes = cmp.Or(s.SummaryBytes, spec.MaxSummaryBytes)
	}
	s.ResultBytes = cmp.Or(s.ResultBytes, spec.MaxLabelBytes)
	return s
}

// SchemaOf is zero for the built-in classifier.
func SchemaOf(program Program) resultfmt.Schema {
	p, _ := program.(moduleProgram)
	return p.lines().Schema
}
