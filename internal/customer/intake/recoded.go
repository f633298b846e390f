package intake

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding"
)

// A file may have been read under a wrong encoding, and saved in another since. Nobody names the right one, so each is tried.

// Recoded looks for the texts that some rows had when they were read under an Encoding. For each row that only takes, in order,
// it yields the first that had accepts for it. It yields none for another text, and zero if this reading has lost some of the row's bytes.
func (in *Input) Recoded(ctx context.Context, only func(row uint32) bool, name string, had func(text uint64) bool) iter.Seq2[Texts, error] {
	// Texts that are simply other ones use up the search, and then only the charsets that have fitted are tried.
	const leastCost = 16 << 10
	then, unknown := encodingOf(nil, name)
	left := searchedRows * leastCost
	var fitted []encoding.Encoding
	return in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
		if unknown != nil || isASCII(content) {
			return nil, unknown
		}
		saved, err := r.savedBytes(offset, content)
		if err != nil {
			return nil, err
		}
		charsets := fitted
		if left > 0 {
			charsets = slices.Concat(fitted, legacyCharsets)
		}
		for i, right := range charsets {
			for _, form := range recodings(content, saved, then, right) {
				if text := DigestOf(Document{Bytes: form}).Text; had(text) {
					if i >= len(fitted) {
						fitted = append(fitted, right)
					}
					return Texts{text}, nil
				}
			}
		}
		left -= max(len(content), leastCost)
		if r.source.documentCharset != encoding.Nop && name != in.Encoding() && bytes.ContainsRune(content, utf8.RuneError) {
			return Texts{0}, nil
		}
		return nil, nil
	})
}

// recodings has what a text was if it is misread now, and if it was misread then.
func recodings(content, saved []byte, then, right encoding.Encoding) [][]byte {
	mended, _ := right.NewDecoder().Bytes(saved) // It replaces what it cannot read.
	narrow, unfit := right.NewEncoder().Bytes(content)
	if unfit != nil {
		return [][]byte{mended}
	}
	garbled, _ := then.NewDecoder().Bytes(narrow)
	return [][]byte{mended, garbled}
}
