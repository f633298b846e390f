package intake

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"iter"
	"slices"

	"capline/internal/proto/spec"
)

// layout is the division into groups. A row is a document's number in the file.
type layout struct {
	rows []uint32 // every row, group after group
	ends []uint32 // where in rows each group ends
}

// familiesOfOne takes over room for every row.
func familiesOfOne(room []uint32) layout {
	return layout{inOrder(room), inOrder(make([]uint32, len(room)+1))[1:]}
}

func (l *layout) rowsOf(group int) []uint32 {
	if group == 0 {
		return l.rows[:l.ends[0]]
	}
	return l.rows[l.ends[group-1]:l.ends[group]]
}

func (l *layout) add(rows []uint32) {
	if len(rows) > 0 {
		l.rows = append(l.rows, rows...)
		l.ends = append(l.ends, uint32(len(l.rows)))
	}
}

func (l *layout) writeTo(digest hash.Hash) {
	var encoded []byte
	for group := range l.ends {
		rows := l.rowsOf(group)
		encoded = binary.AppendUvarint(encoded[:0], uint64(len(rows)))
		for _, row := range rows {
			encoded = binary.AppendUvarint(encoded, uint64(row))
		}
		digest.Write(encoded)
	}
}

func (s *scanner) id(row uint32) uint64     { return s.names.at(row).id }
func (s *scanner) family(row uint32) uint64 { return s.names.at(row).family }

func (s *scanner) rowsBy(key func(uint32) uint64) []uint32 {
	rows := inOrder(make([]uint32, s.in.Documents))
	sortBy(rows, key)
	return rows
}

func (s *scanner) rowOf(byID []uint32, id uint64) (row uint32, found bool) {
	i, found := slices.BinarySearchFunc(byID, id, func(row uint32, id uint64) int { return cmp.Compare(s.id(row), id) })
	if !found {
		return 0, false
	}
	return byID[i], true
}

// runs yields each stretch of rows with the same key.
func runs(rows []uint32, key func(uint32) uint64) iter.Seq[[]uint32] {
	return func(yield func([]uint32) bool) {
		for start, end := 0, 0; start < len(rows); start = end {
			for first := key(rows[start]); end < len(rows) && key(rows[end]) == first; {
				end++
			}
			if !yield(rows[start:end]) {
				return
			}
		}
	}
}

// findDuplicates takes room for every row, and reports whether any have one nameHash.
func (s *scanner) findDuplicates(room []uint32) (namesRecur bool) {
	for alike := range runs(sortAlike(inOrder(room), s.id), s.id) {
		if len(alike) == 1 {
			continue
		}
		namesRecur = true
		firstAt := map[string]int64{}
		for _, row := range alike {
			if s.full() {
				return true
			}
			offset := s.in.places.at(row).offset
			record, err := s.reader.recordAt(offset)
			if first, seen := firstAt[string(record.id)]; seen {
				err = fmt.Errorf("duplicate ID %q, first used in %s", record.id, s.in.source.locate(first))
			} else {
				firstAt[string(record.id)] = offset
			}
			if err != nil {
				s.complain(offset, err)
			}
		}
	}
	return namesRecur
}

// followParents moves an attachment of an attachment into the family of the
// document at the top.
func (s *scanner) followParents(byID []uint32) {
	if !s.byParent {
		return
	}
	for row := range s.names.length {
		own := s.names.at(row)
		for depth := 0; own.family != own.id; depth++ {
			parent, found := s.rowOf(byID, own.family)
			if !found || s.family(parent) == own.family {
				break
			}
			if depth == spec.MaxGroupDocs {
				s.complain(s.in.places.at(row).offset, errors.New("this document's parents form a loop"))
				return
			}
			own.family = s.family(parent)
		}
	}
}

// gather lists the families in the order of their first documents. A document with none is a family of one.
// It takes over rows, and uses the family hashes as working space.
func (s *scanner) gather(rows []uint32) {
	isPlaced, families := make([]bool, len(rows)), len(rows)
	for family := range runs(sortAlike(inOrder(rows), s.family), s.family) {
		for _, row := range family {
			s.names.at(row).family, isPlaced[row] = uint64(family[0]), true
		}
		families -= len(family) - 1
	}
	for _, row := range inOrder(rows) {
		if !isPlaced[row] {
			s.names.at(row).family = uint64(row)
		}
	}
	sortBy(rows, s.family)
	s.in.families.ends = make([]uint32, 0, families)
	s.in.families.rows = rows
	end := 0
	for family := range runs(rows, s.family) {
		end += len(family)
		s.in.families.ends = append(s.in.families.ends, uint32(end))
		if !s.options.SplitOversized && !s.in.fitsAGroup(family) {
			s.complain(s.in.places.at(family[0]).offset, fmt.Errorf(
				"the family that starts here has %d documents and %d bytes, and a group holds at most %d documents and %d MiB: divide the family, or check that --family-column is right, or pass --no-families",
				len(family), s.in.sizeOf(family), spec.MaxGroupDocs, spec.MaxGroupBytes>>20))
		}
	}
}
