package tokenizer

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// A step splits a piece of text, or rewrites it. Just one group of its fields is set.
type step struct {
	// Split makes a piece of each match, and with KeepsGaps of what lies between them.
	Split     *pattern
	KeepsGaps bool

	Replace *pattern
	With    string

	// Prepend goes before a piece: with Once unless it is there, and with FirstOnly before the first alone.
	Prepend         string
	Once, FirstOnly bool

	TrimsLeft, TrimsRight bool

	// Alphabet has the character that stands for each byte.
	Alphabet []rune

	Map         *characterMap
	Marks       *marks
	Precompiled *precompiled
}

func (s *step) open(data Data) {
	switch {
	case s.Split != nil:
		s.Split.Classes.open(data)
	case s.Replace != nil:
		s.Replace.Classes.open(data)
	case s.Map != nil:
		s.Map.open(data)
	case s.Marks != nil:
		s.Marks.Classes.open(data)
	case s.Precompiled != nil:
		s.Precompiled.open(data)
	}
}

func (s *step) rewrite(data Data, text string, first bool) string {
	switch {
	case s.Replace != nil:
		return s.Replace.replace(text, s.With)
	case s.Alphabet != nil:
		out := make([]byte, 0, 2*len(text))
		for i := range len(text) {
			out = utf8.AppendRune(out, s.Alphabet[text[i]])
		}
		return string(out)
	case s.Map != nil:
		return s.Map.apply(data, text)
	case s.Marks != nil:
		return s.Marks.apply(data, text)
	case s.Precompiled != nil:
		return s.Precompiled.apply(text)
	}
	if s.TrimsLeft {
		text = strings.TrimLeftFunc(text, unicode.IsSpace)
	}
	if s.TrimsRight {
		text = strings.TrimRightFunc(text, unicode.IsSpace)
	}
	if text == "" || s.Once && strings.HasPrefix(text, s.Prepend) || s.FirstOnly && !first {
		return text
	}
	return s.Prepend + text
}

// A characterMap replaces each character by itself with one of the Texts, in which the byte itself stands for that character.
type characterMap struct {
	Choices ranges
	Texts   texts

	ascii [utf8.RuneSelf]string
}

const itself = "\xff"

func (m *characterMap) open(data Data) {
	m.Choices.open(data)
	for c := range m.ascii {
		m.ascii[c] = m.lookUp(data, rune(c))
	}
}

func (m *characterMap) lookUp(data Data, c rune) string {
	return strings.ReplaceAll(m.Texts.at(data, m.Choices.search(c)), itself, string(c))
}

func (m *characterMap) apply(data Data, text string) string {
	out := make([]byte, 0, len(text)+utf8.UTFMax)
	for _, c := range text {
		switch {
		case c >= utf8.RuneSelf:
			out = append(out, m.lookUp(data, c)...)
		case len(m.ascii[c]) == 1: // Appending a string is a call out of the module.
			out = append(out, m.ascii[c][0])
		default:
			out = append(out, m.ascii[c]...)
		}
	}
	return string(out)
}
