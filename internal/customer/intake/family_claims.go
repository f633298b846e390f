package intake

import (
	"bytes"
	"regexp"
	"slices"
)

// A family column is read in one way: rows with the same value belong together. Its cells may say more than that, as a list
// or a range on just some of a family's rows does, or a second such column. Whatever they say must come out true.

// A claim is a row's word that the document with some ID, if there is one, is of its family.
type claim struct {
	id  uint64
	row uint32
}

// namesDocuments matches the plain headings under which a bare number is a document's, and no part of a name such as FAM-3.
var namesDocuments = regexp.MustCompile(`att|range|child|parent`)

// noteClaims takes each row in turn, once it has its names.
func (s *scanner) noteClaims(row uint32, r *record) {
	s.noteRange(row, r)
	if !r.hasFamilyColumn {
		return
	}
	key := r.name()
	note := func(id []byte) {
		if hash := nameHash(id); hash != s.family(row) && !bytes.Equal(id, key) {
			s.claims.add(claim{hash, row})
		}
	}
	if len(r.secondFamily) > 0 {
		note(r.secondFamily)
	}
	if !isNumber(key) || r.familyNamesDocuments || bytes.ContainsAny(r.family, ",;|") {
		eachIDLike(key, bytes.TrimSuffix(r.family, []byte(".0")), note)
	}
}

func isInWord(b byte) bool { return '0' <= b && b <= '9' || 'a' <= b|' ' && b|' ' <= 'z' }

// eachIDLike shows each run of whole words in a cell that could be of one numbering with an ID, in that ID's case.
func eachIDLike(id, cell []byte, show func([]byte)) {
	const suffixBytes = 8 // as in ABC001_0002, an attachment of ABC001
	if len(cell) == 0 {
		return
	}
	stem, slack := stemOf(id), suffixBytes
	if isNumber(id) {
		slack = 1
	}
	for start := 0; start+len(stem) <= len(cell); start++ {
		if start > 0 && isInWord(cell[start-1]) || !bytes.EqualFold(cell[start:start+len(stem)], stem) {
			continue
		}
		for end := start + max(1, len(stem), len(id)-slack); end <= min(len(cell), start+len(id)+slack); end++ {
			switch found := cell[start:end]; {
			case end < len(cell) && isInWord(cell[end]), slack == 1 && !isNumber(found):
			case bytes.HasPrefix(found, stem):
				show(found)
			default:
				show(slices.Concat(stem, found[len(stem):]))
			}
		}
	}
}

// cellsAreOnlyNames is what the customer says by naming the ID as the family key.
func (s *scanner) cellsAreOnlyNames() bool { return s.options.FamilyKey != "" && !s.in.NamesByKey() }

// checkClaims comes once every row has its family.
func (s *scanner) checkClaims(byID []uint32) error {
	if s.cellsAreOnlyNames() {
		return nil
	}
	for i := range s.claims.length {
		c := s.claims.at(i)
		other, found := s.rowOf(byID, c.id)
		if !found || s.family(other) == s.family(c.row) {
			continue
		}
		r, err := s.in.recordOf(s.reader, c.row)
		_, isOneID := s.rowOf(byID, nameHash(r.family))
		switch {
		case err != nil:
			return err
		case nameHash(r.secondFamily) == c.id:
			s.ask(r.offset, "the families could be those of column %q or of column %q, and they differ: pass --family-column %[1]q, or --family-column %[2]q", r.columns[familyRole], r.secondFamilyColumn)
		case isOneID: // One ID may be a part of another.
			continue
		default:
			s.askAboutParted(c.row, other)
		}
		break
	}
	if err := s.checkRanges(); err != nil {
		return err
	}
	return s.checkOthers(byID)
}

func (s *scanner) askAboutParted(row, other uint32) {
	s.ask(s.in.places.at(row).offset, "this row's list or range takes in the document at %s, which would be parted from it: export a column that has the family on every row, "+
		"pass --no-families, or pass --family-key %q if such cells are only names", s.in.source.locate(s.in.places.at(other).offset), s.in.Columns.ID[0])
}
