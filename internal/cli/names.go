package cli

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"capline/internal/base/words"
)

// nameFlags let a long list of names come from a file.
type nameFlags struct {
	path, column string
	wholeLines   bool
}

func (f *nameFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "names-from", "", "take further names from this `file`, one to a line")
	cmd.Flags().StringVar(&f.column, "names-column", "", "that file is a table: the `heading` of its column of names, or the column's number if it has no header")
	cmd.Flags().BoolVar(&f.wholeLines, "whole-lines", false, "every line of that file is a name, even if it looks like a table's")
	cmd.MarkFlagsMutuallyExclusive("names-column", "whole-lines")
}

func (f nameFlags) read(args []string) ([]string, error) {
	if f.path != "" {
		names, err := f.readFile()
		if err != nil {
			return nil, usageErrorf("--names-from: %w", err)
		}
		args = append(args, names...)
	}
	if len(args) == 0 {
		return nil, usageErrorf("give at least one name, as an argument or with --names-from")
	}
	// Such bytes would all reach the cluster as U+FFFD, and the name in UTF-8 would then be another owner's.
	if i := slices.IndexFunc(args, func(name string) bool {
		return strings.ContainsRune(name, utf8.RuneError) || strings.Contains(name, "\x00")
	}); i >= 0 {
		return nil, usageErrorf("the name %.80q is in another encoding than UTF-8: save the list as UTF-8, which Excel calls CSV UTF-8", args[i])
	}
	for _, name := range args {
		if err := words.CheckName(name); err != nil {
			return nil, usageErrorf("%w", err)
		}
	}
	return args, nil
}

func (f nameFlags) readFile() ([]string, error) {
	data, err := os.ReadFile(f.path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	text := strings.ReplaceAll(string(data), "\ufeff", "") // Lists that were joined have a mark at each seam.
	lines := filledOf(strings.Split(text, "\n"))
	switch {
	case err != nil || len(lines) == 0:
		return nil, err
	case f.column != "":
		return columnOf(text, f.column)
	case !f.wholeLines && looksLikeTable(f.path, lines):
		return nil, fmt.Errorf("%s looks like a table, whose first line is %.80q: pass --names-column with the heading of the names, or their column's number if it has no header, or --whole-lines if every line is a name", f.path, lines[0])
	}
	return lines, nil
}

func filledOf(cells []string) (filled []string) {
	for _, cell := range cells {
		if cell = strings.TrimSpace(cell); cell != "" {
			filled = append(filled, cell)
		}
	}
	return filled
}

const tableSeparators = "\t;,|"

var heading = regexp.MustCompile(`(?i)^#|:$|^(\w+[ _-]?)?(names?|e-?mail( address)?)$|^(owner|volunteer|customer|operator|user)s?$`)

func looksLikeTable(path string, lines []string) bool {
	divided := 0
	for _, line := range lines {
		if strings.ContainsAny(line, tableSeparators+`"`) {
			divided++
		}
	}
	return slices.Contains([]string{".csv", ".tsv"}, strings.ToLower(filepath.Ext(path))) || divided > len(lines)/2 || heading.MatchString(lines[0])
}

// columnOf reads one column of a table. Its separator is the only one that divides every row alike, or else the tab, which no name has.
func columnOf(table, column string) ([]string, error) {
	var fitting []rune
	var names []string
	var complaint error
	first, _, _ := strings.Cut(strings.TrimLeft(table, "\r\n"), "\n")
	for _, separator := range tableSeparators {
		// A table of one column is read as CSV.
		if !strings.ContainsRune(first, separator) && (separator != ',' || strings.ContainsAny(first, tableSeparators)) {
			continue
		}
		found, err := columnBy(separator, table, column)
		switch {
		case err != nil:
			complaint = cmp.Or(complaint, err)
		case separator == '\t':
			return found, nil
		case len(fitting) == 0 || !slices.Equal(found, names):
			fitting, names = append(fitting, separator), found
		}
	}
	switch len(fitting) {
	case 0:
		return nil, complaint
	case 1:
		return names, nil
	}
	return nil, fmt.Errorf("its fields could be separated by %q or by %q: save it with tabs, or give it a header and name the column", fitting[0], fitting[1])
}

func columnBy(separator rune, table, column string) (names []string, _ error) {
	rows := csv.NewReader(strings.NewReader(table))
	rows.Comma, rows.FieldsPerRecord = separator, -1
	all, err := rows.ReadAll()
	if err != nil {
		return nil, err
	}
	isHeading := func(cell string) bool { return words.Fold(strings.TrimSpace(cell)) == words.Fold(column) }
	number, err := strconv.Atoi(column)
	isHeaded, width := err != nil, len(all[0])
	if isHeaded {
		number = 1 + slices.IndexFunc(all[0], isHeading)
	}
	if number < 1 || number > width {
		return nil, fmt.Errorf("found no column %q among %.40q", column, all[0])
	}
	for _, row := range all {
		switch {
		case isHeaded && slices.Equal(row, all[0]):
		case isHeaded && slices.ContainsFunc(row, isHeading):
			return nil, fmt.Errorf("the row %.40q is the header of another table: pass each by itself", row)
		case len(row) > width:
			return nil, fmt.Errorf("the row %.40q has more fields than the first: a name with %q in it must be in quotes", row, separator)
		case len(row) < width && strings.ContainsAny(strings.Join(row, ""), tableSeparators): // A spreadsheet drops only empty cells.
			return nil, fmt.Errorf("the row %.40q is not divided like the first, at %q", row, separator)
		case number > len(row):
		case !isHeaded && heading.MatchString(strings.TrimSpace(row[number-1])):
			return nil, fmt.Errorf("%q reads as a heading: pass that to --names-column, in place of a number", row[number-1])
		default:
			names = append(names, row[number-1])
		}
	}
	return filledOf(names), nil
}
