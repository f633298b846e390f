package intake

import (
	"iter"
	"slices"

	"capline/internal/proto/spec"
)

func (in *Input) text(row uint32) uint64 { return in.Digest(row).Text }

// withCopies is units, with the copies of a text that are in no family together, in the place of the first.
func (in *Input) withCopies(g Grouping) iter.Seq2[[]uint32, bool] {
	if g.Copies < 2 {
		return in.units(g)
	}
	var loose []uint32
	for rows, isFamily := range in.units(g) {
		if !isFamily && in.text(rows[0]) != 0 { // A blank document has nothing to expose.
			loose = append(loose, rows[0])
		}
	}
	sortBy(loose, in.text)
	// Each run of copies is under its first row, and the others have nil.
	copies := map[uint32][]uint32{}
	for alike := range runs(loose, in.text) {
		if len(alike) == 1 {
			continue
		}
		largest := int64(1)
		for _, row := range alike {
			copies[row], largest = nil, max(largest, int64(in.places.at(row).size))
		}
		for run := range slices.Chunk(alike, max(1, min(g.Copies, spec.MaxGroupDocs, int(spec.MaxGroupBytes/largest)))) {
			copies[run[0]] = run
		}
	}
	return func(yield func([]uint32, bool) bool) {
		for rows, isFamily := range in.units(g) {
			if run, isCopy := copies[rows[0]]; isCopy {
				rows = run
			}
			if rows != nil && !yield(rows, isFamily) {
				return
			}
		}
	}
}

// Repeats counts the texts that are in more than one group, and the groups of the one that is in most.
func (in *Input) Repeats() (texts, mostGroups int) {
	all := make([]uint64, 0, in.Documents)
	for group := range in.Groups {
		start := len(all)
		for _, row := range in.layout.rowsOf(group) {
			if text := in.text(row); text != 0 {
				all = append(all, text)
			}
		}
		slices.Sort(all[start:])
		all = all[:start+len(slices.Compact(all[start:]))]
	}
	slices.Sort(all)
	for i, groups := 1, 1; i < len(all); i++ {
		if groups++; all[i] != all[i-1] {
			groups = 1
		} else if mostGroups = max(mostGroups, groups); groups == 2 {
			texts++
		}
	}
	return texts, mostGroups
}
