package intake

import (
	"bytes"
	"context"
	"iter"
	"unicode/utf8"
)

// Under new IDs nothing tells which rows a job may have had. A sample of them is recoded in every way, once for all jobs,
// and a charset that gives one of a job's texts is then tried on every row.

// A Charset is one of the legacy ones.
type Charset uint8

// A Guess is what some row's Digest.Text was, if its file has or had this charset.
type Guess struct {
	Text    uint64
	Charset Charset
}

// Guesses has those for a sample of the rows that only takes and that are not ASCII, as they were read under an Encoding.
func (in *Input) Guesses(ctx context.Context, only func(row uint32) bool, name string) (guesses []Guess, _ error) {
	// So many bytes are taken from the start, and as many again from all over. A text counts in full, so that no large file holds up a submit.
	const budget, leastCost = 256 << 10, 256
	then, err := encodingOf(nil, name)
	if err != nil {
		return nil, err
	}
	rows, savedOf := in.rowsOf(only), in.savedReader(ctx, name)
	left, share := float64(budget), budget/float64(len(rows))
	for _, err := range in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
		row, cost := rows[0], float64(max(len(content), leastCost))
		if rows, left = rows[1:], left+share; left < cost || isASCII(content) {
			return nil, nil
		}
		left -= cost
		saved, err := savedOf(r, row, offset, content)
		for i, right := range legacyCharsets {
			for _, form := range saved.recodings(then, right) {
				if !bytes.Equal(form, content) && tellsItsCharset(form) {
					guesses = append(guesses, Guess{DigestOf(Document{Bytes: form}).Text, Charset(i)})
				}
			}
		}
		return nil, err
	}) {
		if err != nil {
			return nil, err
		}
	}
	return guesses, nil
}

// tellsItsCharset rules out a text so short that some charset makes it of an unrelated one. Many bytes give U+FFFD.
func tellsItsCharset(text []byte) bool {
	const leastLetters = 4
	return utf8.RuneCount(text)-bytes.Count(text, []byte(string(utf8.RuneError))) >= leastLetters
}

// RecodedAs is like Recoded, but tries just some charsets, and on every row. It yields no zero.
func (in *Input) RecodedAs(ctx context.Context, only func(row uint32) bool, name string, charsets []Charset, had func(text uint64) bool) iter.Seq2[Texts, error] {
	then, unknown := encodingOf(nil, name)
	rows, seen, savedOf := in.rowsOf(only), 0, in.savedReader(ctx, name)
	return in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
		row := rows[seen%len(rows)]
		if seen++; unknown != nil || isASCII(content) {
			return nil, unknown
		}
		saved, err := savedOf(r, row, offset, content)
		for _, right := range charsets {
			for _, form := range saved.recodings(then, legacyCharsets[right]) {
				if text := DigestOf(Document{Bytes: form}).Text; had(text) {
					return Texts{text}, err
				}
			}
		}
		return nil, err
	})
}
