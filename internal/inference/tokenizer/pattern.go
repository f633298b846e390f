package tokenizer

import "unicode/utf8"

// A pattern is a regular expression of the form that tokenizers use: alternatives, each a series of repeated classes of
// characters, of which none matches the empty text. Go's own engine cannot look ahead, and has its own version of Unicode.
type pattern struct {
	// Classes has a bit for each class that a character is in.
	Classes      ranges
	Alternatives [][]repeat
}

// A repeat takes as many characters of its class as it can, from Least to Most. With Absent it takes none, and
// requires that none is next.
type repeat struct {
	Class       uint32
	Least, Most int
	Absent      bool
}

// find returns the next match at or after from, or else the empty span at the end of the text.
func (p *pattern) find(text string, from int) Span {
	for from < len(text) {
		classes, size := p.Classes.first(text[from:])
		for _, series := range p.Alternatives {
			if series[0].Least > 0 && classes&series[0].Class == 0 {
				continue
			}
			if end, ok := p.match(series, text, from); ok {
				return Span{from, end}
			}
		}
		from += size
	}
	return Span{len(text), len(text)}
}

func (p *pattern) match(series []repeat, text string, at int) (end int, ok bool) {
	if len(series) == 0 {
		return at, true
	}
	r, start, count := series[0], at, 0
	for ; count < r.Most && at < len(text); count++ {
		classes, size := p.Classes.first(text[at:])
		if classes&r.Class == 0 {
			break
		}
		at += size
	}
	if r.Absent && count > 0 {
		return 0, false
	}
	for ; count >= r.Least; count-- {
		if end, ok := p.match(series[1:], text, at); ok {
			return end, true
		}
		_, size := utf8.DecodeLastRuneInString(text[start:at])
		at -= size
	}
	return 0, false
}

func (p *pattern) replace(text, with string) string {
	out := make([]byte, 0, len(text))
	for at := 0; at < len(text); {
		match := p.find(text, at)
		out = append(out, text[at:match.Start]...)
		if at = match.End; match.Start < match.End {
			out = append(out, with...)
		}
	}
	return string(out)
}
