package intake

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"
)

// dialect is how a load file separates and quotes its fields.
type dialect struct {
	// quote is empty if no field is quoted.
	separator, quote []byte
	// padded is set if spaces follow each separator.
	padded bool
}

var (
	separators = []string{"\x14", "¶", ",", "\t", ";", "|"}
	quotes     = []string{`"`, "þ", "^", "'", "~"}
)

const (
	// noCharacter is the value of --quote or --newline-mark for a file that has none.
	noCharacter = "none"
	// concordanceNewline stands for a line break within a field of a DAT file.
	concordanceNewline = "®"
)

// character reads the value of a flag that names one.
func character(flag, value string) (string, error) {
	if value == "tab" {
		return "\t", nil
	}
	if utf8.RuneCountInString(value) <= 1 || value == noCharacter && flag != "--separator" {
		return value, nil
	}
	r, _, rest, err := strconv.UnquoteChar(value, 0)
	if err != nil || rest != "" {
		return "", fmt.Errorf(`%s takes one character, "tab", or an escape such as \x14, not %q`, flag, value)
	}
	return string(r), nil
}

// dialectsOf lists the ways in which a file's first row might be divided.
func dialectsOf(line []byte, options Options) (all []dialect) {
	candidates := separators
	if options.Separator != "" {
		candidates = []string{options.Separator}
	}
	for _, separator := range candidates {
		d := dialect{separator: []byte(separator), quote: []byte(`"`)}
		d.padded = !options.NoHeader && bytes.Contains(line, []byte(separator+" "))
		switch shown := d.quoteShownBy(line); {
		case options.Quote == noCharacter:
			d.quote = nil
		case options.Quote != "":
			d.quote = []byte(options.Quote)
		case shown != nil:
			d.quote = shown
		case d.isConcordance():
			d.quote = []byte("þ")
		}
		all = append(all, d)
	}
	return all
}

// quoteShownBy returns the quote that a line evidently uses, or nil. Text may well begin with an apostrophe or a
// caret, so a rare quote counts only around the first field, which is a name or an ID.
func (d dialect) quoteShownBy(line []byte) []byte {
	first, _, _ := bytes.Cut(line, d.separator)
	for _, quote := range quotes {
		if inner, opens := bytes.CutPrefix(first, []byte(quote)); opens && bytes.HasSuffix(inner, []byte(quote)) {
			return []byte(quote)
		}
	}
	for field := range bytes.SplitSeq(line, d.separator) {
		for _, quote := range d.usualQuotes() {
			if bytes.HasPrefix(field, []byte(quote)) {
				return []byte(quote)
			}
		}
	}
	return nil
}

func (d dialect) usualQuotes() []string {
	switch string(d.separator) {
	case "\x14", "¶":
		return []string{"þ"}
	case "|":
		return quotes[:3]
	}
	return quotes[:2]
}

// learnQuote settles the quote of a file whose header has none, from the first row that shows one.
func (d *dialect) learnQuote(rows *lineReader) {
	for {
		line, _, err := rows.nextRecord()
		if err != nil { // The scan meets the same error, and reports it with its line.
			return
		}
		if shown := d.quoteShownBy(line); shown != nil {
			d.quote = shown
			return
		}
		if string(d.separator) != "|" { // Only with pipes are carets as usual as any other quote.
			return
		}
	}
}

// doublesQuotes is false if a quote within a field stands alone. Such a quote
// (in a DAT file, the letter þ) ends a field only before a separator or line end.
func (d dialect) doublesQuotes() bool { return string(d.quote) == `"` || string(d.quote) == "'" }

func (d dialect) isConcordance() bool {
	return slices.Contains(separators[:2], string(d.separator)) || string(d.quote) == "þ"
}

// newlineMark returns what stands for a line break within text, or nil.
func (d dialect) newlineMark(options Options) []byte {
	switch {
	case options.NewlineMark == noCharacter:
		return nil
	case options.NewlineMark != "":
		return []byte(options.NewlineMark)
	case d.isConcordance() && options.Encoding != RawEncoding:
		return []byte(concordanceNewline)
	}
	return nil
}
