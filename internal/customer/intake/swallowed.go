package intake

import (
	"bytes"
	"slices"
	"strconv"
)

// An export that never quotes may have a text that starts with a quote, and a later one that ends in one. That is sound
// CSV for one document, with the rows between as its lines. Only those lines tell which was meant.

// A span is how a row lies in its file.
type span uint8

const (
	oneLine span = iota
	// severalLines have a line break in quotes.
	severalLines
	// severalRows do too, but most lines would do as a row.
	severalRows
	// ownRows are such lines, of which one also goes on with the file's numbering.
	ownRows
)

// spanOf judges the row that was just read from lines. If isSettled, one line of text is enough to clear it.
func (p *tableParser) spanOf(lines, again *lineReader, r record, isSettled bool) span {
	if !p.row.hasBreak {
		return oneLine
	}
	if isSettled && hasLineOfProse(p.written, p.dialect.separator) {
		return severalLines
	}
	lead, found := 0, severalRows
	for again.seek(r.offset); again.offset < lines.offset; {
		line, _, err := again.nextRecord()
		fields := bytes.SplitN(line, p.dialect.separator, p.current.width+1)
		evidence := p.evidenceOf(fields, r.id, again.offset >= lines.offset)
		if err != nil || isSettled && evidence < 0 {
			return severalLines
		}
		lead += evidence
		if len(fields) == p.current.width && goesOnFrom(r.id, cellAt(fields, p.current.columns[idRole][0])) {
			found = ownRows
		}
	}
	if lead > 0 {
		return found
	}
	return severalLines
}

// hasLineOfProse reports whether a text has a line with no separator, besides its first and its last, which other cells share.
func hasLineOfProse(text, separator []byte) bool {
	_, inner, _ := bytes.Cut(text[:bytes.LastIndexByte(text, '\n')+1], []byte("\n"))
	for line := range bytes.Lines(inner) {
		if !isBlank(line) && !bytes.Contains(line, separator) {
			return true
		}
	}
	return false
}

// goesOnFrom reports whether other is a further ID of one numbering. Any table has numbers, so of those only the next counts.
func goesOnFrom(id, other []byte) bool {
	if number, err := strconv.Atoi(string(id)); err == nil {
		next, err := strconv.Atoi(string(other))
		return err == nil && (next == number+1 || next == number-1)
	}
	return areAkin(id, other) && !bytes.Equal(id, other) && !isNumber(other)
}

// evidenceOf is 1 for a line that has the header's fields and an ID, or lacks only its last cells and goes on from id.
// It is -1 for a line of text, and 0 for one that is as good a row as a text.
// The last line of a sound row is short too, and may have a parent's ID in that place.
func (p *tableParser) evidenceOf(fields [][]byte, id []byte, isLast bool) int {
	const ofRow, ofEither, ofText = 1, 0, -1
	h := p.current
	if filled(fields) > len(h.names) || len(fields) < 2 || !h.isReachedBy(len(fields)) {
		return ofText
	}
	other := bytes.Trim(cellAt(fields, h.columns[idRole][0]), " "+string(p.dialect.quote))
	isShort := len(fields) < len(h.names)
	// Prose has a space after its commas and semicolons, and a colon after the heading of a line.
	isProse := !p.dialect.padded && string(p.dialect.separator) != "\t" && bytes.HasPrefix(fields[1], []byte(" ")) || bytes.HasSuffix(other, []byte(":"))
	// A greeting has nothing after its comma. Nor has an empty document whose ID is a word.
	isGreeting := !slices.ContainsFunc(fields[1:], func(cell []byte) bool { return len(bytes.Trim(cell, " \r\n"+string(p.dialect.quote))) > 0 })
	switch {
	case areAkin(other, id) && (!isShort || !isLast):
		return ofRow
	case isShort, isProse, len(other) == 0, bytes.Count(other, []byte(" ")) > bytes.Count(id, []byte(" ")) && !isTextFileName(other):
		return ofText
	case isLast && coded.Match(id) && slices.ContainsFunc(fields[1:], func(cell []byte) bool { return bytes.Equal(bytes.TrimSpace(cell), p.dialect.quote) }):
		return ofText // It is a text's last word, and its comma.
	case !isGreeting:
		return ofRow
	}
	return ofEither
}

// spans weighs a whole file's evidence, since some text in any large export has a line that looks like a row.
type spans [ownRows + 1]sighting

func (s *spans) add(found span, offset int64) { s[found].note(true, offset) }

// isSettled saves reading whole rows twice once a file has shown that it quotes its line breaks.
func (s *spans) isSettled() bool { return s[severalLines].count > s[severalRows].count+sampledRows }

func (s *scanner) checkQuotes() {
	doubtful := s.spans[ownRows]
	if doubtful.count == 0 && s.spans[severalRows].count > s.spans[severalLines].count {
		doubtful = s.spans[severalRows]
	}
	if s.options.Quote == "" && doubtful.count > 0 {
		s.ask(doubtful.first, "a quote in this row runs over later lines that read as rows, which would be lost in its text: "+
			"pass --quote none if the file's quotes are only text, or --quote '%s' if those lines belong to this document", s.in.source.table.dialect.quote)
	}
}
