package sent

import (
	"cmp"
	"context"
	"slices"
)

// Holders returns the rows that have the text of one of some others, with that other. It goes by the rule that a later batch is held to,
// both with and without Bates numbers. It also takes the replies that quote how one opens.
func (s Source) Holders(ctx context.Context, originals []uint32) (map[uint32]uint32, error) {
	holders := map[uint32]uint32{}
	for _, way := range []ownSearch{{}, {dropsStamps: true}, {isApart: true}} {
		found, rowOf, err := s.seekOwn(ctx, originals, way)
		if err != nil {
			return nil, err
		}
		finds := found.weigh(len(originals), s.Rows, func(uint32) bool { return true })
		if way.isApart {
			if finds, err = s.withoutBoilerplate(ctx, finds, rowOf); err != nil {
				return nil, err
			}
		}
		for _, f := range finds {
			holders[f.row] = rowOf[f.text]
		}
	}
	return holders, s.addReplies(ctx, originals, holders)
}

// withoutBoilerplate is for texts that were sketched apart, whose runs may lie in a disclaimer. If several rows have those, each must have nearly all of the text.
func (s Source) withoutBoilerplate(ctx context.Context, finds []find, rowOf map[piece]uint32) (kept []find, _ error) {
	k, read, rows := kind{version: version}, s.Reader(ctx), map[piece][]uint32{}
	for _, f := range finds {
		if all := rows[f.text]; len(all) <= mostSharers && !slices.Contains(all, f.row) {
			rows[f.text] = append(all, f.row)
		}
	}
	base, l := k.roller(), k.letters()
	lettersOf := func(row uint32) ([]byte, error) {
		doc, err := read(row)
		l.setBare(doc.Text)
		return zeroDigits(l.text), err
	}
	for _, f := range finds {
		if len(rows[f.text]) <= mostSharers {
			kept = append(kept, f)
			continue
		}
		text, err := lettersOf(rowOf[f.text])
		if err != nil {
			return nil, err
		}
		lacking := map[piece]bool{}
		for phrase := range slices.Chunk(text[:len(text)-len(text)%phraseBytes], phraseBytes) {
			lacking[base.pieceOf(phrase)] = true
		}
		all := len(lacking)
		if text, err = lettersOf(f.row); err != nil {
			return nil, err
		}
		for _, phrase := range base.windows(text, phraseBytes) {
			delete(lacking, phrase)
		}
		if 8*len(lacking) <= all {
			kept = append(kept, f)
		}
	}
	return kept, nil
}

// Restamped returns the rows that are one of some others, but for a short stamp.
func (s Source) Restamped(ctx context.Context, originals []uint32) (rows []uint32, _ error) {
	for _, dropsStamps := range []bool{false, true} {
		found, _, err := s.seekOwn(ctx, originals, ownSearch{dropsStamps: dropsStamps})
		if err != nil {
			return nil, err
		}
		for _, f := range found.all {
			if f.clue == bareClue {
				rows = append(rows, f.row)
			}
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows), nil
}

// An ownSearch that isApart sketches the texts as if they were an input of their own, since their very copies make them look like boilerplate.
type ownSearch struct{ dropsStamps, isApart bool }

// seekOwn seeks some rows' texts in all the other rows.
func (s Source) seekOwn(ctx context.Context, originals []uint32, way ownSearch) (found *findings, rowOf map[piece]uint32, _ error) {
	k, found, rowOf := kind{version: version}, &findings{exact: new(rowSet), isSecret: true}, map[piece]uint32{}
	if len(originals) == 0 {
		return found, nil, nil
	}
	common, err := sampleBoilerplate(ctx, s, k, way.dropsStamps)
	if err != nil {
		return found, nil, err
	}
	search, read, l, sketcher := &search{table: &table{kind: k, common: common}, source: s}, s.Reader(ctx), k.letters(), sketcher{boilerplate: common}
	originals = slices.Sorted(slices.Values(originals))
	if way.isApart {
		if sketcher.boilerplate, err = sampleBoilerplate(ctx, s.Only(originals), k, way.dropsStamps); err != nil {
			return found, nil, err
		}
	}
	var sketches binder
	if sketches.sheaf, err = newSheaf(len(originals)); err != nil {
		return found, nil, err
	}
	numbers := make([]uint32, len(originals))
	for i, row := range originals {
		doc, err := read(row)
		l.setBare(common.toSketch(doc.Text))
		numbers[i] = uint32(i)
		if err = cmp.Or(err, sketches.put(sketcher.of(&l, 0, numbers[i]))); err != nil {
			return found, nil, err
		}
		found.exact.add(row, s.Rows)
	}
	err = sketches.flush()
	unread := sketches.eachSettled(numbers, func(k sketched) {
		if rowOf[textOf(k.sketch[0], k.heart)] = originals[k.row]; err == nil {
			err = search.want(ctx, k, found)
		}
	})
	return found, rowOf, cmp.Or(err, unread, search.run(ctx))
}
