package export

import (
	"cmp"
	"slices"
	"strings"

	"capline/internal/customer/results"
	"capline/internal/customer/validation"
	"capline/internal/proto/api"
	"capline/internal/proto/resultfmt"
)

// Joined are the columns of a table that meet the rows by their IDs. None of them leaves this machine.
type Joined struct {
	// Carry are copied into the rows.
	Carry []string
	// Truth are compared with the rows' labels. Each is COLUMN, or FIELD=COLUMN.
	Truth    []string
	Positive string
	Recall   float64
}

// Columns are all that a Table must have: those of Carry, and then those of Truth.
func (j Joined) Columns() []string {
	columns := slices.Clone(j.Carry)
	for _, truth := range j.Truth {
		_, column := cutTruth(truth)
		columns = append(columns, column)
	}
	return columns
}

func cutTruth(truth string) (field, column string) {
	if field, column, found := strings.Cut(truth, "="); found {
		return field, column
	}
	return "", truth
}

// A Table has the values of [Joined.Columns] for an ID, or nil if it lacks that.
type Table interface {
	Find(id string) ([]string, error)
	// FindOrParent gives an extracted attachment those of its mail.
	FindOrParent(id string) ([]string, error)
}

// A joiner follows the rows as they are written.
type joiner struct {
	Joined
	table Table
	// carried are the values for the row that was last seen.
	carried     []string
	validations []*validation.Validation
}

// newJoiner checks the truth for all IDs, if it knows them, so that a mistake in it wastes no run.
func newJoiner(j Joined, source Source) (*joiner, error) {
	x := &joiner{Joined: j, table: source.Table}
	if len(j.Columns()) > 0 && x.table == nil {
		return nil, api.Errorf(api.Invalid, "--carry and --truth need a table that has those columns")
	}
	choices := source.Schema.Choices
	hasPositive := func(c resultfmt.Choice) bool {
		return slices.ContainsFunc(c.Labels, func(label string) bool { return strings.EqualFold(label, j.Positive) })
	}
	for _, truth := range j.Truth {
		field, column := cutTruth(truth)
		o := validation.Options{Field: field, Positive: j.Positive, Recall: j.Recall}
		if i := slices.IndexFunc(choices, func(c resultfmt.Choice) bool { return strings.EqualFold(c.Field, cmp.Or(field, column)) }); i >= 0 {
			o.Field = choices[i].Field
			if len(j.Truth) > 1 && !hasPositive(choices[i]) && slices.ContainsFunc(choices, hasPositive) { // It is meant for another field.
				o.Positive = ""
			}
		}
		v, err := validation.New(source.Schema, o)
		if err != nil {
			return nil, err
		}
		x.validations = append(x.validations, v)
	}
	if source.IDs == nil || len(j.Truth) == 0 {
		return x, nil
	}
	for id := range source.IDs {
		if err := x.eachTruth(id, (*validation.Validation).Check); err != nil {
			return nil, err
		}
	}
	return x, nil
}

func (x *joiner) eachTruth(id string, visit func(*validation.Validation, string) error) error {
	if len(x.Truth) == 0 {
		return nil
	}
	values, err := x.table.Find(id)
	for i := 0; values != nil && err == nil && i < len(x.Truth); i++ {
		err = visit(x.validations[i], values[len(x.Carry)+i])
	}
	return err
}

// see takes each row before it is written.
func (x *joiner) see(label results.Label, report *Report) (err error) {
	if len(x.Carry) > 0 {
		x.carried, err = x.table.FindOrParent(label.ID)
		if err != nil {
			return err
		} else if x.carried == nil {
			report.Uncarried++
		}
	}
	return x.eachTruth(label.ID, func(v *validation.Validation, truth string) error { return v.Add(label, truth) })
}

func (x *joiner) extras() (extras []extra) {
	for i, name := range x.Carry {
		extras = append(extras, extra{name, func(results.Label) string {
			if x.carried == nil {
				return ""
			}
			return x.carried[i]
		}})
	}
	return extras
}

// conclude puts in the report why a validation has no figures, since the rows are sound all the same.
func (x *joiner) conclude(report *Report) {
	for i, v := range x.validations {
		found, err := v.Report()
		if err != nil {
			report.ValidationProblem = cmp.Or(report.ValidationProblem, err.Error())
			continue
		}
		_, found.Column = cutTruth(x.Truth[i])
		report.Validations = append(report.Validations, found)
	}
}
