// Package validation compares a function's labels with answers that the customer knows to be right.
package validation

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"capline/internal/customer/results"
	"capline/internal/proto/api"
	"capline/internal/proto/resultfmt"
)

// DefaultRecall is what a review is commonly held to.
const DefaultRecall = 0.8

// Options say what is validated. The zero value is the rows' label.
type Options struct {
	// Field names a field that has labels.
	Field string
	// Positive is the label that is sought, for which the truth may say yes or no. Without it each label that the truth has is measured.
	Positive string
	// Recall is the share of the true documents that the cutoff must reach.
	Recall float64
}

// A Validation gathers rows with their true answers.
type Validation struct {
	Options
	// choice has no Labels if the function does not declare them.
	choice     resultfmt.Choice
	rows       []row
	unlabelled int
}

type row struct {
	given, truth string
	// scores has one for each of the choice's labels, or is nil if they are not known.
	scores []float64
}

// New takes what a function declares.
func New(schema resultfmt.Schema, o Options) (*Validation, error) {
	o.Recall = cmp.Or(o.Recall, DefaultRecall)
	if !(o.Recall > 0 && o.Recall <= 1) {
		return nil, api.Errorf(api.Invalid, "the wanted recall must be above 0 and at most 100%%")
	}
	v := &Validation{Options: o, choice: resultfmt.Choice{Field: cmp.Or(o.Field, "label")}}
	var fields []string
	for _, c := range schema.Choices {
		fields = append(fields, c.Field)
	}
	switch i := slices.Index(fields, v.choice.Field); {
	case i >= 0:
		v.choice = schema.Choices[i]
	case len(fields) > 0 && v.choice.Field == "label":
		v.choice = schema.Choices[0]
	case len(fields) > 0 || len(schema.Types) > 0:
		return nil, api.Errorf(api.Invalid, "only labels can be validated, and the function has them in %q, not in %q", fields, v.choice.Field)
	}
	if o.Positive != "" && v.choice.Labels != nil {
		v.Positive = sameAs(o.Positive, v.choice.Labels)
		if v.Positive == "" {
			return nil, api.Errorf(api.Invalid, "%q is not among the labels of %s, which are %q", o.Positive, v.choice.Field, v.choice.Labels)
		}
	}
	return v, nil
}

// These are how people and their tools write a yes, a no, and no answer.
var (
	yes    = []string{"yes", "y", "true", "t", "1", "1.0"}
	no     = []string{"no", "n", "false", "f", "0", "0.0"}
	absent = []string{"null", "nan", "n/a", "na", "#n/a", "<na>", "none", "-"}
)

// sameAs returns the one of some texts that is another, or differs from it only in case. It is empty if none does.
func sameAs(text string, among []string) string {
	if slices.Contains(among, text) {
		return text
	} else if i := slices.IndexFunc(among, func(other string) bool { return strings.EqualFold(text, other) }); i >= 0 {
		return among[i]
	}
	return ""
}

func isAmong(text string, among []string) bool { return sameAs(text, among) != "" }

// other is the true label of a document of which it is only known that it is not Positive. No label has a line break.
const other = "\n"

// labelOf returns the label that a true answer means, or nothing if it is no answer. Without declared labels it may be any.
func (v *Validation) labelOf(truth string) (string, error) {
	labels := v.choice.Labels
	first := func(spellings []string) int {
		return slices.IndexFunc(labels, func(label string) bool { return isAmong(label, spellings) })
	}
	switch truth = strings.TrimSpace(truth); {
	case isAmong(truth, labels):
		return sameAs(truth, labels), nil
	case truth == "" || isAmong(truth, absent):
		return "", nil
	case v.Positive != "" && (isAmong(truth, yes) && !isAmong(v.Positive, no) || strings.EqualFold(truth, v.Positive)):
		return v.Positive, nil
	case isAmong(truth, yes) && first(yes) >= 0:
		return labels[first(yes)], nil
	case isAmong(truth, no) && first(no) >= 0:
		return labels[first(no)], nil
	case v.Positive != "" && isAmong(truth, no):
		return other, nil
	case labels == nil:
		return truth, nil
	}
	return "", api.Errorf(api.Invalid, "the true answer %.40q is none of the labels of %s, which are %q: write those, or yes and no with --positive LABEL", truth, v.choice.Field, labels)
}

// Check refuses a true answer that Add would, so that no rows need be made first.
func (v *Validation) Check(truth string) error {
	_, err := v.labelOf(truth)
	return err
}

// Add passes over a row with no true answer, and only counts one with no label.
func (v *Validation) Add(label results.Label, truth string) error {
	truth, err := v.labelOf(truth)
	if truth == "" {
		return err
	} else if label.Label == "" {
		v.unlabelled++
		return nil
	}
	given, found := LabelIn(label, v.choice)
	if !found {
		return api.Errorf(api.Invalid, "the rows have no field %q", v.choice.Field)
	}
	v.rows = append(v.rows, row{given, truth, v.scoresOf(label, given)})
	return nil
}

func fieldOf(label results.Label, name string) (resultfmt.Field, bool) {
	i := slices.IndexFunc(label.Fields, func(f resultfmt.Field) bool { return f.Name == name })
	if i < 0 {
		return resultfmt.Field{}, false
	}
	return label.Fields[i], true
}

// LabelIn returns the label that a row has for a choice. A field that is null has the last of the choice's.
func LabelIn(label results.Label, c resultfmt.Choice) (_ string, found bool) {
	if c.Field == "label" {
		return label.Label, true
	}
	field, found := fieldOf(label, c.Field)
	if string(field.Value) == "null" && len(c.Labels) > 0 {
		return c.Labels[len(c.Labels)-1], true
	}
	return field.Text(), found
}

