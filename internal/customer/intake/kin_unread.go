package intake

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A row belongs to its family whether or not the column that says so is read. So a kept family's names are also sought in the others.

// An UnreadCell is one that has no role, and could be a family's name.
type UnreadCell struct {
	*Heading
	// Name is as in a Kin.
	Name uint64
}

// A Heading is what a column's name says of it.
type Heading struct {
	Column string
	// Digest is HeadingDigest's.
	Digest uint64
	// IsUsual tells that families are read from such a column with no flag, and MayTie that it at least speaks of documents that belong together.
	IsUsual, MayTie bool
	IsParent        bool
}

var speaksOfTies = regexp.MustCompile(`fam|parent|attach|thread|^(group|conv|conversation)$|(group|conv|conversation)(id|no|number|key)$`)

// HeadingDigest is the same for headings that name one column.
func HeadingDigest(column string) uint64 {
	return xxhash.Sum64String(cmp.Or(plainName(column), column))
}

func headingOf(column string) *Heading {
	whole, inner := plainName(column), plainName(column[strings.LastIndexByte(column, '.')+1:])
	h := &Heading{Column: column, Digest: HeadingDigest(column), IsUsual: familyNames.has(whole), IsParent: strings.Contains(whole, "parent")}
	h.MayTie = h.IsUsual || familyNames.has(inner) || speaksOfTies.MatchString(whole) && !measuresRelatives.MatchString(inner) && !strings.HasSuffix(inner, "s")
	return h
}

// MayNameFamilies reports whether the input has a family column, or an unread one whose heading speaks of such ties.
func (in *Input) MayNameFamilies() bool {
	return in.HasFamilyColumn || slices.ContainsFunc(in.Columns.Unread, func(column string) bool { return headingOf(column).MayTie })
}

// unreadCells serves one goroutine.
type unreadCells struct {
	headings map[string]*Heading
	cells    []UnreadCell
}

// of returns those of the record that a parser has just read. They last until the next call.
func (u *unreadCells) of(p parser, r *record) []UnreadCell {
	const mostHeadings = 1 << 12 // JSON Lines may have new keys on every line.
	u.cells = u.cells[:0]
	if len(r.unread) == 0 {
		return nil
	} else if u.headings == nil || len(u.headings) > mostHeadings {
		u.headings = map[string]*Heading{}
	}
	for column, cell := range p.cells() {
		if len(cell) > MaxIDBytes || isPlaceholder(cell) || column != "" && slices.Contains(r.columns[:], column) {
			continue
		} else if u.headings[column] == nil {
			u.headings[column] = headingOf(column)
		}
		if cell = bytes.TrimSpace(cell); u.headings[column].IsParent && slices.Contains(nones, string(cell)) {
			continue
		}
		u.cells = append(u.cells, UnreadCell{u.headings[column], kinName(cell)})
	}
	return u.cells
}
