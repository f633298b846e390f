package intake

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
)

// NamedFamilies shows each family that the input names, with the first name that its rows give it. For attachments that
// follow their parent, that is the parent. Neither lasts beyond its turn. The names are read again, since they are too many to keep.
func (in *Input) NamedFamilies(each func(name []byte, rows []uint32) error) error {
	reader := in.source.newReader()
	for family := range in.families.ends {
		rows := in.families.rowsOf(family)
		i := slices.IndexFunc(rows, func(row uint32) bool { return *in.namesFamily.at(row) })
		if i < 0 {
			continue
		}
		record, err := in.recordOf(reader, rows[i])
		if err == nil {
			record, err = in.topmost(reader, rows, i, record)
		}
		if err != nil {
			return err
		}
		if err := each(record.family[:min(len(record.family), MaxIDBytes)], rows); err != nil {
			return err
		}
	}
	return nil
}

// topmost goes from the record of rows[i] up to the last one that names another, since an attachment's attachment names no more than its own parent.
func (in *Input) topmost(reader *reader, rows []uint32, i int, r record) (_ record, err error) {
	named := DigestOfID(r.family)
	find := func() int { return slices.IndexFunc(rows, func(row uint32) bool { return in.Digest(row).ID == named }) }
	if in.NamesByKey() { // Only the IDs' digests are kept.
		keys := make([]uint64, len(rows))
		for n, row := range rows {
			if r, err = in.recordOf(reader, row); err != nil {
				return r, err
			}
			keys[n] = DigestOfID(r.name())
		}
		find = func() int { return slices.Index(keys, named) }
		r, err = in.recordOf(reader, rows[i])
	}
	for steps := 0; err == nil && steps < len(rows); steps++ {
		parent := find()
		if parent < 0 || parent == i || !*in.namesFamily.at(rows[parent]) {
			break
		}
		i = parent
		r, err = in.recordOf(reader, rows[i])
		named = DigestOfID(r.family)
	}
	return r, err
}

// kindOfMember matches the cells that say what a document is in its family, and not which family that is.
var kindOfMember = regexp.MustCompile(`(?i)^(parent|attachment|child|stand-?alone|loose|yes|no|true|false)$`)

const namesNoFamily = "which does not say of which family: name the column that does with --family-column, or pass --no-families"

func checkFamilyCell(r *record) error {
	if len(r.family) > len("stand-alone") || bytes.ContainsAny(r.family, "0123456789") || !kindOfMember.Match(r.family) {
		return nil
	}
	return fmt.Errorf("column %q has %q, %s", r.columns[familyRole], r.family, namesNoFamily)
}

// checkFlags refuses families that are only Y and N, or for parents any few letters. One of them alone may be a name.
func (s *scanner) checkFlags(families []uint64, byID []uint32) (areFlags bool) {
	const most = 3
	if len(families) < 2 || len(families) > most || s.options.FamilyColumn != "" {
		return false
	}
	var found []byte
	for _, letter := range []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz") {
		if _, isID := s.rowOf(byID, nameHash([]byte{letter})); !isID && has(families, nameHash([]byte{letter})) {
			found = append(found, letter)
		}
	}
	areFlags = len(found) == len(families) && (s.byParent || bytes.EqualFold(found, []byte("NY")) || bytes.EqualFold(found, []byte("FT")))
	if areFlags {
		s.complain(s.in.places.at(uint32(s.in.Files)).offset, fmt.Errorf("column %q has only %c, %s", s.in.Columns.Family[0], found, namesNoFamily))
	}
	return areFlags
}

// nones are how a database that has no empty cells spells "no family".
var nones = []string{"0", "-1", "00000000-0000-0000-0000-000000000000"}

// likeNone matches other spellings, which may also be names.
var likeNone = regexp.MustCompile(`(?i)^\W*([0-]+|none|blank|empty|nil|null|undefined|unknown)\W*$`)

// noteDoubtful keeps the first few names that may mean none. For a parent that is any name without a number.
func (s *scanner) noteDoubtful(r *record) {
	const most, longest = 16, 40
	if len(s.doubtful) < most && len(r.family) > 0 && len(r.family) <= longest && !bytes.ContainsAny(r.family, "123456789") && (r.familyIsParent || likeNone.Match(r.family)) {
		if name := string(r.family); !slices.Contains(s.doubtful, name) && !slices.Contains(nones, name) {
			s.doubtful = append(s.doubtful, name)
		}
	}
}

// dropNones takes a parent of 0 for none, unless a document has that ID. Where a spelling may be a name, it refuses
// one that has far more documents than any other.
func (s *scanner) dropNones(byID []uint32) {
	for i, none := range slices.Concat(nones, s.doubtful) {
		hash := nameHash([]byte(none))
		_, isID := s.rowOf(byID, hash)
		isSure := i < len(nones)
		if isID && !isSure {
			continue
		}
		var holders []uint32
		for row := range s.names.length {
			if s.family(row) == hash && *s.in.namesFamily.at(row) {
				holders = append(holders, row)
			}
		}
		if isSure && !isID && (s.byParent || none != "0") {
			for _, row := range holders {
				s.names.at(row).family, *s.in.namesFamily.at(row) = s.id(row), false
			}
		} else if s.options.FamilyColumn == "" && s.isOutsized(hash, len(holders)) {
			s.ask(s.in.places.at(holders[0]).offset, "%d documents have %s for their family, which may mean none: empty those cells, or pass --family-column %q if they are one family",
				len(holders), none, s.in.Columns.Family[0])
		}
	}
}

// isOutsized reports whether a family has several times the documents of the largest other.
func (s *scanner) isOutsized(family uint64, size int) bool {
	const times, fewest = 3, 10
	if size < fewest {
		return false
	}
	rows := s.rowsBy(s.family)
	for other := range runs(rows, s.family) {
		if s.family(other[0]) != family && times*len(other) > size {
			return false
		}
	}
	return size < len(rows)
}
