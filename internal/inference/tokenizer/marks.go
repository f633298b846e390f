package tokenizer

import (
	"cmp"
	"slices"
	"unicode/utf8"
)

// marks ends a Unicode normalization, after a characterMap has decomposed the text. It puts combining marks in their
// canonical order, and with Compositions it composes them.
//
// The package x/text/unicode/norm would differ from Hugging Face, whose tables are older, and who breaks no long run of marks.
type marks struct {
	// Classes are the canonical combining classes.
	Classes      ranges
	Compositions *pairs
}

type marked struct {
	character rune
	class     uint32
}

func (m *marks) apply(data Data, text string) string {
	count := utf8.RuneCountInString(text)
	if count == len(text) {
		return text
	}
	all := make([]marked, 0, count)
	for at, c := range text {
		class, _ := m.Classes.first(text[at:])
		all = append(all, marked{c, class})
	}
	for start, end := 0, 0; start < len(all); start = end + 1 {
		for end = start; end < len(all) && all[end].class != 0; {
			end++
		}
		slices.SortStableFunc(all[start:end], func(a, b marked) int { return cmp.Compare(a.class, b.class) })
	}
	if m.Compositions != nil {
		all = m.compose(data, all)
	}
	out := make([]byte, 0, len(text))
	for _, c := range all {
		out = utf8.AppendRune(out, c.character)
	}
	return string(out)
}

func (m *marks) compose(data Data, all []marked) []marked {
	out, starter := all[:0], -1
	for _, c := range all {
		// A character is blocked from the last starter by any between them whose class is not lower.
		if last := len(out) - 1; starter >= 0 && c.character >= utf8.RuneSelf && (starter == last || out[last].class < c.class) {
			if composed, _, found := m.Compositions.get(data, uint32(out[starter].character), uint32(c.character)); found {
				out[starter].character = rune(composed)
				continue
			}
		}
		if c.class == 0 {
			starter = len(out)
		}
		out = append(out, c)
	}
	return out
}
