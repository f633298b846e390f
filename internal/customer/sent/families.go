package sent

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"capline/internal/customer/intake"
)

// A list has the names by which a row would join a family that its job kept. Each is keyed for where a row may have it.
const (
	inAnyCell    = 'c'
	inParentCell = 'p'
	// asOwnName is for a family's name that no member has. A row that has a member's is that member, or else of another matter.
	asOwnName = 'o'
	// asHeading is for the column that named the families.
	asHeading = 'h'
)

// KnowsFamilies is false for a list that does not name the families that its job kept.
func (e Entry) KnowsFamilies() bool { return e.Version > casedVersion }

// namesOf returns, in order, those of the families that have some rows.
func (s Source) namesOf(k kind, rows []uint32) (names []uint64, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	read, keyed, isMember, families := s.Kin(), k.keyer(), map[uint64]bool{}, map[uint64]bool{}
	memberIn, headings := byte(inParentCell), map[uint64]bool{}
	for _, row := range slices.Sorted(slices.Values(rows)) {
		kin, err := read(row)
		if err != nil {
			return nil, err
		}
		isMember[kin.Name] = true
		if kin.Family != 0 {
			families[kin.Family], headings[kin.Column] = true, true
		}
		if kin.IsParent {
			memberIn = inAnyCell
		}
	}
	return keyedNames(keyed, isMember, families, headings, memberIn), nil
}

func keyedNames(keyed func(byte, uint64) uint64, isMember, families, headings map[uint64]bool, memberIn byte) (names []uint64) {
	for heading := range headings {
		names = append(names, keyed(asHeading, heading))
	}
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
func (s Source) MembersOf(ctx context.Context, families, isMember map[uint64]bool) (Named, error) {
	return s.rowsNamed(ctx, kind{}, keyedNames(kind{}.keyer(), isMember, families, nil, inParentCell))
}

// Named has the rows that name a family which a job kept.
type Named struct {
	Members []uint32
	// MayBeMembers have such a name in a column that was not read, and that nothing shows to be for families. They go by its heading.
	MayBeMembers map[string][]uint32
}

// rowsNamed returns the rows that have one of some names, which are in order.
func (s Source) rowsNamed(ctx context.Context, k kind, names []uint64) (Named, error) {
	if len(names) == 0 || s.Kin == nil {
		return Named{}, nil
	}
	var mu sync.Mutex
	named := Named{MayBeMembers: map[string][]uint32{}}
	err := s.each(ctx, func() visitor {
		read, n := s.Kin(), nameSearch{names: names, keyed: k.keyer()}
		n.readsSameColumn = slices.ContainsFunc(s.FamilyColumns, func(column string) bool { return n.has(asHeading, intake.HeadingDigest(column)) })
		return func(row uint32, _ func(uint32) (Document, error)) error {
			kin, err := read(row)
			isMember, doubted := n.judge(kin)
			if !isMember && doubted == nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if isMember {
				named.Members = append(named.Members, row)
			} else {
				named.MayBeMembers[doubted.Column] = append(named.MayBeMembers[doubted.Column], row)
			}
			return err
		}
	})
	return named, err
}

// A nameSearch serves one goroutine.
type nameSearch struct {
	names []uint64
	keyed func(byte, uint64) uint64
	// readsSameColumn tells that the input's families come from the column that named the kept ones.
	readsSameColumn bool
}

func (n nameSearch) has(place byte, name uint64) bool {
	_, found := slices.BinarySearch(n.names, n.keyed(place, name))
	return found
}

func (n nameSearch) isInCell(name uint64, isParent bool) bool {
	return n.has(inAnyCell, name) || isParent && n.has(inParentCell, name)
}

// judge reports whether a row is a member, and otherwise any column by which it may be one.
func (n nameSearch) judge(kin intake.Kin) (isMember bool, doubted *intake.Heading) {
	mayHead := (kin.Family == 0 || kin.IsParent) && !kin.IsCounter
	if kin.Family != 0 && n.isInCell(kin.Family, kin.IsParent) || mayHead && n.has(asOwnName, kin.Name) {
		return true, nil
	}
	for _, cell := range kin.Unread {
		switch {
		case n.readsSameColumn && (kin.Family != 0 || !cell.MayTie), !n.isInCell(cell.Name, cell.IsParent):
		case n.has(asHeading, cell.Digest), cell.IsUsual && kin.Family == 0:
			return true, nil
		case cell.MayTie, cell.Name != kin.Name: // A count of pages can have the same bytes, so the customer is asked.
			doubted = cell.Heading
		}
	}
	return false, doubted
}

// asFact keys a digest of Contents.Families.
const asFact = 'f'

func (l List) eachFact(visit func(keyed uint64)) error {
	return l.eachRecord(func(s section, record []byte) {
		if s.part == familiesPart {
			visit(binary.BigEndian.Uint64(record))
		}
	})
}

// FamilyFacts returns a function, for one goroutine, that reports whether a digest was among the job's Contents.Families.
func (l List) FamilyFacts() (had func(digest uint64) bool, _ error) {
	listed, keyed := make([]uint64, 0, l.Families), l.kind().keyer()
	err := l.eachFact(func(fact uint64) { listed = append(listed, fact) })
	slices.Sort(listed)
	return func(digest uint64) bool {
		_, found := slices.BinarySearch(listed, keyed(asFact, digest))
		return found
	}, err
}

// HasFamilies asks that of each digest, without holding the list's.
func (l List) HasFamilies(digests []uint64) ([]bool, error) {
	keyed, wanted := l.kind().keyer(), make([]uint64, len(digests))
	for i, digest := range digests {
		wanted[i] = keyed(asFact, digest)
	}
	slices.Sort(wanted)
	isListed, has := make([]bool, len(digests)), make([]bool, len(digests))
	err := l.eachFact(func(fact uint64) {
		if at, found := slices.BinarySearch(wanted, fact); found {
			isListed[at] = true
		}
	})
	for i, digest := range digests {
		at, _ := slices.BinarySearch(wanted, keyed(asFact, digest))
		has[i] = isListed[at]
	}
	return has, err
}
