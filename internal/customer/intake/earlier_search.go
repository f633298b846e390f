package intake

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
)

// A text may have had far more forms than can be tried for every document. They are tried for a sample, which is enough
// to show whose documents an input has.

const (
	searchedRows = 256
	// searchedForms and searchedBytes bound the search for one of them.
	searchedForms, searchedBytes = 512, 1 << 20
	// MostSearched is about how many Texts the search adds to an input's.
	MostSearched = searchedRows * searchedForms
)

// IsSearched tells whether a row is in the sample of so many. That is spread evenly, and keeps step with no size of family.
func IsSearched(row, rows int) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	place, _ := bits.Mul64(uint64(row)*goldenRatio, uint64(rows))
	return place < searchedRows
}

var legacyCharsets = slices.Concat(charmap.All, japanese.All, korean.All, simplifiedchinese.All, traditionalchinese.All)

// searched adds the likeliest of a text's further forms. mark is what its file has for a line break, if anything.
func (t Texts) searched(content, mark []byte) Texts {
	left := min(searchedForms, max(1, searchedBytes/len(content)))
	for form := range furtherForms(content, mark) {
		if t = t.with(content, form); left == 1 {
			break
		}
		left--
	}
	return t
}

func furtherForms(content, mark []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		plain := bytes.ReplaceAll(content, crlf, lf)
		if !yield(bytes.ReplaceAll(plain, lf, cr)) {
			return
		}
		for i := 0; i < len(legacyCharsets) && !isASCII(content); i++ {
			garbled, _ := legacyCharsets[i].NewDecoder().Bytes(content) // It replaces what it cannot read.
			if !yield(garbled) {
				return
			}
		}
		pairs := [][2][]byte{{lf, crlf}, {crlf, lf}}
		if len(mark) > 0 {
			pairs = append(pairs, [2][]byte{lf, mark}, [2][]byte{crlf, mark})
		}
		var form []byte
		for isOdd := range oddBreaks(bytes.Count(plain, lf)) {
			for _, ends := range pairs {
				form = form[:0]
				for i, rest := 0, plain; len(rest) > 0; i++ {
					line, after, isEnded := bytes.Cut(rest, lf)
					if form, rest = append(form, line...), after; isEnded && isOdd(i) {
						form = append(form, ends[1]...)
					} else if isEnded {
						form = append(form, ends[0]...)
					}
				}
				if !yield(form) {
					return
				}
			}
		}
	}
}

// oddBreaks yields ways in which some of a text's line breaks differ from the others: all ways if they are few, and otherwise
// those from the start, as a mail's headers, or one alone.
func oddBreaks(breaks int) iter.Seq[func(int) bool] {
	const few = 6
	return func(yield func(func(int) bool) bool) {
		for set := 1; breaks <= few && set < 1<<breaks; set++ {
			if !yield(func(i int) bool { return set>>i&1 == 1 }) {
				return
			}
		}
		for at := 0; breaks > few && at < breaks; at++ {
			if !yield(func(i int) bool { return i <= at }) || !yield(func(i int) bool { return i == at }) {
				return
			}
		}
	}
}
