package mail

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// chosenOf takes the fullest of a body's alternatives, since one is often only a pointer to the other. That pointer may
// be the longer of the two, so the last, which mail programs show, is kept too unless the fullest repeats it.
func chosenOf(bodies []string) []string {
	counts := make([]int, len(bodies))
	for i, body := range bodies {
		for range wordsOf(body) {
			counts[i]++
		}
	}
	fullest, shown := bodies[slices.Index(counts, slices.Max(counts))], bodies[len(bodies)-1]
	if fullest == shown || repeats(fullest, shown) {
		return []string{fullest}
	}
	return []string{shown, fullest}
}

// repeats reports whether a text has nearly all of another's first words.
func repeats(text, other string) bool {
	const sample, share = 64, 4
	seen, missing := 0, 0
	for word := range wordsOf(other) {
		if !strings.Contains(text, cmp.Or(strings.TrimFunc(word, unicode.IsPunct), word)) {
			missing++
		}
		if seen++; seen == sample {
			break
		}
	}
	return share*missing <= seen
}

// unspaced are the scripts that have no spaces between words. Thai is the first of them.
var unspaced = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan}

func isUnspaced(r rune) bool { return r >= '\u0e00' && unicode.In(r, unspaced...) }

// wordsOf counts each letter of those scripts as a word.
func wordsOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := range strings.FieldsSeq(text) {
			for rest != "" {
				end := strings.IndexFunc(rest, isUnspaced)
				if end < 0 {
					end = len(rest)
				} else if end == 0 {
					_, end = utf8.DecodeRuneInString(rest)
				}
				if !yield(rest[:end]) {
					return
				}
				rest = rest[end:]
			}
		}
	}
}
