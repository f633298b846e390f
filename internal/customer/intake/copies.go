package intake

import (
	"cmp"
	"iter"
	"slices"

	"capline/internal/proto/spec"
)

// text leaves out other columns, since copies are exposed alike whatever those say.
func (in *Input) text(row uint32) uint64 { return cmp.Or(in.bare, in).Digest(row).Text }

// findCopies takes room for every row. A blank document has nothing to expose, and is no copy.
func (in *Input) findCopies(room []uint32) {
	for range room {
		in.hasCopy.add(false)
	}
	for alike := range runs(sortAlike(inOrder(room), in.text), in.text) {
		for _, row := range alike {
			*in.hasCopy.at(row) = len(alike) > 1 && in.text(row) != 0
		}
	}
}

// Texts tell which documents are copies of each other.
type Texts struct {
	numbers []uint64
	hasCopy []bool
}

// TextsOf takes a number for each row, which is the same for copies, and zero for a blank document.
func TextsOf(numbers []uint64) *Texts {
	t := &Texts{numbers, make([]bool, len(numbers))}
	for alike := range runs(sortAlike(inOrder(make([]uint32, len(numbers))), t.number), t.number) {
		for _, row := range alike {
			t.hasCopy[row] = len(alike) > 1 && numbers[row] != 0
		}
	}
	return t
}

func (t *Texts) number(row uint32) uint64 { return t.numbers[row] }

// or goes by an input's digests if there are no Texts.
func (t *Texts) or(in *Input) (text func(row uint32) uint64, hasCopy func(row uint32) bool) {
	if t == nil {
		return in.text, func(row uint32) bool { return *in.hasCopy.at(row) }
	}
	return t.number, func(row uint32) bool { return t.hasCopy[row] }
}

// withCopies is units, with the copies of a text that are in no family together, in the place of the first.
func (in *Input) withCopies(g Grouping) iter.Seq2[[]uint32, bool] {
	if g.Copies < 2 {
		return in.units(g)
	}
	text, hasCopy := g.Texts.or(in)
	var loose []uint32
	for rows, isFamily := range in.units(g) {
		if !isFamily && hasCopy(rows[0]) {
			loose = append(loose, rows[0])
		}
	}
	sortBy(loose, text)
	// Each run of copies is under its first row, and the others have nil.
	copies := map[uint32][]uint32{}
	for alike := range runs(loose, text) {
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
func (in *Input) Repeats(by *Texts) (texts, mostGroups int) {
	text, hasCopy := by.or(in)
	// all has a row for each copied text of each group.
	var all []uint32
	var room []keyedRow
	for group := range in.Groups {
		start := len(all)
		for _, row := range in.layout.rowsOf(group) {
			if hasCopy(row) {
				all = append(all, row)
			}
		}
		room = sortBucket(all[start:], text, room)
		all = all[:start+len(slices.CompactFunc(all[start:], func(a, b uint32) bool { return text(a) == text(b) }))]
	}
	sortBy(all, text)
	for alike := range runs(all, text) {
		if len(alike) > 1 {
			texts, mostGroups = texts+1, max(mostGroups, len(alike))
		}
	}
	return texts, mostGroups
}
