package intake

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
)

// An export lists attachments right after their parent. So a family column shows itself, whatever its name: it divides
// the rows into short runs, each under its parent's number or a code of its own. "Duplicate Of" points anywhere,
// a custodian's runs are long, and a type or a date comes back or is no code.

const (
	// sampledRuns is how many rows from the start are searched for such a column.
	sampledRuns = 2000
	// fewestRuns rules out chance, for values that could be anything. One that repeats a document's name needs no second.
	fewestRuns = 3
	// usualFamily is the most rows that a run has on average.
	usualFamily = 10
)

var code = regexp.MustCompile(`^\pL[\pL\d_.-]*\d$`)

// valueRuns is what one column's values have shown so far.
type valueRuns struct {
	column string
	seen   map[uint64]bool
	// last is the value of lastRow, whose run has length rows so far.
	last            uint64
	lastRow, length uint32
	namesItsFirst   bool

	filled, all int
	// These count runs. byParent have their parent's number, and byName those of them whose number is not a bare one.
	// elsewhere have a value that numbers no document of theirs. byCode have several rows under a code,
	// and strays have no code, or one that came before.
	byParent, byName, elsewhere, byCode, strays int
}

// add takes a row's cell, with the numbers of that document and of the one above it.
func (r *valueRuns) add(row uint32, cell []byte, own, above []uint64) {
	value, namesParent := nameHash(cell), false
	if r.filled++; r.length > 0 && value == r.last && row == r.lastRow+1 {
		r.length++
		namesParent = r.length == 2 && r.namesItsFirst
		if r.length == 2 && code.Match(cell) {
			r.byCode++
		}
	} else {
		r.all, r.length, r.namesItsFirst = r.all+1, 1, slices.Contains(own, value)
		if namesParent = !r.namesItsFirst && slices.Contains(above, value); !namesParent && !r.namesItsFirst {
			r.elsewhere++
		}
		if r.seen[value] || !code.Match(cell) {
			r.strays++
		}
	}
	if r.last, r.lastRow, r.seen[value] = value, row, true; namesParent {
		if r.byParent++; !isNumber(cell) {
			r.byName++
		}
	}
}

func (r *valueRuns) areFamilies(rows int) bool {
	hasParents := (r.byName > 0 || r.byParent >= fewestRuns) && r.byParent > r.elsewhere
	hasCodes := r.byCode >= fewestRuns && r.strays == 0 && r.filled <= usualFamily*r.all
	return r.all < rows && (hasParents || hasCodes) // A column of row numbers has a run for every row.
}

// checkUnnamedFamilies refuses an input that would be read with no families, though a column looks to hold them.
func (s *scanner) checkUnnamedFamilies() error {
	if s.options.NoFamilies || s.options.FamilyColumn != "" || len(s.in.Columns.Family) > 0 {
		return nil
	}
	var columns []*valueRuns
	var own, above []uint64
	byName, numbering := map[string]*valueRuns{}, map[string]bool{}
	first := uint32(s.in.Files)
	end := min(first+sampledRuns, s.in.Rows())
	for row := first; row < end; row++ {
		if own, above = above[:0], own; s.in.places.at(row).size >= hugeBytes { // Reading it again would take its memory again.
			continue
		}
		record, err := s.reader.recordAt(s.in.places.at(row).offset)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrChanged, err)
		}
		own = append(own, nameHash(record.id))
		for column, cell := range s.reader.parser.cells() {
			if byName[column] == nil {
				name := plainName(column)
				byName[column], numbering[column] = &valueRuns{column: column, seen: map[uint64]bool{}}, slices.Contains(idNames.usual, name) || idNames.spells(name)
				columns = append(columns, byName[column])
			}
			if numbering[column] {
				own = append(own, nameHash(bytes.TrimSpace(cell)))
			}
		}
		for column, cell := range s.reader.parser.cells() {
			if len(cell) <= MaxIDBytes && !isPlaceholder(cell) && !numbering[column] && !slices.Contains(record.columns[:], column) {
				byName[column].add(row, bytes.TrimSpace(cell), own, above)
			}
		}
	}
	for _, r := range columns {
		if r.areFamilies(int(end - first)) {
			return fmt.Errorf("%s: column %q looks like families, which would be split: pass --family-column %[2]q, or --no-families if it is not", s.in.source.path, r.column)
		}
	}
	return nil
}
