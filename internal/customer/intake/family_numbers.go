package intake

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Where IDs are bare numbers, one in a cell of attachments may be a document's, or part of a file's name.

// listSeparators are those that files' names lack.
const listSeparators = ";|\n®"

func isListSeparator(r rune) bool { return strings.ContainsRune(listSeparators, r) }

// numbersStandAlone tells a list's numbers from those in a file's name, which often has spaces around them, and seldom commas.
func numbersStandAlone(cell []byte, names [][]byte) bool {
	isWhole := func(name []byte) bool { return isNumber(bare(name)) }
	starts, ends := isWhole(names[0]), isWhole(names[len(names)-1])
	switch {
	case bytes.ContainsAny(cell, listSeparators):
		return true
	case bytes.ContainsRune(cell, ','):
		return starts || ends || slices.ContainsFunc(names[slices.IndexFunc(names, isWhole)+1:], isWhole)
	}
	return starts && ends
}

// plainlyNoList matches a file's name with one number within it, and a count of files.
var plainlyNoList = regexp.MustCompile(`(?i)^(` + notANumber + `\s+)+\d+,?\s+(` + notANumber + `\s+)*[^\s.]+\.\pL[\pL\d]{1,4}$|^\d+ ((file|attachment|item)s?|child(ren)?)$|^(yes|y|true) \(\d+\)$`)

// notANumber matches a word, unless it may be a file's whole name.
const notANumber = `[^\s.]*[\pL&-][^\s.]*\.?`

// mayListAmongWords reports whether all a cell's numbers count, though they could be part of a file's name. They do not
// beside a column that gives the families, and says otherwise.
func (v *survey) mayListAmongWords(c *unusedColumn, record record, cell []byte) bool {
	return !v.hasFamiliesBeside(c, record) && !c.holdsNames && !c.measures && !plainlyNoList.Match(cell)
}

// hasFamiliesBeside reports whether a row's export has a family column that ties rows, and is not just the list c.
func (v *survey) hasFamiliesBeside(c *unusedColumn, record record) bool {
	return record.hasFamilyColumn && v.kinds.hasFamilies(record) && (c.name != record.columns[familyRole] || !c.listsFiles)
}

// mayBeNames matches a cell with a word in each item, as "Budget, 2020; a.pdf". Names have commas and spaces too.
func mayBeNames(cell []byte) bool {
	for item := range bytes.FieldsFuncSeq(cell, isListSeparator) {
		parts := bytes.FieldsFunc(item, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
		if len(parts) > 0 && !slices.ContainsFunc(parts, func(part []byte) bool { return !isNumber(bare(part)) }) {
			return false
		}
	}
	return true
}

// noteDisputed holds a number from such a cell against the family column. That is believed if a flag names it, or if it
// gives both rows a family.
func (v *survey) noteDisputed(c *unusedColumn, record record, row uint32, number []byte) {
	other, found := v.rowOf(v.byID, nameHash(number))
	if !found {
		other, found = v.numbered[nameHash(number)]
	}
	if !found || v.disputed != nil || v.options.FamilyColumn != "" || v.family(other) == v.family(row) || *v.in.namesFamily.at(other) && *v.in.namesFamily.at(row) {
		return
	}
	v.disputed = fmt.Errorf("%s: column %q may give a document's attachments, which column %q would part from it: pass --family-column %[3]q if %s is only part of a name, or else export a column that has the family on every row",
		v.in.source.locate(record.offset), c.name, record.columns[familyRole], number)
}
