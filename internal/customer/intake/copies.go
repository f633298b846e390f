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
	loose := make([]uint32, 0, len(in.families.ends))
	for rows, isFamily := range in.units(g) {
		if !isFamily && in.text(rows[0]) != 0 { // A blank document has nothing to expose.
			loose = append(loose, rows[0])
		}
	}
	loose = sortAlike(loose, in.text)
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
	// all has a row for each text of each group.
	all := make([]uint32, 0, in.Documents)
	var room []keyedRow
	for group := range in.Groups {
		start := len(all)
		all = append(all, in.layout.rowsOf(group)...)
		room = sortBucket(all[start:], in.text, room)
		all = all[:start+len(slices.CompactFunc(all[start:], func(a, b uint32) bool { return in.text(a) == in.text(b) }))]
	}
	for alike := range runs(sortAlike(all, in.text), in.text) {
		if len(alike) > 1 && in.text(alike[0]) != 0 {
			texts, mostGroups = texts+1, max(mostGroups, len(alike))
		}
	}
	return texts, mostGroups
}
