package intake

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// A file may have been read under a wrong encoding, and saved in another since. Nobody names the right one, so each is tried.

// Recoded looks for the texts that some rows had when they were read under an Encoding. For each row that only takes, in order,
// it yields the first that had accepts for it. It yields none for another text, and zero if this reading has lost some of the row's bytes.
func (in *Input) Recoded(ctx context.Context, only func(row uint32) bool, name string, had func(text uint64) bool) iter.Seq2[Texts, error] {
	// Texts that are simply other ones use up the search, and then only the charsets that have fitted are tried.
	const mostMisses, leastCost = 32, 2 << 10
	then, unknown := encodingOf(nil, name)
	left := mostMisses * leastCost
	var fitted []encoding.Encoding
	return in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
		if unknown != nil || isASCII(content) {
			return nil, unknown
		}
		isLossy := r.source.documentCharset != encoding.Nop && name != in.Encoding() && bytes.ContainsRune(content, utf8.RuneError)
		saved, err := content, error(nil)
		if left > 0 || len(fitted) > 0 {
			saved, err = r.savedBytes(offset, content)
		}
		if err != nil {
			return nil, err
		} else if narrow, isNarrow := r.source.documentCharset.(*charmap.Charmap); isLossy && isNarrow && bytes.Equal(saved, content) {
			saved = guessSaved(content, narrow)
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
		left -= min(max(len(content), leastCost), 8*leastCost)
		if isLossy {
			return Texts{0}, nil
		}
		return nil, nil
	})
}

// guessSaved takes each lost byte for the first that the charset lacks. A row for which that is right shows whose documents these are.
func guessSaved(content []byte, charset *charmap.Charmap) (saved []byte) {
	lost := byte(utf8.RuneSelf)
	for lost < 0xff && charset.DecodeByte(lost) != utf8.RuneError {
		lost++
	}
	for _, r := range string(content) {
		b, fits := charset.EncodeRune(r)
		if !fits {
			b = lost
		}
		saved = append(saved, b)
	}
	return saved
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
