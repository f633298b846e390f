package intake

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// If only one of two columns was read as numbers, a parent's ID and its attachments' cells are spelled in different ways.

var (
	withExponent  = regexp.MustCompile(`^\d(\.\d+)?[eE]\+\d+$`)
	mayBeRounded  = regexp.MustCompile(`^\d\.\d{5,}[eE]\+\d+$`)
	withThousands = regexp.MustCompile(`^\d{1,3}(,\d{3})+$`)
	isGUID        = regexp.MustCompile(`^\{?[[:xdigit:]-]{32,36}\}?$`)
)

// checkSpellings refuses families that name a document which is here under another spelling. unmatched are those that are no ID.
func (s *scanner) checkSpellings(unmatched []uint64, byID []uint32) error {
	const advice = "export both columns alike, as text, or pass --family-key %q if that is another document"
	column, idColumn, namesParents := s.in.Columns.Family[0], s.in.Columns.ID[0], s.in.NamesParents()
	var heads []uint32
	var firstDoubt func()
	lowest, idsAreNumbers := uint64(math.MaxUint64), true
	seen, most := map[uint64]bool{}, sampledParents
	if !namesParents { // Most such inputs have no family that is an ID, and each one asked costs a read.
		most /= 20
	}
	for row := uint32(0); row < s.names.length && len(seen) < most; row++ {
		if seen[s.family(row)] || !has(unmatched, s.family(row)) {
			continue
		}
		seen[s.family(row)] = true
		r, err := s.in.recordOf(s.reader, row)
		if err != nil {
			return err
		} else if mayBeRounded.Match(r.family) {
			s.complain(r.offset, fmt.Errorf("column %q has %q, a number that may have lost digits, so families would be split or joined: export that column as text, or pass --family-key %q if it is only a name", column, r.family, idColumn))
			return nil
		}
		for _, name := range spellingsOf(r.family, s.byParent) {
			parent, found := s.rowOf(byID, nameHash(name))
			if !found || parent == row || s.family(parent) == s.family(row) {
				continue
			}
			at, doubt := r.offset, fmt.Errorf("column %q has %q, and the ID %q is spelled another way, so their family would be split: "+advice, column, r.family, name, idColumn)
			if namesParents || isGUID.Match(name) && !isNumber(name) {
				s.complain(at, doubt)
				return nil
			} else if s.family(parent) == s.id(parent) {
				number, err := strconv.ParseUint(string(name), 10, 64)
				lowest, idsAreNumbers = min(lowest, number), idsAreNumbers && err == nil && len(bytes.Trim(r.id, "0123456789")) == 0
				if heads = append(heads, parent); firstDoubt == nil {
					firstDoubt = func() { s.complain(at, doubt) }
				}
			}
			break
		}
	}
	// Families that are merely counted have the numbers of some documents too. But those stand together, with no attachments between them.
	if len(heads) > 1 && 10*len(heads) > 9*len(seen) && int(slices.Max(heads)-slices.Min(heads)) >= 2*(len(heads)-1) {
		// In an export that is not sorted by ID, only their numbers show that. Parents of 17.1 and 18.1 have such numbers too.
		if !idsAreNumbers || !countFrom(lowest, unmatched) {
			firstDoubt()
		}
	}
	return nil
}

// countFrom reports whether nine in ten families have the numbers from first on, which leaves none for attachments between them.
func countFrom(first uint64, families []uint64) bool {
	counted := 0
	for n := range uint64(len(families)) {
		if slices.ContainsFunc(spellingsOf(strconv.AppendUint(nil, first+n, 10), false), func(name []byte) bool { return has(families, nameHash(name)) }) {
			counted++
		}
	}
	return 10*counted > 9*len(families)
}

// spellingsOf gives a number each count of leading zeros, and a parent or a GUID either letter case.
func spellingsOf(name []byte, isParent bool) (all [][]byte) {
	const widest = 20
	switch {
	case withThousands.Match(name):
		name = bytes.ReplaceAll(name, []byte(","), nil)
	case withExponent.Match(name):
		number, _ := strconv.ParseFloat(string(name), 64) // One that is too large is no ID.
		name = strconv.AppendFloat(nil, number, 'f', -1, 64)
	case isNumber(name):
	case isParent || isGUID.Match(name):
		return [][]byte{bytes.ToLower(name), bytes.ToUpper(name)}
	default:
		return nil
	}
	for name = bytes.TrimLeft(bytes.TrimSuffix(name, []byte(".0")), "0"); len(name) > 0 && len(name) <= widest; name = append([]byte{'0'}, name...) {
		all = append(all, name)
	}
	return all
}