func (v *Validation) scoresOf(label results.Label, given string) (scores []float64) {
	all, _ := fieldOf(label, v.choice.Scores)
	if json.Unmarshal(all.Value, &scores) == nil && len(scores) == len(v.choice.Labels) {
		return scores
	}
	own, _ := fieldOf(label, v.choice.Score)
	score, err := strconv.ParseFloat(string(own.Value), 64)
	switch {
	case err != nil || len(v.choice.Labels) != 2:
		return nil
	case given == v.choice.Labels[0]:
		return []float64{score, 1 - score}
	}
	return []float64{1 - score, score}
}

// A Report says how well one field's labels agree with the truth.
type Report struct {
	Field string `json:"field"`
	// Column is where the truth came from, if the caller says.
	Column string `json:"column,omitempty"`
	// Documents have a label and a true answer. Unlabelled ones have only the latter, and are in no rate.
	Documents  int       `json:"documents"`
	Unlabelled int       `json:"unlabelled,omitempty"`
	Labels     []Measure `json:"labels"`
}

// A Measure is how well one label is found.
type Measure struct {
	Label string `json:"label"`
	Rates
	// Cutoff is nil if the rows have no score for the label, or no document truly has it.
	Cutoff *Cutoff `json:"cutoff,omitempty"`
}

// Rates compare the documents that are taken to have a label with those that truly have it.
type Rates struct {
	// Recall is the share of the true ones that are taken, and Precision that of the taken that are true.
	Recall    Rate `json:"recall"`
	Precision Rate `json:"precision"`
	// Elusion is the share of those not taken that are true.
	Elusion Rate `json:"elusion"`
}

// A Cutoff is the highest score, to six digits, from which on documents must be taken to reach a recall in this sample.
type Cutoff struct {
	WantedRecall float64 `json:"wanted_recall"`
	Score        float64 `json:"score"`
	Rates
}

// Report fails if no row had both a label and a true answer, or if the two cannot be compared.
func (v *Validation) Report() (Report, error) {
	r := Report{Field: v.choice.Field, Documents: len(v.rows), Unlabelled: v.unlabelled}
	if len(v.rows) == 0 {
		return r, api.Errorf(api.Invalid, "no document has both a label and a true answer for %s: check that the IDs match, and that the column is filled", r.Field)
	}
	sought, err := v.sought()
	for _, label := range sought {
		isGiven := func(r row) bool { return v.isSame(r.given, label) }
		r.Labels = append(r.Labels, Measure{label, v.rates(label, isGiven), v.cutoff(label)})
	}
	return r, err
}

// isSame minds case only among declared labels, of which two may differ in nothing else.
func (v *Validation) isSame(a, b string) bool {
	return a == b || v.choice.Labels == nil && strings.EqualFold(a, b)
}

// sought leaves out a no that stands beside a yes, since its rates say the same again.
func (v *Validation) sought() ([]string, error) {
	if v.Positive != "" {
		return []string{v.Positive}, nil
	}
	if i := slices.IndexFunc(v.choice.Labels, func(label string) bool { return isAmong(label, yes) }); i >= 0 &&
		slices.ContainsFunc(v.choice.Labels, func(label string) bool { return isAmong(label, no) }) {
		return v.choice.Labels[i : i+1], nil
	}
	given, truths := map[string]bool{}, map[string]bool{}
	for _, r := range v.rows {
		given[strings.ToLower(r.given)], truths[r.truth] = true, true
	}
	labels := slices.Sorted(maps.Keys(truths))
	if v.choice.Labels != nil {
		return labels, nil
	} else if !slices.ContainsFunc(labels, func(label string) bool { return given[strings.ToLower(label)] }) {
		return nil, api.Errorf(api.Invalid, "no row has any of the true answers, such as %.40q, for its label: say with --positive LABEL which label is sought", labels[0])
	}
	slices.SortFunc(labels, func(a, b string) int { return cmp.Compare(strings.ToLower(a), strings.ToLower(b)) })
	return slices.CompactFunc(labels, strings.EqualFold), nil
}

func (v *Validation) rates(label string, isTaken func(row) bool) Rates {
	var found, missed, taken int
	for _, r := range v.rows {
		switch isTrue := v.isSame(r.truth, label); {
		case isTaken(r) && isTrue:
			found, taken = found+1, taken+1
		case isTaken(r):
			taken++
		case isTrue:
			missed++
		}
	}
	return Rates{RateOf(found, found+missed), RateOf(found, taken), RateOf(missed, len(v.rows)-taken)}
}

func (v *Validation) cutoff(label string) *Cutoff {
	i := slices.Index(v.choice.Labels, label)
	var ofTrue []float64
	for _, r := range v.rows {
		if r.scores == nil || i < 0 {
			return nil
		} else if r.truth == label {
			ofTrue = append(ofTrue, r.scores[i])
		}
	}
	if len(ofTrue) == 0 {
		return nil
	}
	slices.Sort(ofTrue)
	const rounding = 1e-9 // Or 0.7 of 10 would be 8.
	needed := max(1, int(math.Ceil(v.Recall*float64(len(ofTrue))-rounding)))
	score := roundDown(ofTrue[len(ofTrue)-needed])
	return &Cutoff{v.Recall, score, v.rates(label, func(r row) bool { return r.scores[i] >= score })}
}

// roundDown gives a score six digits, so that the cutoff which is shown is the one that was measured.
func roundDown(score float64) float64 {
	const digits = 6
	for below := score; ; below -= math.Abs(score) * 1e-6 {
		if rounded, _ := strconv.ParseFloat(strconv.FormatFloat(below, 'g', digits, 64), 64); rounded <= score {
			return rounded
		}
	}
}
