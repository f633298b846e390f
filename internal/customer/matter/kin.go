package matter

import "math/bits"

// A table finds rows by a digest of theirs, in 6 bytes a row. Of rows with one digest it has the first.
type table struct {
	// slots have a row plus one, or zero.
	slots    []uint32
	digestOf func(row uint32) uint64
}

func newTable(rows int, digestOf func(row uint32) uint64) table {
	return table{make([]uint32, rows+rows/2+1), digestOf}
}

func (t table) slotOf(digest uint64) *uint32 {
	at, _ := bits.Mul64(digest, uint64(len(t.slots)))
	for t.slots[at] != 0 && t.digestOf(t.slots[at]-1) != digest {
		at++
		if at == uint64(len(t.slots)) {
			at = 0
		}
	}
	return &t.slots[at]
}

func (t table) find(digest uint64) (row uint32, found bool) {
	slot := *t.slotOf(digest)
	return slot - 1, slot != 0
}

// add returns the first row that has the same digest.
func (t table) add(row uint32) uint32 {
	slot := t.slotOf(t.digestOf(row))
	if *slot == 0 {
		*slot = row + 1
	}
	return *slot - 1
}

// Kin has the Name, Tie and Heads of each of some rows. Two rows are of one family if they have one tie, or if one names the other and that heads.
type Kin struct {
	Names, Ties []uint64
	Heads       []bool
}

// hasEnds reports whether a row would meet the same others with this tie and heading.
func (k Kin) hasEnds(row uint32, tie uint64, heads bool) bool {
	ends := func(tie uint64, heads bool) [2]uint64 {
		name := k.Names[row]
		switch {
		case tie == 0 && heads, tie == name:
			return [2]uint64{name}
		case heads:
			return [2]uint64{name, tie}
		}
		return [2]uint64{0, tie}
	}
	return ends(k.Ties[row], k.Heads[row]) == ends(tie, heads)
}

// A kinIndex finds the rows that another meets.
type kinIndex struct {
	Kin
	byName, byTie table
}

func (k Kin) emptyIndex() kinIndex {
	heads, tied := 0, 0
	for row, tie := range k.Ties {
		if k.Heads[row] {
			heads++
		}
		if tie != 0 {
			tied++
		}
	}
	return kinIndex{k, newTable(heads, func(row uint32) uint64 { return k.Names[row] }), newTable(tied, func(row uint32) uint64 { return k.Ties[row] })}
}

func (x kinIndex) add(row uint32) {
	if x.Heads[row] {
		x.byName.add(row)
	}
	if x.Ties[row] != 0 {
		x.byTie.add(row)
	}
}

func (k Kin) index() kinIndex {
	x := k.emptyIndex()
	for row := range uint32(len(k.Names)) {
		x.add(row)
	}
	return x
}

// meet visits a row of each family that r would join.
func (x kinIndex) meet(r Row, visit func(row uint32)) {
	seek := func(t table, digest uint64) {
		if row, found := t.find(digest); found {
			visit(row)
		}
	}
	if r.Tie != 0 {
		seek(x.byTie, r.Tie)
		seek(x.byName, r.Tie)
	}
	if r.Heads {
		seek(x.byTie, r.Name)
	}
}

// tops returns for each row the first of its family.
func (x kinIndex) tops() []uint32 {
	sets := newSets(len(x.Names))
	for row := range uint32(len(sets)) {
		x.meet(Row{Name: x.Names[row], Tie: x.Ties[row], Heads: x.Heads[row]}, func(other uint32) { sets.join(row, other) })
	}
	for row := range sets {
		sets[row] = sets[sets[row]] // A parent comes before its children, so it has its top already.
	}
	return sets
}

// sets is a union-find forest, in which each element has its parent.
type sets []uint32

func newSets(size int) sets {
	s := make(sets, size)
	for i := range s {
		s[i] = uint32(i)
	}
	return s
}

func (s sets) top(i uint32) uint32 {
	for s[i] != i {
		s[i] = s[s[i]]
		i = s[i]
	}
	return i
}

func (s sets) join(a, b uint32) {
	a, b = s.top(a), s.top(b)
	s[max(a, b)] = min(a, b)
}
