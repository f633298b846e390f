package intake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// An escaping is what a backslash means in a load file. The values are those of Options.Escapes.
type escaping string

const (
	// noEscapes is RFC 4180, in which a backslash is text.
	noEscapes escaping = "none"
	// quoteEscapes is Spark's CSV: within quotes, one stands before a quote or a backslash.
	quoteEscapes escaping = "quotes"
	// allEscapes is the text of MySQL and PostgreSQL, which also has \n, \t and \N, in any field.
	allEscapes escaping = "all"
)

var backslash = []byte(`\`)

// controlEscapes has what each letter stands for under allEscapes.
var controlEscapes = map[byte]byte{'n': '\n', 'r': '\r', 't': '\t', 'b': '\b', 'f': '\f', 'v': '\v', '0': 0, 'Z': '\x1a', '\\': '\\'}

func (d dialect) hasEscapes() bool { return d.escapes == quoteEscapes || d.escapes == allEscapes }

// escapesNext reports whether text ends in a backslash that is not itself escaped.
func escapesNext(text []byte) bool { return (len(text)-len(bytes.TrimRight(text, `\`)))%2 == 1 }

func escapesABreak(text []byte) bool {
	return bytes.Contains(text, []byte(`\n`)) && bytes.Contains(bytes.ReplaceAll(text, []byte(`\\`), nil), []byte(`\n`))
}

// unescaped rewrites a piece of a field in place. A backslash at its end is for the delimiter that follows, and is dropped.
func (d dialect) unescaped(piece []byte) []byte {
	if !d.hasEscapes() {
		return piece
	}
	text := piece[:0]
	for {
		plain, rest, _ := bytes.Cut(piece, backslash)
		if text = append(text, plain...); len(rest) == 0 {
			return text
		}
		switch control, isControl := controlEscapes[rest[0]]; {
		case d.escapes == quoteEscapes && rest[0] != '\\':
			text = append(text, '\\', rest[0])
		case isControl:
			text = append(text, control)
		case rest[0] != 'N': // which is NULL
			text = append(text, rest[0])
		}
		piece = rest[1:]
	}
}

// explain adds to a fault in the last row what a backslash may have to do with it.
func (s *splitter) explain(fault error) error {
	switch {
	case s.escapes != "", errors.Is(fault, io.EOF):
	case s.hasEscapedEnd:
		return fmt.Errorf("%w. A field ends in a backslash: pass --escapes all if this is a database's export", fault)
	case s.hasEscapedQuote:
		return fmt.Errorf("%w. A backslash stands before a quote: pass --escapes quotes if it escapes that, as in Spark's CSV", fault)
	}
	return fault
}

// learnEscapes takes backslashes before quotes for escapes if only that makes a table of the rows from start on.
// It reports whether they make one either way.
func (d *dialect) learnEscapes(file io.ReaderAt, start int64, width int) (readsBothWays bool) {
	if d.escapes != "" || string(d.quote) != `"` || !holds(file, start, []byte(`\"`)) {
		return false
	}
	escaped := *d
	escaped.escapes = quoteEscapes
	if misfits, _ := escaped.try(file, start, width); misfits > 0 {
		return false
	}
	misfits, _ := d.try(file, start, width)
	if misfits > 0 {
		*d = escaped
	}
	return misfits == 0
}

func holds(file io.ReaderAt, start int64, wanted []byte) bool {
	for chunk := make([]byte, 1<<16); ; start += int64(len(chunk) - len(wanted)) {
		n, err := file.ReadAt(chunk, start)
		if found := bytes.Contains(chunk[:n], wanted); found || err != nil { // An error recurs in the scan.
			return found
		}
	}
}
