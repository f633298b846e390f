package cli

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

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
	return args, nil
}

func (f nameFlags) readFile() ([]string, error) {
	data, err := os.ReadFile(f.path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	lines := filledOf(strings.Split(string(data), "\n"))
	switch {
	case err != nil || len(lines) == 0:
		return nil, err
	case f.column != "":
		return columnOf(string(data), f.column)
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

// columnOf reads one column of a table, whose first line shows the separator.
func columnOf(table, column string) ([]string, error) {
	first, _, _ := strings.Cut(strings.TrimLeft(table, "\r\n"), "\n")
	rows := csv.NewReader(strings.NewReader(table))
	rows.FieldsPerRecord = -1
	for _, separator := range tableSeparators {
		if strings.ContainsRune(first, separator) {
			rows.Comma = separator
			break
		}
	}
	all, err := rows.ReadAll()
	if err != nil {
		return nil, err
	}
	width := len(all[0])
	number, err := strconv.Atoi(column)
	if err != nil {
		number = 1 + slices.IndexFunc(all[0], func(name string) bool { return words.Fold(strings.TrimSpace(name)) == words.Fold(column) })
	}
	if number < 1 || number > width {
		return nil, fmt.Errorf("found no column %q among %.40q", column, all[0])
	} else if err != nil {
		all = all[1:]
	}
	var names []string
	for _, row := range all {
		if len(row) > width {
			return nil, fmt.Errorf("the row %.40q has more fields than the first: a name with %q in it must be in quotes", row, rows.Comma)
		} else if number <= len(row) {
			names = append(names, row[number-1])
		}
	}
	return filledOf(names), nil
}

// checkDistinct looks at all of the names before any account is made, where the cluster sees a batch at a time.
func checkDistinct(names []string) error {
	seen := map[string]string{}
	for _, name := range names {
		if other, found := seen[words.Fold(name)]; found {
			return usageErrorf("%q and %q are one name given twice, and would give one person two caps: remove one, or tell them apart", other, name)
		}
		seen[words.Fold(name)] = name
	}
	return nil
}
