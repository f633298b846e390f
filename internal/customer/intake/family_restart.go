package intake

import (
	"fmt"
	"slices"
)

// Exports that each number their families afresh would have them merged once they are joined. Volumes of one export may
// share a family too, but that is one's last and the next one's first.

// restarts has the family that each of the joined exports began with.
type restarts struct {
	// first is the current export's, if hasFirst is set.
	first    uint64
	hasFirst bool
	// ended has those after which their export went on to another.
	ended map[uint64]bool
	// again are the rows that begin a later export with one of those.
	again []uint32
}

func (e *restarts) add(row uint32, r record, followsHeader bool) {
	e.hasFirst = e.hasFirst && !followsHeader
	if len(r.family) == 0 || r.familyIsParent {
		return
	}
	switch family := nameHash(r.family); {
	case !e.hasFirst && (slices.Contains(nones, string(r.family)) || likeNone.Match(r.family)):
	case !e.hasFirst:
		if e.first, e.hasFirst = family, true; e.ended[family] {
			e.again = append(e.again, row)
		}
	case family != e.first:
		e.ended[e.first] = true
	}
}

func (s *scanner) checkRestarts(byID []uint32) error {
	if s.options.FamilyColumn != "" {
		return nil
	}
	for _, row := range s.restarts.again {
		record, err := s.reader.recordAt(s.in.places.at(row).offset)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrChanged, err)
		}
		// A document's ID means the same in every export, but any small number is some document's.
		if _, isID := s.rowOf(byID, nameHash(record.family)); !isID || isNumber(record.family) {
			s.complain(record.offset, fmt.Errorf("this export starts with family %.40q, as an earlier one does, so their families would be merged: "+
				"pass each export by itself, or --family-column %q if a name means the same family in both", record.family, record.columns[familyRole]))
			break
		}
	}
	return nil
}
