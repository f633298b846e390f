package intake

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// A load file does not say how it writes a line break within a text: in quotes, as \n, as ®, or bare. Its usual way is
// taken, unless the whole file would also be sound in another.

// A sighting counts how often something was seen, and keeps the offset of the first row that has it.
type sighting struct {
	count int
	first int64
}

func (s *sighting) note(isSeen bool, offset int64) {
	if !isSeen {
		return
	}
	if s.count == 0 {
		s.first = offset
	}
	s.count++
}

// textDoubts is what a load file's rows have shown so far.
type textDoubts struct {
	// quoted rows have a field in quotes, and broken ones a line break in such a field.
	quoted, broken sighting
	// escaped texts have a backslash that a database could have written, and unescaped ones one that it could not.
	escaped, unescaped sighting
	// escapedQuote rows have a backslash before a quote. In quotes, doubled texts have backslashes just in pairs, as Spark
	// writes them, and undoubled ones have what it does not write.
	escapedQuote, doubled, undoubled sighting
	// escapedBreak rows have \n in quotes, which Spark would write with two backslashes.
	escapedBreak sighting
	// marked texts have a DAT's ®, and markedBreak ones have it where no trademark's sign stands.
	marked, markedBreak sighting
	// runOn texts go on with the sentence that the one above left open.
	runOn  sighting
	isOpen bool
}

func (d *textDoubts) add(p *tableParser, offset int64) {
	text := p.written
	d.quoted.note(p.row.hasQuote, offset)
	d.broken.note(p.row.hasBreak, offset)
	d.escapedQuote.note(p.row.hasEscapedQuote, offset)
	d.escapedBreak.note(p.row.hasEscapedBreak, offset)
	d.escaped.note(bytes.Contains(p.id, []byte(`\\`)) && bytes.Count(p.id, backslash) == 2*bytes.Count(p.id, []byte(`\\`)), offset)
	d.addBackslashes(text, p.dialect.separator, offset)
	d.addMarks(text, p.newlineMark, offset)
	word, isSpaced := bytes.CutPrefix(text, []byte(" "))
	first, _ := utf8.DecodeRune(word)
	d.runOn.note(d.isOpen && isSpaced && unicode.IsLower(first) && !bytes.HasSuffix(text, []byte(" ")), offset)
	d.isOpen = !isSpaced && endsInWord(text)
}

func (d *textDoubts) addBackslashes(text, separator []byte, offset int64) {
	d.undoubled.note(bytes.IndexByte(text, '"') >= 0, offset)
	_, rest, found := bytes.Cut(text, backslash)
	needsQuotes := found && (bytes.Contains(text, separator) || bytes.IndexByte(text, '\n') >= 0)
	for found {
		isEscape, isDoubled := len(rest) == 0 || string(text) == `\N`, bytes.HasPrefix(rest, backslash)
		if !isEscape {
			_, isEscape = controlEscapes[rest[0]]
		}
		d.escaped.note(isEscape, offset)
		d.unescaped.note(!isEscape, offset)
		d.doubled.note(needsQuotes && isDoubled, offset)
		d.undoubled.note(needsQuotes && !isDoubled, offset)
		_, rest, found = bytes.Cut(rest[min(1, len(rest)):], backslash)
	}
}

func (d *textDoubts) addMarks(text, mark []byte, offset int64) {
	for len(mark) > 0 && d.markedBreak.count == 0 {
		before, after, found := bytes.Cut(text, mark)
		if !found {
			return
		}
		isSign := endsInWord(before) && len(after) > 0 && bytes.ContainsAny(after[:1], " ,.;:)")
		d.marked.note(true, offset)
		d.markedBreak.note(!isSign, offset)
		text = after
	}
}

func endsInWord(text []byte) bool {
	last, _ := utf8.DecodeLastRune(text)
	return unicode.IsLetter(last) || unicode.IsDigit(last)
}

func (s *scanner) askAboutTexts() {
	t, d, o := s.in.source.table, &s.doubts, s.options
	if t == nil {
		return
	}
	// RFC 4180 has no backslashes, and prose has a space after just these separators.
	isCSV := bytes.ContainsAny(t.dialect.separator, ",;")
	if o.Escapes == "" && !isCSV && !t.isDAT() && !s.in.source.textIsPaths && d.escaped.count > 0 && d.unescaped.count+d.broken.count == 0 {
		s.ask(d.escaped.first, `the row has a backslash, as in the \n that a database writes for a line break: pass --escapes all if this is a database's export, or --escapes none if backslashes are only text`)
	}
	if t.escapesBothWays && d.escapedQuote.count > 0 {
		s.ask(d.escapedQuote.first, "a backslash stands before a quote: pass --escapes quotes if it escapes that, as in Spark's CSV, or --escapes none if it is only text")
	}
	if o.Escapes == "" && d.escapedBreak.count > 0 && d.broken.count == 0 {
		s.ask(d.escapedBreak.first, `backslashes escape the file's quotes, and this row has \n too: pass --escapes all --quote '"' if that is a line break, or --escapes quotes if it is only text`)
	}
	if t.dialect.escapes == "" && isCSV && d.doubled.count > 0 && d.undoubled.count == 0 {
		s.ask(d.doubled.first, "every backslash in quotes is doubled: pass --escapes quotes if two stand for one, as in Spark's CSV, or --escapes none if both are text")
	}
	if o.NewlineMark == "" && d.marked.count > 0 && (d.broken.count > 0 || d.markedBreak.count == 0) {
		s.ask(d.marked.first, "the text has a ®, which could be that sign or a DAT file's mark for a line break: pass --newline-mark none for the sign, or --newline-mark ® for a line break")
	}
	if !o.IrregularRows && isCSV && t.dialect.escapes != allEscapes && d.runOn.count > 0 && d.quoted.count == 0 {
		s.ask(d.runOn.first, "the row reads as the rest of the sentence above, in a file that has no quotes: text with a line break must be in quotes. Mend it"+orIrregular)
	}
}
