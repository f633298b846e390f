package export

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"capline/internal/base/terminal"
	"capline/internal/proto/api"
)

// IDChoice settle what becomes of an ID that a spreadsheet could run as a formula. Both ways can do harm, so neither is the default.
type IDChoice struct{ Exact, Guard bool }

// IsSettled reports whether the user has chosen.
func (f IDChoice) IsSettled() bool { return f.Exact || f.Guard }

// Check refuses an ID that needs the user's choice.
func (f IDChoice) Check(id string) error {
	if f.IsSettled() || spreadsheetText(id) == id {
		return nil
	}
	return api.Errorf(api.Invalid, `a spreadsheet could run the ID %q as a formula, and guarding against that would change it. Choose:
  --exact-ids  writes IDs as they are, for a program or a review platform: do not open the file in a spreadsheet
  --guard-ids  puts an apostrophe before such IDs, for a spreadsheet: they no longer match the input's`, id)
}

// A Sheet makes the cells of a table that a spreadsheet may open.
type Sheet struct {
	IDs        IDChoice
	OnTerminal bool
	// guarded counts the cells that got an apostrophe.
	guarded int
}

func (s *Sheet) cell(text string) string {
	safe := spreadsheetText(text)
	if safe != text {
		s.guarded++
	}
	return s.shown(safe)
}

// IDCell takes an ID that has passed ids.check.
func (s *Sheet) IDCell(id string) string {
	if s.IDs.Guard {
		return s.cell(id)
	}
	return s.shown(id)
}

func (s *Sheet) shown(text string) string {
	if s.OnTerminal {
		return terminal.Printable(text)
	}
	return text
}

// A spreadsheet divides a file at the separator of its user's country or choice, and then sees no quotes around the
// cell. So a formula may start after any separator or line break.
const (
	separators = ",;\t|"
	lineBreaks = "\r\n"
)

const (
	numberPattern   = `[-+]?` + unsignedPattern
	unsignedPattern = `(([0-9]+\.?[0-9]*|\.[0-9]+)(e[-+]?[0-9]+)?%?|inf|infinity|nan|null)`
	// No operator is among these marks, so numbers that they join can call nothing.
	listMarks = `[\s,;|\[\](){}]`
)

var onlyNumbers = regexp.MustCompile(`(?i)^ *` + numberPattern + `(` + listMarks + `+` + numberPattern + `)*` + listMarks + `*$`)

// sum matches the lists that a spreadsheet would work out, since it takes each later number's sign for an operator.
var sum = regexp.MustCompile(`(?i)^ *` + numberPattern + `(\s+[-+]` + unsignedPattern + `)+\s*$`)

// startsFormula skips apostrophes, so that adding one never makes two different cells equal.
func startsFormula(text string) bool {
	first, _ := utf8.DecodeRuneInString(strings.TrimLeft(text, `'" `))
	return strings.ContainsRune("-=+@＝＋－＠", first)
}

// spreadsheetText puts an apostrophe before each part of a cell that a spreadsheet could run as a formula, unless it is only numbers and the cell is no sum.
func spreadsheetText(cell string) string {
	var safe strings.Builder
	copied := 0
	for start, length := 0, 0; length >= 0; start += length + 1 {
		if startsFormula(cell[start:]) && (!onlyNumbers.MatchString(partAt(cell, start)) || start == 0 && sum.MatchString(cell)) {
			safe.WriteString(cell[copied:start] + "'")
			copied = start
		}
		length = strings.IndexAny(cell[start:], separators+lineBreaks)
	}
	return safe.String() + cell[copied:]
}

// partAt returns the longest cell that a spreadsheet could start at a place. One that divides at the separator before
// that place divides at the next of its kind too.
func partAt(cell string, start int) string {
	ends := lineBreaks + cell[max(0, start-1):start]
	if length := strings.IndexAny(cell[start:], ends); length >= 0 {
		return cell[start : start+length]
	}
	return cell[start:]
}
