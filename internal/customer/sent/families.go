package sent

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
)

// A list has the names by which a row would join a family that its job kept. Each is keyed for where a row may have it.
const (
	inAnyCell    = 'c'
	inParentCell = 'p'
	// asOwnName is for a family's name that no member has. A row that has a member's is that member, or else of another matter.
	asOwnName = 'o'
)

// KnowsFamilies is false for a list that does not name the families that its job kept.
func (e Entry) KnowsFamilies() bool { return e.Version > casedVersion }

// namesOf returns, in order, those of the families that have some rows.
func (s Source) namesOf(k kind, rows []uint32) (names []uint64, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	read, keyed, isMember, families := s.Kin(), k.keyer(), map[uint64]bool{}, map[uint64]bool{}
	memberIn := byte(inParentCell)
	for _, row := range slices.Sorted(slices.Values(rows)) {
		kin, err := read(row)
		if err != nil {
			return nil, err
		}
		if isMember[kin.Name] = true; kin.Family != 0 {
			families[kin.Family] = true
		}
		if kin.IsParent {
			memberIn = inAnyCell
		}
	}
	return keyedNames(keyed, isMember, families, memberIn), nil
}

func keyedNames(keyed func(byte, uint64) uint64, isMember, families map[uint64]bool, memberIn byte) (names []uint64) {
	for name := range isMember {
		names = append(names, keyed(memberIn, name))
	}
	for name := range families {
		if names = append(names, keyed(inAnyCell, name)); !isMember[name] {
			names = append(names, keyed(asOwnName, name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// MembersOf is for a list that does not know its families. It takes the hashes of their names, and of their members'.
func (s Source) MembersOf(ctx context.Context, families, isMember map[uint64]bool) ([]uint32, error) {
	return s.rowsNamed(ctx, kind{}, keyedNames(kind{}.keyer(), isMember, families, inParentCell))
}

// rowsNamed returns the rows that have one of some names, which are in order.
func (s Source) rowsNamed(ctx context.Context, k kind, names []uint64) (rows []uint32, _ error) {
	if len(names) == 0 || s.Kin == nil {
		return nil, nil
	}
	var mu sync.Mutex
	err := s.each(ctx, func() visitor {
		read, keyed := s.Kin(), k.keyer()
		has := func(place byte, name uint64) bool {
			_, found := slices.BinarySearch(names, keyed(place, name))
			return found
		}
		return func(row uint32, _ func(uint32) (Document, error)) error {
			kin, err := read(row)
			mayHead := (kin.Family == 0 || kin.IsParent) && !kin.IsCounter
			if kin.Family != 0 && has(inAnyCell, kin.Family) || kin.IsParent && has(inParentCell, kin.Family) || mayHead && has(asOwnName, kin.Name) {
				mu.Lock()
				defer mu.Unlock()
				rows = append(rows, row)
			}
			return err
		}
	})
	return rows, err
}

func (k kind) keyedFamilies(digests []uint64) []uint64 {
	keyed, all := k.keyer(), make([]uint64, len(digests))
	for i, digest := range digests {
		all[i] = keyed('f', digest)
	}
	return all
}

// HasFamilies reports of each digest whether it was among the job's Contents.Families.
func (l List) HasFamilies(digests []uint64) ([]bool, error) {
	var listed []uint64
	err := l.eachRecord(func(s section, record []byte) {
		if s.part == familiesPart {
			listed = append(listed, binary.BigEndian.Uint64(record))
		}
	})
	has := make([]bool, len(digests))
	for i, family := range l.kind().keyedFamilies(digests) {
		_, has[i] = slices.BinarySearch(listed, family)
	}
	return has, err
}
