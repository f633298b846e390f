package intake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"slices"

	"capline/internal/proto/spec"
)

// A Grouping says how to divide an input's documents. A row is a document's number in the input, from 0.
type Grouping struct {
	// DocsPerGroup is the most documents without a family that share a group.
	DocsPerGroup int
	// SplitOver, if set, takes a family with more documents than this as so many documents without one.
	SplitOver int
	// Copies, if set, keeps up to so many copies of a text that are in no family in one group, so that they have the same readers.
	Copies int
	// Texts, if set, says which documents are copies. Otherwise those are that have one Digest.Text.
	Texts *Texts
	// Only, if set, tells which documents to take.
	Only func(row uint32) bool
}

// heaviestGroup bounds a group of documents without a family, in means of such a group's bytes.
// The cap counts groups, so one that is much heavier than the rest exposes more than its share.
// See journal/exposure-in-documents.md.
const heaviestGroup = 1.5

// Regroup returns the same input in other groups. It reads nothing, and shares its files with in: close only one.
// A family that no group can hold is split.
func (in *Input) Regroup(g Grouping) *Input {
	out := *in
	out.Documents, out.Families, out.Bytes, out.layout = 0, 0, 0, layout{}
	var looseDocs, looseBytes int64
	for rows, isFamily := range in.units(g) {
		size := in.sizeOf(rows)
		out.Documents, out.Bytes = out.Documents+len(rows), out.Bytes+size
		if !isFamily {
			looseDocs, looseBytes = looseDocs+1, looseBytes+size
		}
	}
	most := g.DocsPerGroup
	room := min(int64(heaviestGroup*float64(most)*float64(looseBytes)/float64(max(1, looseDocs))), spec.MaxGroupBytes)

	out.layout.rows = make([]uint32, 0, out.Documents)
	var loose []uint32
	var held int64
	for rows, isFamily := range in.withCopies(g) {
		if isFamily {
			out.Families++
		}
		if isFamily || len(rows) > most {
			out.layout.add(rows)
			continue
		}
		size := in.sizeOf(rows)
		if len(loose)+len(rows) > most || held+size > room {
			out.layout.add(loose)
			loose, held = loose[:0], 0
		}
		loose, held = append(loose, rows...), held+size
	}
	out.layout.add(loose)

	out.Groups = len(out.layout.ends)
	digest := sha256.New()
	digest.Write(in.contents[:])
	out.layout.writeTo(digest)
	digest.Sum(out.Fingerprint[:0])
	return &out
}

// units yields each family that stays whole, and each other document alone. It reuses the slice.
func (in *Input) units(g Grouping) iter.Seq2[[]uint32, bool] {
	return func(yield func([]uint32, bool) bool) {
		var taken []uint32
		for family := range in.families.ends {
			rows := in.families.rowsOf(family)
			if g.Only != nil {
				taken = slices.DeleteFunc(append(taken[:0], rows...), func(row uint32) bool { return !g.Only(row) })
				rows = taken
			}
			if len(rows) > 1 && in.fitsAGroup(rows) && (g.SplitOver == 0 || len(rows) <= g.SplitOver) {
				if !yield(rows, true) {
					return
				}
				continue
			}
			for i := range rows {
				if !yield(rows[i:i+1], false) {
					return
				}
			}
		}
	}
}

func (in *Input) fitsAGroup(rows []uint32) bool {
	return len(rows) <= spec.MaxGroupDocs && in.sizeOf(rows) <= spec.MaxGroupBytes
}

func (in *Input) sizeOf(rows []uint32) (size int64) {
	for _, row := range rows {
		size += int64(in.places.at(row).size)
	}
	return size
}

// A Family is some documents that belong together.
type Family struct {
	Rows  []uint32
	Bytes int64
	// FitsAGroup is false if the family has too many documents or bytes to be sent whole.
	FitsAGroup bool
}

// LargeFamilies returns the families that have more than over of the documents that only takes, or that no group
// can hold, the largest first. only may be nil.
func (in *Input) LargeFamilies(over int, only func(row uint32) bool) (large []Family) {
	for family := range in.families.ends {
		rows := in.families.rowsOf(family)
		if len(rows) > 1 && only != nil {
			rows = slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return !only(row) })
		}
		if len(rows) > 1 && (len(rows) > over || !in.fitsAGroup(rows)) {
			large = append(large, Family{rows, in.sizeOf(rows), in.fitsAGroup(rows)})
		}
	}
	slices.SortStableFunc(large, func(a, b Family) int { return cmp.Compare(len(b.Rows), len(a.Rows)) })
	return large
}

// Names returns a document's ID, and its family's name as its row gives it.
func (in *Input) Names(row uint32) (id, family string, err error) {
	record, err := in.recordOf(in.source.newReader(), row)
	if err != nil {
		return "", "", err
	}
	return string(record.id), string(record.familyName()), nil
}

// Measure returns a group's count of documents and their size, without reading them.
func (in *Input) Measure(group int) (documents int, bytes int64) {
	rows := in.layout.rowsOf(group)
	return len(rows), in.sizeOf(rows)
}

// Reader returns a function with which one goroutine reads groups in any order. Like All, it never gives one that has changed.
func (in *Input) Reader(ctx context.Context) func(group int) ([]Document, error) {
	reader := in.source.newReader()
	return func(group int) ([]Document, error) { return in.fetch(ctx, reader, in.layout.rowsOf(group)) }
}
