package sent

import (
	"context"
	"slices"

	"capline/internal/migrate/sentv5"
)

// Lists of earlier releases are matched by the frozen code of the last that wrote them.

func (l List) frozen() sentv5.List {
	return sentv5.List{
		Version: l.Version, Job: l.Job, Documents: l.Documents, Kept: l.Kept, Sketches: l.Sketches, KeptOnlyKnown: l.KeptOnlyKnown,
		ByID: l.ByID, Key: l.Key, Set: l.Set, Request: l.Request, Encoding: l.Encoding,
		Records: func(visit func(sentv5.Section, []byte)) error {
			return l.eachRecord(func(s section, record []byte) { visit(sentv5.Section{Part: s.part, Fate: sentv5.Fate(s.fate)}, record) })
		},
	}
}

func (s Source) frozen() sentv5.Source {
	convert := func(read func(uint32) (Document, error)) func(uint32) (sentv5.Document, error) {
		return func(row uint32) (sentv5.Document, error) {
			doc, err := read(row)
			return sentv5.Document{ID: doc.ID, Text: doc.Text, Saved: doc.Saved}, err
		}
	}
	return sentv5.Source{
		Rows:   s.Rows,
		Reader: func(ctx context.Context) func(uint32) (sentv5.Document, error) { return convert(s.Reader(ctx)) },
		Each: func(ctx context.Context, newVisitor func() sentv5.Visitor) error {
			return s.each(ctx, func() visitor {
				visit := newVisitor()
				return func(row uint32, read func(uint32) (Document, error)) error { return visit(row, convert(read)) }
			})
		},
	}
}

// EarlierEndorsedTexts is EndorsedTexts as release 525c1981 had it, which gives the groups of an upload that it began.
func (s Source) EarlierEndorsedTexts(ctx context.Context) ([]uint64, error) {
	return s.frozen().StampedTexts(ctx)
}

// earlier is an input, ready for comparing with those lists. They have one form of a document, so others has each further one as a row.
type earlier struct {
	texts, others *sentv5.Index
	rowOfOther    []uint32
}

func (x *Index) forEarlier(ctx context.Context) (*earlier, error) {
	if err := x.setFootersAside(ctx); err != nil {
		return nil, err
	}
	if x.earlier == nil {
		e := &earlier{texts: sentv5.NewIndex(x.source.frozen())}
		if x.source.HasOthers {
			others, rowOf, err := x.source.others(ctx)
			if err != nil {
				return nil, err
			}
			e.others, e.rowOfOther = sentv5.NewIndex(others.frozen()), rowOf
		}
		x.earlier, x.table = e, nil
	}
	return x.earlier, nil
}

func (x *Index) seekEarlier(ctx context.Context, lists []List) error {
	e, err := x.forEarlier(ctx)
	frozen := make([]sentv5.List, len(lists))
	for i, l := range lists {
		frozen[i] = l.frozen()
	}
	if err == nil {
		err = e.texts.Seek(ctx, frozen)
	}
	if err == nil && e.others != nil {
		err = e.others.Seek(ctx, frozen)
	}
	return err
}

func (x *Index) compareEarlier(ctx context.Context, m *Match) error {
	e, err := x.forEarlier(ctx)
	if err != nil {
		return err
	}
	found, err := e.texts.Compare(ctx, m.frozen())
	m.Withheld, m.SameSet = found.Withheld, found.SameSet
	for row, like := range found.Likeness {
		m.Likeness[row] = Likeness(like)
	}
	if err != nil || e.others == nil {
		return err
	}
	found, err = e.others.Compare(ctx, m.frozen())
	for other, like := range found.Likeness { // None is more than a Copy, since the job's function saw other bytes.
		row := e.rowOfOther[other]
		m.Likeness[row] = max(m.Likeness[row], min(Likeness(like), Copy))
	}
	for _, other := range found.Withheld {
		m.Withheld = append(m.Withheld, e.rowOfOther[other])
	}
	return err
}

// others has each of the documents' Others, and any Source, as a row of its own, and tells which row each belongs to.
func (s Source) others(ctx context.Context) (_ Source, rowOf []uint32, _ error) {
	counts := make([]int32, s.Rows)
	err := s.each(ctx, func() visitor {
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			counts[row] = int32(len(doc.Others) + oneIf(doc.Source != nil))
			return err
		}
	})
	for row, count := range counts {
		for range count {
			rowOf = append(rowOf, uint32(row))
		}
	}
	return Source{Rows: len(rowOf), Largest: s.Largest, Reader: func(ctx context.Context) func(uint32) (Document, error) {
		read := s.Reader(ctx)
		return func(other uint32) (Document, error) {
			first, _ := slices.BinarySearch(rowOf, rowOf[other])
			doc, err := read(rowOf[other])
			if err != nil {
				return doc, err
			} else if int(other)-first == len(doc.Others) {
				source, err := doc.Source()
				return Document{ID: doc.ID, Text: source}, err
			}
			return Document{ID: doc.ID, Text: doc.Others[int(other)-first]}, nil
		}
	}}, rowOf, err
}
