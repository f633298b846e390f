package intake

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"
)

// maxNameBytes is longer than the name of any column that Capline knows.
const maxNameBytes = 100

// sections are the exports that were joined end to end in one load file, each under its own header. The first pass
// finds them in order, while others may look them up. They take no lock, since all cores do so for every row.
type sections struct{ found atomic.Pointer[[]section] }

type section struct {
	start  int64
	header *header
}

func (s *sections) all() []section {
	if found := s.found.Load(); found != nil {
		return *found
	}
	return nil
}

func (s *sections) add(start int64, h *header) {
	if all := s.all(); len(all) == 0 || start > all[len(all)-1].start {
		s.found.Store(new(append(all, section{start, h})))
	}
}

// at returns the header of the row at an offset.
func (s *sections) at(offset int64, first *header) *header {
	all := s.all()
	if after := sort.Search(len(all), func(i int) bool { return all[i].start >= offset }); after > 0 {
		return all[after-1].header
	}
	return first
}

// neighbours are what is known of the rows around one.
type neighbours struct {
	// above is the ID of the row before, if that is a document.
	above []byte
	// below reads the row after, which has no fields if there is none.
	below func() [][]byte
}

// The values of Options.Joined.
const (
	isJoined  = "yes"
	notJoined = "no"
)

// next returns the header that a row is, or nil if it is a document. A header that cannot be read is an error.
// One that would also do as a document is in doubt.
func (h *header) next(fields [][]byte, around neighbours, options Options) (_ *header, inDoubt bool, _ error) {
	repeated, mayBeHeader := h.namesIn(fields, &options)
	if !mayBeHeader {
		return nil, false, nil
	}
	names, id := trimmed(fields), h.columns[idRole][0]
	if names = names[:filled(fields)]; slices.Equal(names, h.names) && len(fields) == h.width {
		return h, false, nil
	}
	// Cells such as "id" and "text" occur in documents' rows too, but their IDs go on from those above.
	own, above := cellAt(fields, id), around.above
	mayBeDocument := repeated < len(names) && len(names) <= len(h.names) && h.isReachedBy(len(fields)) && len(own) > 0
	if mayBeDocument && (areAkin(own, above) || above == nil && bytes.ContainsFunc(own, unicode.IsDigit) && repeated <= len(names)/2 && len(fields) == h.width) {
		return nil, false, nil
	}
	switch next, err := readTableHeader(fields, options); {
	// Read as UTF-16, a whole export in UTF-8 has no line's end, and runs into the next one's mark and first heading.
	case err == nil && bytes.LastIndex(fields[0], byteOrderMark) > len(byteOrderMark):
		return nil, false, errors.New("something stands before the byte-order mark of the export that starts here, which may be an export in another encoding: pass each export by itself")
	case err == nil && mayBeDocument && !h.isKnownName(h.contentOf(fields), options) && (isCode(own, nil) || areAkin(own, cellAt(around.below(), id))):
		return nil, false, nil
	case err == nil:
		return &next, mayBeDocument && options.Joined == "", nil
	case areAkin(own, above) || above == nil || repeated < 2 && !IsSameName(string(own), h.names[id]):
		return nil, false, nil
	case !mayBeDocument:
		return nil, false, fmt.Errorf("the row is the header of another export, which starts here: %w. Rename its columns, pass each export by itself, or pass --joined no if it is a document", err)
	case options.IrregularRows || !coded.Match(above) && isProse(h.contentOf(fields)): // Where IDs are words, "ID" is one.
		return nil, false, nil
	default:
		return nil, false, fmt.Errorf("the row is the header of another export, which starts here: %w. Rename its columns, pass each export by itself%s", err, orIrregular)
	}
}

// namesIn counts the names that a row repeats. One that cannot be a header is a document, whatever its neighbours.
func (h *header) namesIn(fields [][]byte, options *Options) (repeated int, mayBeHeader bool) {
	namesAnID := false
	for _, field := range fields {
		if field = bytes.TrimSpace(field); len(field) <= maxNameBytes {
			if namesAnID = namesAnID || isIDName(field, options); h.isName[string(field)] {
				repeated++
			}
		}
	}
	return repeated, namesAnID || repeated >= 2
}

func (h *header) isKnownName(cell []byte, options Options) bool {
	name := plainName(string(cell))
	return h.isName[string(cell)] || isIDName(cell, &options) || textNames.has(name) || pathNames.has(name)
}

func (h *header) contentOf(fields [][]byte) []byte {
	return cellAt(fields, slices.Concat(h.columns[textRole], h.columns[pathRole])[0])
}

// isIDName is quick to rule out a cell, since it is asked of all.
func isIDName(cell []byte, options *Options) bool {
	if options.IDColumn != "" {
		return initialsOf(cell) == initialsOf([]byte(options.IDColumn)) && IsSameName(string(cell), options.IDColumn)
	}
	first := initialsOf(cell)
	return (idInitials[first] || idInitials[initials{first[0], first[1]}]) && !hasDigit(cell) && idNames.has(plainName(string(cell)))
}

// initials are the start of a plainName.
type initials [3]rune

func initialsOf(name []byte) (first initials) {
	for n := 0; n < len(first) && len(name) > 0; {
		r, size := utf8.DecodeRune(name)
		if name, r = name[size:], plainRune(r); r >= 0 {
			first[n], n = r, n+1
		}
	}
	return first
}

// idInitials has those of each word that one of idNames may start with. The shortest have two letters.
var idInitials = func() map[initials]bool {
	all := map[initials]bool{}
	for _, word := range slices.Concat(idNames.usual, strings.Fields(numberWords)) {
		all[initialsOf([]byte(word))] = true
	}
	return all
}()

func hasDigit(cell []byte) bool {
	return slices.ContainsFunc(cell, func(b byte) bool { return '0' <= b && b <= '9' })
}

func cellAt(fields [][]byte, i int) []byte {
	if i >= len(fields) {
		return nil
	}
	return bytes.TrimSpace(fields[i])
}

func trimmed(fields [][]byte) []string {
	names := make([]string, len(fields))
	for i, field := range fields {
		names[i] = strings.TrimSpace(string(field))
	}
	return names
}
