package intake

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// If only one of two columns was read as numbers, a parent's ID and its attachments' cells are spelled in different ways.
// Families that are counted apart from documents can be the same bytes, so every such case is asked about.

var (
	withExponent  = regexp.MustCompile(`^\d(\.\d+)?[eE]\+\d+$`)
	mayBeRounded  = regexp.MustCompile(`^\d\.\d{5,}[eE]\+\d+$`)
	withThousands = regexp.MustCompile(`^\d{1,3}(,\d{3})+(\.0+)?$`)
	isGUID        = regexp.MustCompile(`^\{?[[:xdigit:]-]{32,36}\}?$`)
)

// A lettering is what some names have been written with. It spares most inputs a second reading of their families.
type lettering struct {
	hasLower, hasUpper bool
	// hasNumber tells of any number, and hasOddNumber of one that is not just its digits or those and ".0".
	hasNumber, hasOddNumber bool
	// widths has a bit for the length of each number that starts with a zero.
	widths uint64
}

func (l *lettering) add(name []byte) {
	name = bytes.TrimSuffix(name, []byte(".0"))
	isNumeral, isDigits := len(name) > 0 && isDigit(name[0]), true
	for _, b := range name {
		l.hasLower, l.hasUpper = l.hasLower || 'a' <= b && b <= 'z', l.hasUpper || 'A' <= b && b <= 'Z'
		isDigits = isDigits && isDigit(b)
		isNumeral = isNumeral && (isDigit(b) || b == '.' || b == ',' || b == '+' || b|' ' == 'e')
	}
	if !isNumeral {
		return
	}
	isPadded := isDigits && name[0] == '0' && len(name) > 1
	l.hasNumber, l.hasOddNumber = true, l.hasOddNumber || isPadded || !isDigits
	if isPadded {
		l.widths |= 1 << len(name)
	}
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

func (l lettering) mayRespell(ids lettering) bool {
	return l.hasOddNumber || l.hasNumber && ids.widths != 0 || l.hasLower && ids.hasUpper || l.hasUpper && ids.hasLower
}

// checkSpellings asks about a family that names a document which is here under another spelling. unmatched are those that are no ID.
func (s *scanner) checkSpellings(unmatched []uint64, byID []uint32) error {
	if !s.familyLettering.mayRespell(s.idLettering) {
		return nil
	}
	column, namesParents := s.in.Columns.Family[0], s.in.NamesParents()
	seen := make([]bool, len(unmatched))
	for row := range s.names.length {
		i, isUnmatched := slices.BinarySearch(unmatched, s.family(row))
		if !isUnmatched || seen[i] {
			continue
		}
		seen[i] = true
		r, err := s.in.recordOf(s.reader, row)
		if err != nil {
			return err
		} else if mayBeRounded.Match(r.family) {
			s.ask(r.offset, "column %q has %q, a number that may have lost digits, so families would be split or joined: export that column as text, or pass --family-key %q if it is only a name",
				column, r.family, s.in.Columns.ID[0])
			return nil
		}
		for _, name := range spellingsOf(r.family, s.idLettering.widths) {
			parent, found := s.rowOf(byID, nameHash(name))
			if !found || parent == row || s.family(parent) == s.family(row) {
				continue
			}
			finding := fmt.Sprintf("has %q, and the ID %q is spelled another way, so their family would be split: export both columns alike, as text", r.family, name)
			if namesParents || isGUID.Match(name) && !isNumber(name) {
				s.ask(r.offset, "column %q %s, or pass --family-key %q if that is another document", column, finding, s.in.Columns.ID[0])
				return nil
			} else if s.family(parent) == s.id(parent) { // Otherwise its own cell says that it heads no family.
				s.askAboutFamilies(r.offset, column, finding)
				return nil
			}
		}
	}
	return nil
}

// spellingsOf gives a number as its digits, and padded with zeros to each of some widths. It gives any other name in either case.
func spellingsOf(name []byte, widths uint64) (all [][]byte) {
	switch {
	case withThousands.Match(name):
		name = bytes.ReplaceAll(name, []byte(","), nil)
	case bytes.HasSuffix(name, []byte(",0")) && isNumber(name[:len(name)-2]):
		name = name[:len(name)-2]
	case withExponent.Match(name):
		number, _ := strconv.ParseFloat(string(name), 64) // One that is too large is no ID.
		name = strconv.AppendFloat(nil, number, 'f', -1, 64)
	case !isNumber(name):
		return [][]byte{bytes.ToLower(name), bytes.ToUpper(name)}
	}
	if whole, fraction, _ := bytes.Cut(name, []byte(".")); len(bytes.Trim(fraction, "0")) == 0 {
		name = whole
	}
	if name = bytes.TrimLeft(name, "0"); len(name) == 0 {
		name = []byte("0")
	}
	all = append(all, name)
	for width := len(name) + 1; widths>>width != 0; width++ {
		if widths>>width&1 != 0 {
			all = append(all, append(bytes.Repeat([]byte("0"), width-len(name)), name...))
		}
	}
	return all
}
