package matter

import "slices"

// An Input is the documents that are about to be submitted. Its rows count from 0.
type Input interface {
	// Digests returns a Row's ID and Text.
	Digests(row uint32) (id, text uint64)
	Within(row uint32) uint64
	IsUnreadable(row uint32) bool
	// CountFamilies takes a document that is in none for a family of one.
	CountFamilies() int
	Members(family int) []uint32
}

// A Batch is an input, ready to be compared with records. It takes about 50 bytes a row.
type Batch struct {
	Header
	in Input
	kinIndex
	familyOf []uint32
	versions []version
	byID     table
}

// NewBatch takes over the Kin of the input's rows.
func NewBatch(in Input, kin Kin, header Header) *Batch {
	b := &Batch{Header: header, in: in, familyOf: make([]uint32, len(kin.Names))}
	for family := range in.CountFamilies() {
		kin.tieTogether(in.Members(family))
	}
	b.kinIndex = kin.emptyIndex()
	for family := range in.CountFamilies() {
		rows := in.Members(family)
		b.keepApart(rows)
		for _, row := range rows {
			b.familyOf[row] = uint32(family)
			b.add(row)
		}
	}
	return b
}

// tieTogether is for a family in which several members name nobody, and which something other than a column has made.
func (k Kin) tieTogether(family []uint32) {
	first := slices.IndexFunc(family, func(row uint32) bool { return k.Ties[row] == 0 })
	for _, row := range family[first+1:] {
		if k.Ties[row] == 0 {
			k.Ties[row] = k.Names[family[first]]
		}
	}
}

// keepApart gives a family other names where it would meet an earlier one of the input, as in exports that each count from 1.
func (b *Batch) keepApart(family []uint32) {
	free := func(name uint64) uint64 {
		for isTaken := true; isTaken; {
			isTaken = false
			b.meet(Row{Tie: name}, func(uint32) { isTaken = true })
			if isTaken {
				name = uint64(versionOfOne(name, 0))
			}
		}
		return name
	}
	for _, row := range family {
		if b.Heads[row] {
			b.Names[row] = free(b.Names[row])
		}
		if b.Ties[row] != 0 {
			b.Ties[row] = free(b.Ties[row])
		}
	}
}

// prepare adds what only a comparison needs.
func (b *Batch) prepare() {
	if b.versions != nil {
		return
	}
	b.versions = make([]version, b.in.CountFamilies())
	b.byID = newTable(len(b.Names), func(row uint32) uint64 {
		id, _ := b.in.Digests(row)
		return id
	})
	for row, family := range b.familyOf {
		b.byID.add(uint32(row))
		id, _ := b.in.Digests(uint32(row))
		b.versions[family] += versionOfOne(id, b.contentOf(uint32(row)))
	}
}

func (b *Batch) textOf(row uint32) uint64 {
	_, text := b.in.Digests(row)
	return text
}

func (b *Batch) contentOf(row uint32) uint64 {
	return Row{Text: b.textOf(row), Unreadable: b.in.IsUnreadable(row)}.content()
}

func (b *Batch) membersWith(row uint32) []uint32 { return b.in.Members(int(b.familyOf[row])) }

// Record has all of the batch's families, in the input's order and with no roles.
func (b *Batch) Record() Record {
	return Record{Header: b.Header, Families: func(visit func([]Row)) error {
		var rows []Row
		for family := range b.in.CountFamilies() {
			rows = rows[:0]
			for _, row := range b.in.Members(family) {
				id, text := b.in.Digests(row)
				rows = append(rows, Row{ID: id, Text: text, Name: b.Names[row], Tie: b.Ties[row], Within: b.in.Within(row), Heads: b.Heads[row], Unreadable: b.in.IsUnreadable(row)})
			}
			visit(rows)
		}
		return nil
	}}
}
