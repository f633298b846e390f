package intake

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// maxNameBytes is longer than the name of any column that Capline knows.
const maxNameBytes = 100

// sections are the exports that were joined end to end in one load file, each under its own header. The first pass
// finds them in order. It is safe for concurrent use.
type sections struct {
	mu      sync.RWMutex
	starts  []int64
	headers []*header
}

func (s *sections) add(start int64, h *header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.starts) == 0 || start > s.starts[len(s.starts)-1] {
		s.starts, s.headers = append(s.starts, start), append(s.headers, h)
	}
}

// at returns the header of the row at an offset.
func (s *sections) at(offset int64, first *header) *header {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if after, _ := slices.BinarySearch(s.starts, offset); after > 0 {
		return s.headers[after-1]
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

// next returns the header that a row is, or nil if it is a document. A header that cannot be read is an error.
func (h *header) next(fields [][]byte, around neighbours, options Options) (*header, error) {
	repeated, namesAnID := 0, false
	for _, field := range fields {
		if field = bytes.TrimSpace(field); len(field) <= maxNameBytes {
			if namesAnID = namesAnID || isIDName(field, options); h.isName[string(field)] {
				repeated++
			}
		}
	}
	if !namesAnID && repeated < 2 {
		return nil, nil
	}
	names, id := trimmed(fields), h.columns[idRole][0]
	if names = names[:filled(fields)]; slices.Equal(names, h.names) && len(fields) == h.width {
		return h, nil
	}
	// Cells such as "id" and "text" occur in documents' rows too, but their IDs go on from those above.
	own, above := cellAt(fields, id), around.above
	mayBeDocument := repeated < len(names) && len(names) <= len(h.names) && h.isReachedBy(len(fields)) && len(own) > 0
	if mayBeDocument && (areAkin(own, above) || above == nil && bytes.ContainsFunc(own, unicode.IsDigit) && repeated <= len(names)/2 && len(fields) == h.width) {
		return nil, nil
	}
	switch next, err := readTableHeader(fields, options); {
	// Read as UTF-16, a whole export in UTF-8 has no line's end, and runs into the next one's mark and first heading.
	case err == nil && bytes.LastIndex(fields[0], byteOrderMark) > len(byteOrderMark):
		return nil, errors.New("something stands before the byte-order mark of the export that starts here, which may be an export in another encoding: pass each export by itself")
	case err == nil && mayBeDocument:
		return h.settle(&next, fields, around, options)
	case err == nil:
		return &next, nil
	case areAkin(own, above) || above == nil || repeated < 2 && !IsSameName(string(own), h.names[id]):
		return nil, nil
	case !mayBeDocument:
		return nil, fmt.Errorf("the row is the header of another export, which starts here: %w. Rename its columns, or pass each export by itself", err)
	case options.IrregularRows || !coded.Match(above) && isProse(h.contentOf(fields)): // Where IDs are words, "ID" is one.
		return nil, nil
	default:
		return nil, fmt.Errorf("the row is the header of another export, which starts here: %w. Rename its columns, pass each export by itself%s", err, orIrregular)
	}
}

// settle is next for a row that could be a document under h, and also the header other. A header gets no label, so it
// needs evidence of its own.
func (h *header) settle(other *header, fields [][]byte, around neighbours, options Options) (*header, error) {
	own, content := cellAt(fields, h.columns[idRole][0]), h.contentOf(fields)
	column, below, isName := other.columns[idRole][0], around.below(), h.isKnownName(content, options)
	isHeading := func(cell []byte) bool {
		return h.isKnownName(cell, options) || columnName.Match(cell) && !isProse(cell) && senseOf(string(cell)) != 0
	}
	// Under a heading stands an ID, which a word can be only below names. Under a document's type "text" often stands the same word.
	headsARow := (coded.Match(cellAt(below, column)) || len(cellAt(below, column)) > 0 && (isName || isHeading(own) && isHeading(content))) &&
		!bytes.Equal(other.contentOf(below), other.contentOf(fields))
	cell := placedCell{column, string(cellAt(fields, column))}
	_, wasInADocument := h.idCells.Load(cell)
	isDocument := wasInADocument || isCode(own, around.above) || !headsARow && areAkin(own, cellAt(below, h.columns[idRole][0]))
	// An empty export has no ID to show, so its names must stand out from the IDs above.
	headsNothing := isHeading(own) && isHeading(content) && (len(around.above) == 0 || coded.Match(around.above)) &&
		(filled(below) == 0 || slices.ContainsFunc(below, func(cell []byte) bool { return isIDName(cell, options) }) && !slices.ContainsFunc(below, isProse))
	switch {
	case isName && (isIDName(own, options) || headsARow), (headsARow || headsNothing) && !isDocument:
		return other, nil
	case headsARow == isDocument && !options.IrregularRows:
		return nil, fmt.Errorf("the row could be document %.40q or the header of another export: pass each export by itself%s", own, orIrregular)
	case !isIDName(own, options):
		h.idCells.Store(cell, true)
	}
	return nil, nil
}

func (h *header) isKnownName(cell []byte, options Options) bool {
	name := plainName(string(cell))
	return h.isName[string(cell)] || isIDName(cell, options) || textNames.has(name) || pathNames.has(name)
}

func (h *header) contentOf(fields [][]byte) []byte {
	return cellAt(fields, slices.Concat(h.columns[textRole], h.columns[pathRole])[0])
}

type placedCell struct {
	column int
	text   string
}

// isIDName is quick to rule out a cell, since it is asked of all.
func isIDName(cell []byte, options Options) bool {
	if options.IDColumn != "" {
		return IsSameName(string(cell), options.IDColumn)
	}
	return !bytes.ContainsAny(cell, "0123456789") && idNames.has(plainName(string(cell)))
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
