package export

import (
	"maps"
	"slices"

	"capline/internal/customer/results"
	"capline/internal/customer/validation"
	"capline/internal/proto/resultfmt"
)

// A Lopsided label is one that nearly every document got, as from a prompt that the model does not follow.
type Lopsided struct {
	Field     string `json:"field"`
	Label     string `json:"label"`
	Documents int    `json:"documents"`
	Of        int    `json:"of"`
}

const (
	lopsidedShare = 0.95
	// Fewer documents may well all have one label.
	leastLopsided = 20
)

// FieldCounts has the number of documents with each label of one field.
type FieldCounts struct {
	Field  string            `json:"field"`
	Counts map[string]uint64 `json:"counts"`
}

// countChoices counts a labelled row's labels, other than the row's own.
func (r *Report) countChoices(label results.Label, choices []resultfmt.Choice) {
	for _, c := range choices {
		given, found := validation.LabelIn(label, c)
		if !found || c.Field == "label" {
			continue
		}
		i := slices.IndexFunc(r.Fields, func(f FieldCounts) bool { return f.Field == c.Field })
		if i < 0 {
			i, r.Fields = len(r.Fields), append(r.Fields, FieldCounts{c.Field, map[string]uint64{}})
		}
		r.Fields[i].Counts[given]++
	}
}

// findLopsided passes over a function that has fields and declares no choice, whose label may be a mere "ok", and the stand-in, which has its own warning.
func (r *Report) findLopsided(source Source) {
	counted := r.Fields
	if len(counted) == 0 && !r.StandIn && (len(source.Schema.Choices) > 0 || len(source.Fields) == 0) {
		counted = []FieldCounts{{"label", r.Summary.Counts}}
	}
	for _, f := range counted {
		for _, label := range slices.Sorted(maps.Keys(f.Counts)) {
			if count := int(f.Counts[label]); r.Labelled >= leastLopsided && float64(count) >= lopsidedShare*float64(r.Labelled) {
				r.Lopsided = append(r.Lopsided, Lopsided{f.Field, label, count, r.Labelled})
			}
		}
	}
}
