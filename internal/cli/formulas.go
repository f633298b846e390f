package cli

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
)

// idFlags settle what becomes of an ID that a spreadsheet could run as a formula. Both ways can do harm, so neither is the default.
type idFlags struct{ exact, guard bool }

func (f *idFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.exact, "exact-ids", false, "in CSV and TSV, write IDs as they are, even if a spreadsheet could run one as a formula")
	cmd.Flags().BoolVar(&f.guard, "guard-ids", false, "in CSV and TSV, put an apostrophe before an ID that a spreadsheet could run as a formula")
	cmd.MarkFlagsMutuallyExclusive("exact-ids", "guard-ids")
}

func (f idFlags) isSettled() bool { return f.exact || f.guard }

// check refuses an ID that needs the user's choice.
func (f idFlags) check(id string) error {
	if f.isSettled() || spreadsheetText(id) == id {
		return nil
	}
	return usageErrorf(`a spreadsheet could run the ID %q as a formula, and guarding against that would change it. Choose:
  --exact-ids  writes IDs as they are, for a program or a review platform: do not open the file in a spreadsheet
  --guard-ids  puts an apostrophe before such IDs, for a spreadsheet: they no longer match the input's`, id)
}

// A sheet makes the cells of a table that a spreadsheet may open.
type sheet struct {
	ids        idFlags
	onTerminal bool
	// guarded counts the cells that got an apostrophe.
	guarded int
}

func (s *sheet) cell(text string) string {
	safe := spreadsheetText(text)
	if safe != text {
		s.guarded++
	}
	return s.shown(safe)
}

// idCell takes an ID that has passed ids.check.
func (s *sheet) idCell(id string) string {
	if s.ids.guard {
		return s.cell(id)
	}
	return s.shown(id)
}

func (s *sheet) shown(text string) string {
	if s.onTerminal {
		return printable(text)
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
	numberPattern = `[-+]?(([0-9]+\.?[0-9]*|\.[0-9]+)(e[-+]?[0-9]+)?%?|inf|infinity|nan|null)`
	// No operator is among these marks, so numbers that they join can call nothing.
	listMarks = `[\s,;|\[\](){}]`
)

var (
	// Apostrophes are skipped, so that adding one never makes two different cells equal.
	formulaStart = regexp.MustCompile(`^['" ]*[-=+@＝＋－＠]`)
	onlyNumbers  = regexp.MustCompile(`(?i)^ *` + numberPattern + `(` + listMarks + `+` + numberPattern + `)*` + listMarks + `*$`)
)

// spreadsheetText puts an apostrophe before each part of a cell that a spreadsheet could run as a formula, unless it is only numbers.
func spreadsheetText(cell string) string {
	if !strings.ContainsAny(cell, "-=+@＝＋－＠") {
		return cell
	}
	var safe strings.Builder
	copied := 0
	for start := range len(cell) {
		if start > 0 && strings.IndexByte(separators+lineBreaks, cell[start-1]) < 0 {
			continue
		}
		if formulaStart.MatchString(cell[start:]) && !onlyNumbers.MatchString(partAt(cell, start)) {
			safe.WriteString(cell[copied:start] + "'")
			copied = start
		}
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
