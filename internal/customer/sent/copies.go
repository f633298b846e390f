package sent

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"unicode"

	"github.com/zeebo/xxh3"
)

// Copies within one upload share a group, and so their readers. They may differ in their endorsements, the numbers and legends that are printed on a copy, which are known by where they stand:
// a short line that has a number or that different texts have, and numbers and capitals at a text's ends.
// A wrong guess only makes notices share a group.

// longestEndorsement bounds a line such as "HIGHLY CONFIDENTIAL - ATTORNEYS' EYES ONLY SMITH-0000017".
const longestEndorsement = 96

// Texts returns a number for each row, which is the same for texts that have the same letters, and zero for a blank one.
func (s Source) Texts(ctx context.Context) ([]uint64, error) {
	texts := make([]uint64, s.Rows)
	return texts, s.each(ctx, func() visitor {
		var l letters
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			texts[row] = l.numberOf(doc.Text)
			return err
		}
	})
}

// EndorsedTexts is Texts, but with one number also for copies that differ in their endorsements.
func (s Source) EndorsedTexts(ctx context.Context) ([]uint64, error) {
	return s.textsWithoutEndorsements(ctx, tellingLetters)
}

// Reendorsed returns the rows that are one of some others, but for their endorsements.
// Here a wrong guess would send a secret, so only boilerplate passes for an endorsement: "PIN 7731" does not.
func (s Source) Reendorsed(ctx context.Context, originals []uint32) (rows []uint32, _ error) {
	if len(originals) == 0 {
		return nil, nil
	}
	texts, err := s.textsWithoutEndorsements(ctx, runLetters)
	if err != nil {
		return nil, err
	}
	common, err := sampleBoilerplate(ctx, s)
	if err != nil {
		return nil, err
	}
	var r reading
	read, bodies := s.Reader(ctx), map[uint32]uint64{}
	for row := range uint32(s.Rows) {
		if !slices.ContainsFunc(originals, func(original uint32) bool { return texts[original] == texts[row] }) {
			continue
		}
		doc, err := read(row)
		if err != nil {
			return nil, err
		}
		r.set(doc.Text)
		r.findBody(common)
		var body []byte
		for _, part := range r.body {
			body = append(body, part.of(r.letters)...)
		}
		rows, bodies[row] = append(rows, row), xxh3.Hash(body)
	}
	return slices.DeleteFunc(rows, func(row uint32) bool {
		return !slices.ContainsFunc(originals, func(original uint32) bool { return texts[original] == texts[row] && bodies[original] == bodies[row] })
	}), nil
}

// textsWithoutEndorsements takes the fewest bytes that an endorsement may leave. A shorter text may owe its meaning to the number.
func (s Source) textsWithoutEndorsements(ctx context.Context, least int) ([]uint64, error) {
	legends, err := sampleLegends(ctx, s)
	if err != nil {
		return nil, err
	}
	texts, bodies := make([]uint64, s.Rows), make([]uint64, s.Rows)
	err = s.each(ctx, func() visitor {
		var l letters
		var body []byte
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			texts[row] = l.numberOf(doc.Text)
			if body = legends.appendUnendorsed(body[:0], doc.Text, least); len(body) != len(doc.Text) {
				bodies[row] = l.numberOf(body)
			}
			return err
		}
	})
	// What passes for an endorsement depends on case and white space, which must part no copies.
	type endorsed struct{ text, body uint64 }
	var all []endorsed
	for row, body := range bodies {
		if body != 0 && texts[row] != 0 {
			all = append(all, endorsed{texts[row], body})
		}
	}
	slices.SortFunc(all, func(a, b endorsed) int { return cmp.Or(cmp.Compare(a.text, b.text), cmp.Compare(b.body, a.body)) })
	onAllCores(len(texts), func(row int) {
		if at, found := slices.BinarySearchFunc(all, texts[row], func(s endorsed, text uint64) int { return cmp.Compare(s.text, text) }); found {
			texts[row] = all[at].body
		}
	})
	return texts, err
}

// legends has the digests of the short lines that different texts of a sample have.
type legends map[uint64]bool

func sampleLegends(ctx context.Context, s Source) (legends, error) {
	const mostBytes, mostRows, leastTexts = 4 << 20, 1 << 12, 3
	holders, all := map[uint64][]uint64{}, legends{}
	return all, s.eachSampled(ctx, mostBytes, mostRows, func(_ int, doc Document) int {
		text := endsOf(doc.Text)
		// Copies count once, so a text goes by its longest line.
		var longest []byte
		eachLine(text, func(line []byte) {
			if len(line) > len(longest) && !hasDigit(line) {
				longest = line
			}
		})
		holder := xxh3.Hash(bytes.TrimSpace(longest))
		eachLine(text, func(line []byte) {
			if digest := xxh3.Hash(bytes.TrimSpace(line)); len(line) <= longestEndorsement && !all[digest] && !slices.Contains(holders[digest], holder) {
				if holders[digest] = append(holders[digest], holder); len(holders[digest]) == leastTexts {
					all[digest] = true
				}
			}
		})
		return len(text)
	})
}

// eachLine shows each with its end, which may be a page's.
func eachLine(text []byte, visit func(line []byte)) {
	start := 0
	for i, b := range text {
		if b-'\n' <= '\r'-'\n' || i == len(text)-1 {
			visit(text[start : i+1])
			start = i + 1
		}
	}
}

func hasDigit(text []byte) bool { return slices.ContainsFunc(text, isDigit) }

// appendUnendorsed appends the whole text if endorsements would be over a third of it, as in a table of figures.
func (l legends) appendUnendorsed(dst, text []byte, least int) []byte {
	eachLine(text, func(line []byte) {
		if len(line) > longestEndorsement || len(line) == len(text) || !hasDigit(line) && !l[xxh3.Hash(bytes.TrimSpace(line))] {
			dst = append(dst, line...)
		}
	})
	isEnough := func(body []byte) bool { return len(body) >= least && 3*len(body) >= 2*len(text) }
	if !isEnough(dst) {
		dst = append(dst[:0], text...)
	}
	if body := withoutEnds(dst); isEnough(body) && len(dst)-len(body) <= 2*longestEndorsement {
		return append(dst[:0], body...)
	}
	return dst
}

// withoutEnds trims the words that have a digit, or no letter but capitals.
func withoutEnds(text []byte) []byte {
	isEndorsement := func(word []byte) bool {
		return len(word) <= longestEndorsement && hasDigit(word) || !bytes.ContainsFunc(word, func(r rune) bool { return unicode.IsLetter(r) && !unicode.IsUpper(r) })
	}
	for {
		text = bytes.TrimSpace(text)
		first, last := bytes.IndexFunc(text, unicode.IsSpace), bytes.LastIndexFunc(text, unicode.IsSpace)
		switch {
		case first >= 0 && isEndorsement(text[:first]):
			text = text[first:]
		case first >= 0 && isEndorsement(text[last:]):
			text = text[:last]
		default:
			return text
		}
	}
}
