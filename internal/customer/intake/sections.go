package intake

import (
	"bytes"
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

// next returns the header that a row is, or nil if it is a document. A header that cannot be read is an error.
// above is the ID of the row before, if that is known.
func (h *header) next(fields [][]byte, above []byte, options Options) (*header, error) {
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
	own := cellAt(fields, id)
	mayBeDocument := repeated <= len(names)/2 && len(fields) == h.width
	if mayBeDocument && bytes.ContainsFunc(own, unicode.IsDigit) && (above == nil || areAkin(own, above)) {
		return nil, nil
	}
	switch next, err := readTableHeader(fields, options); {
	case err == nil && mayBeDocument:
		return h.settle(&next, fields, above, options)
	case err == nil:
		return &next, nil
	case !areAkin(own, above) && above != nil && (repeated >= 2 || IsSameName(string(own), h.names[id])):
		return nil, fmt.Errorf("the row is the header of another export, which starts here: %w. Rename its columns, or pass each export by itself", err)
	}
	return nil, nil
}

// settle is next for a row that could be a document under h, and also the header other.
func (h *header) settle(other *header, fields [][]byte, above []byte, options Options) (*header, error) {
	own, content := cellAt(fields, h.columns[idRole][0]), cellAt(fields, slices.Concat(h.columns[textRole], h.columns[pathRole])[0])
	name, column := plainName(string(content)), other.columns[idRole][0]
	cell := placedCell{column, string(cellAt(fields, column))}
	_, wasInADocument := h.idCells.Load(cell)
	switch {
	case isIDName(own, options):
		return other, nil
	case wasInADocument:
	case isIDName(content, options) || textNames.has(name) || pathNames.has(name):
		return other, nil
	case isCode(own, above):
	case !isProse(content):
		return other, nil
	case !options.IrregularRows:
		return nil, fmt.Errorf("the row could be document %.40q or the header of another export: pass each export by itself%s", own, orIrregular)
	}
	h.idCells.Store(cell, true)
	return nil, nil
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
