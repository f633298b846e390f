package intake

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// A load file does not say how it writes a line break within a text: in quotes, as \n, as ®, or bare. Its usual way is
// taken, unless the whole file would also be sound in another.

// A sighting counts the rows that have something, and keeps the offset of the first.
type sighting struct {
	rows  int
	first int64
}

func (s *sighting) note(isSeen bool, offset int64) {
	if !isSeen {
		return
	}
	if s.rows++; s.rows == 1 {
		s.first = offset
	}
}

// textDoubts is what a load file's rows have shown so far.
type textDoubts struct {
	// quoted rows have a field in quotes, and broken ones a line break in such a field.
	quoted, broken sighting
	// escaped texts have a backslash that a database could have written, and unescaped ones one that it could not.
	escaped, unescaped, escapedQuote sighting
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
	for _, rest, found := bytes.Cut(text, backslash); found && d.unescaped.rows == 0; _, rest, found = bytes.Cut(rest[min(1, len(rest)):], backslash) {
		isEscape := len(rest) == 0 || string(text) == `\N`
		if !isEscape {
			_, isEscape = controlEscapes[rest[0]]
		}
		d.escaped.note(isEscape, offset)
		d.unescaped.note(!isEscape, offset)
	}
	for rest := text; len(p.newlineMark) > 0 && d.markedBreak.rows == 0; {
		before, after, found := bytes.Cut(rest, p.newlineMark)
		if rest = after; !found {
			break
		}
		d.marked.note(true, offset)
		d.markedBreak.note(!endsInWord(before) || bytes.IndexAny(after[:min(1, len(after))], " ,.;:)") != 0, offset)
	}
	word, isSpaced := bytes.CutPrefix(text, []byte(" "))
	first, _ := utf8.DecodeRune(word)
	d.runOn.note(d.isOpen && isSpaced && unicode.IsLower(first) && !bytes.HasSuffix(text, []byte(" ")), offset)
	d.isOpen = !isSpaced && endsInWord(text)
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
	if o.Escapes == "" && !isCSV && !t.isDAT() && !s.in.source.textIsPaths && d.escaped.rows > 0 && d.unescaped.rows+d.broken.rows == 0 {
		s.ask(d.escaped.first, `the text has a backslash, as in the \n that a database writes for a line break: pass --escapes all if this is a database's export, or --escapes none if backslashes are only text`)
	}
	if t.escapesBothWays && d.escapedQuote.rows > 0 {
		s.ask(d.escapedQuote.first, "a backslash stands before a quote: pass --escapes quotes if it escapes that, as in Spark's CSV, or --escapes none if it is only text")
	}
	if o.NewlineMark == "" && d.marked.rows > 0 && (d.broken.rows > 0 || d.markedBreak.rows == 0) {
		s.ask(d.marked.first, "the text has a ®, which could be that sign or a DAT file's mark for a line break: pass --newline-mark none for the sign, or --newline-mark ® for a line break")
	}
	if !o.IrregularRows && isCSV && d.runOn.rows > 0 && d.quoted.rows == 0 {
		s.ask(d.runOn.first, "the row reads as the rest of the sentence above, in a file that has no quotes: text with a line break must be in quotes. Mend it"+orIrregular)
	}
}
