package sentv5

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"
)

// StampedTexts returns a number for each row, which is the same for the copies that the release put in one group.
func (s Source) StampedTexts(ctx context.Context) ([]uint64, error) {
	texts, bodies := make([]uint64, s.Rows), make([]uint64, s.Rows)
	err := s.Each(ctx, func() Visitor {
		l := letters{isCaseless: true}
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			texts[row] = l.numberOf(doc.Text)
			if body := bodyOf(doc.Text); len(body) != len(doc.Text) {
				bodies[row] = l.numberOf(body)
			}
			return err
		}
	})
	// What passes for a stamp depends on case and white space, which must part no copies.
	rows := make([]uint32, s.Rows)
	for row := range rows {
		rows[row] = uint32(row)
	}
	slices.SortFunc(rows, func(a, b uint32) int {
		if texts[a] != texts[b] {
			return cmp.Compare(texts[a], texts[b])
		}
		return cmp.Compare(bodies[b], bodies[a])
	})
	var text, number uint64
	for _, row := range rows {
		if texts[row] != text {
			text, number = texts[row], cmp.Or(bodies[row], texts[row])
		}
		texts[row] = number
	}
	return texts, err
}

func (l *letters) numberOf(text []byte) uint64 {
	if l.set(text); len(l.text) == 0 {
		return 0
	}
	return xxh3.Hash(l.text)
}
