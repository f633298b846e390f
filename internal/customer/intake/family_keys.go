package intake

import (
	"bytes"
	"slices"
	"strings"
)

// An export often has two numberings, such as control numbers and Bates numbers. If its attachments name their parent
// by the one that is not the ID, the parent would be parted from them.

// sampledParents is about how many rows are searched for the values that families name.
const sampledParents = 20_000

// useFamilyKeys makes families go by the column of Options.FamilyKey. IDs must have been checked, since it overwrites them.
func (s *scanner) useFamilyKeys(rows []uint32) {
	for row := range s.keys.length {
		s.names.at(row).id = *s.keys.at(row)
	}
	sortBy(rows, s.id)
}

// checkFamilyKeys refuses families that name documents by something other than their IDs.
func (s *scanner) checkFamilyKeys(byID []uint32) error {
	var families []uint64
	for row := range s.names.length {
		if s.family(row) != s.id(row) {
			families = append(families, s.family(row))
		}
	}
	// Then those at the top name themselves, or something that is no document.
	allNameAnother := len(families) == len(byID)
	slices.Sort(families)
	families = slices.Compact(families)
	if s.options.FamilyKey == "" && s.checkFlags(families, byID) || allNameAnother && !s.byParent {
		return nil
	}
	named, allByID := len(families), byID
	unmatched := slices.DeleteFunc(families, func(family uint64) bool {
		for len(byID) > 0 && s.id(byID[0]) < family {
			byID = byID[1:]
		}
		return len(byID) > 0 && s.id(byID[0]) == family
	})
	if len(unmatched) == 0 {
		return nil
	}
	first := uint32(0)
	for !has(unmatched, s.family(first)) {
		first++
	}
	if s.options.FamilyKey != "" {
		return s.checkSpellings(unmatched, allByID)
	}
	column, err := s.columnHolding(unmatched)
	at, family, id := s.in.places.at(first).offset, s.in.Columns.Family[0], s.in.Columns.ID[0]
	switch {
	case column != "":
		s.ask(at, "column %q names documents by their %q and not by their ID, so families would be split: pass --family-key %[2]q, or --family-key %[3]q if it does not", family, column, id)
	case s.byParent && len(unmatched) == named && !allNameAnother:
		s.ask(at, "no parent in column %q is any document's ID, so families would be split: name the column that has these values with --family-key, or pass --family-key %q if no parent is in this input", family, id)
	case err == nil:
		return s.checkSpellings(unmatched, allByID)
	}
	return err
}

// columnHolding returns a column that numbers the documents and has a good part of some families' names, or "".
func (s *scanner) columnHolding(families []uint64) (string, error) {
	type tally struct {
		column string
		filled int
		// own counts the documents that name themselves by it, which would do no harm alone.
		own  int
		hits []uint64
	}
	var tallies []*tally
	byName, sampled := map[string]*tally{}, 0
	namesDocuments := s.byParent || strings.Contains(plainName(s.in.Columns.Family[0]), "att") // as BegAttach does
	stride := uint32(1 + s.in.Documents/sampledParents)
	for start := uint32(s.in.Files); start < s.in.Rows(); start += stride {
		row := min(start+uint32(s.id(start)%uint64(stride)), s.in.Rows()-1) // Families of one size must not keep step.
		if !s.byParent && s.family(row) != s.id(row) {
			continue
		}
		record, err := s.in.recordOf(s.reader, row)
		if err != nil {
			return "", err
		}
		sampled++
		for column, cell := range s.reader.parser.cells() {
			if cell = bytes.TrimSpace(cell); len(cell) == 0 || len(cell) > MaxIDBytes || slices.Contains(record.columns[:], column) {
				continue
			}
			t := byName[column]
			if t == nil {
				t = &tally{column: column}
				byName[column], tallies = t, append(tallies, t)
			}
			t.filled++
			// Families that are merely numbered 1, 2, 3 match any column of small numbers.
			if hash := nameHash(cell); hash == s.family(row) {
				t.own++
			} else if (namesDocuments || !isNumber(cell)) && has(families, hash) {
				t.hits = append(t.hits, hash)
			}
		}
	}
	best := &tally{}
	for _, t := range tallies {
		hits := len(t.hits)
		slices.Sort(t.hits)
		if isUnique := len(slices.Compact(t.hits)) == hits; isUnique && t.filled > sampled/2 && (hits+t.own)*int(stride) > len(families)/4 && hits > len(best.hits) {
			best = t
		}
	}
	return best.column, nil
}

func has(sorted []uint64, hash uint64) bool {
	_, found := slices.BinarySearch(sorted, hash)
	return found
}

func isNumber(cell []byte) bool { return len(bytes.Trim(cell, "0123456789.")) == 0 }
