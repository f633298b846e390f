package intake

import (
	"bytes"
	"fmt"
	"math/bits"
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

// A sign is something that a row of a load file may show.
type sign uint8

const (
	// Quoted rows have a field in quotes, and broken ones a line break in such a field.
	quotedSign sign = iota
	brokenSign
	// Escaped texts have a backslash that a database could have written, and unescaped ones one that it could not.
	escapedSign
	unescapedSign
	// Some rows have a backslash before a quote. In quotes, doubled texts have backslashes just in pairs, as Spark
	// writes them, and undoubled ones have what it does not write.
	escapedQuoteSign
	doubledSign
	undoubledSign
	// Some rows have \n in quotes, which Spark would write with two backslashes.
	escapedBreakSign
	// Marked texts have a DAT's ®, and some have it where no trademark's sign stands.
	markedSign
	markedBreakSign
	// A text runs on if it goes on with the sentence that the one above left open.
	runOnSign
	// A mark that also stands between joined files may begin a row, and so its text.
	leadingMarkSign
	openSign
)

// signs is a set of them.
type signs uint16

func (s signs) has(one sign) bool { return s&(1<<one) != 0 }

func (s *signs) note(one sign, isSeen bool) {
	if isSeen {
		*s |= 1 << one
	}
}

// textDoubts is what a load file's rows have shown so far.
type textDoubts struct {
	signs
	// first has the offset of the first row with each.
	first  [openSign + 1]int64
	isOpen bool
}

func (d *textDoubts) add(row signs, offset int64) {
	if !d.isOpen {
		row &^= 1 << runOnSign
	}
	for fresh := row &^ d.signs; fresh != 0; fresh &= fresh - 1 {
		d.first[bits.TrailingZeros16(uint16(fresh))] = offset
	}
	d.signs, d.isOpen = d.signs|row, row.has(openSign)
}

// signs returns those of the row that was just read, supposing that the one above is open.
func (p *tableParser) signs() (s signs) {
	text := p.written
	s.note(quotedSign, p.row.hasQuote)
	s.note(brokenSign, p.row.hasBreak)
	s.note(escapedQuoteSign, p.row.hasEscapedQuote)
	s.note(escapedBreakSign, p.row.hasEscapedBreak)
	s.note(escapedSign, bytes.Contains(p.id, []byte(`\\`)) && bytes.Count(p.id, backslash) == 2*bytes.Count(p.id, []byte(`\\`)))
	s.note(leadingMarkSign, p.beginsWithMark())
	s.addBackslashes(text, p.dialect.separator)
	s.addMarks(text, p.newlineMark)
	word, isSpaced := bytes.CutPrefix(text, []byte(" "))
	first, _ := utf8.DecodeRune(word)
	s.note(runOnSign, isSpaced && unicode.IsLower(first) && !bytes.HasSuffix(text, []byte(" ")))
	s.note(openSign, !isSpaced && endsInWord(text))
	return s
}

func (s *signs) addBackslashes(text, separator []byte) {
	s.note(undoubledSign, bytes.IndexByte(text, '"') >= 0)
	_, rest, found := bytes.Cut(text, backslash)
	needsQuotes := found && (bytes.Contains(text, separator) || bytes.IndexByte(text, '\n') >= 0)
	for found {
		isEscape, isDoubled := len(rest) == 0 || string(text) == `\N`, bytes.HasPrefix(rest, backslash)
		if !isEscape {
			_, isEscape = controlEscapes[rest[0]]
		}
		s.note(escapedSign, isEscape)
		s.note(unescapedSign, !isEscape)
		s.note(doubledSign, needsQuotes && isDoubled)
		s.note(undoubledSign, needsQuotes && !isDoubled)
		_, rest, found = bytes.Cut(rest[min(1, len(rest)):], backslash)
	}
}

func (s *signs) addMarks(text, mark []byte) {
	for len(mark) > 0 && !s.has(markedBreakSign) {
		before, after, found := bytes.Cut(text, mark)
		if !found {
			return
		}
		isSign := endsInWord(before) && len(after) > 0 && bytes.ContainsAny(after[:1], " ,.;:)")
		s.note(markedSign, true)
		s.note(markedBreakSign, !isSign)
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
		s.askAboutJSONEscapes()
		return
	}
	if o.Joined == "" && d.has(leadingMarkSign) {
		s.ask(d.first[leadingMarkSign], "the row begins with a byte-order mark or an end mark, as where files were joined: pass --joined yes to drop it, or --joined no if it is part of the text")
	}
	// Prose has a space after just these separators.
	isCSV := bytes.ContainsAny(t.dialect.separator, ",;")
	if o.Escapes == "" && (!isCSV || t.dialect.escapes == "") && !t.isDAT() && !s.in.source.textIsPaths && d.has(escapedSign) && !d.has(unescapedSign) && !d.has(brokenSign) {
		quote := "" // With escapes a file has no quotes, unless its header or the flag says so.
		if isCSV && d.has(quotedSign) {
			quote = fmt.Sprintf(" --quote '%s'", t.dialect.quote)
		}
		s.ask(d.first[escapedSign], `the row has a backslash, as in the \n that a database writes for a line break: pass --escapes all%s if this is a database's export, or --escapes none if backslashes are only text`, quote)
	}
	if t.escapesBothWays && d.has(escapedQuoteSign) {
		s.ask(d.first[escapedQuoteSign], "a backslash stands before a quote: pass --escapes quotes if it escapes that, as in Spark's CSV, or --escapes none if it is only text")
	}
	if o.Escapes == "" && d.has(escapedBreakSign) && !d.has(brokenSign) {
		s.ask(d.first[escapedBreakSign], `backslashes escape the file's quotes, and this row has \n too: pass --escapes all --quote '"' if that is a line break, or --escapes quotes if it is only text`)
	}
	if t.dialect.escapes == "" && isCSV && d.has(doubledSign) && !d.has(undoubledSign) {
		s.ask(d.first[doubledSign], "every backslash in quotes is doubled: pass --escapes quotes if two stand for one, as in Spark's CSV, or --escapes none if both are text")
	}
	if o.NewlineMark == "" && d.has(markedSign) && (d.has(brokenSign) || !d.has(markedBreakSign)) {
		s.ask(d.first[markedSign], "the text has a ®, which could be that sign or a DAT file's mark for a line break: pass --newline-mark none for the sign, or --newline-mark ® for a line break")
	}
	if !o.IrregularRows && isCSV && t.dialect.escapes != allEscapes && d.has(runOnSign) && !d.has(quotedSign) {
		s.ask(d.first[runOnSign], "the row reads as the rest of the sentence above, in a file that has no quotes: text with a line break must be in quotes. Mend it"+orIrregular)
	}
}
