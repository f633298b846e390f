package intake

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// maxNameBytes is longer than any column's name.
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
func (h *header) next(fields [][]byte, options Options) (*header, error) {
	repeated := 0
	for _, field := range fields {
		if len(field) > maxNameBytes {
			return nil, nil
		}
	}
	for _, field := range fields {
		if h.isName[string(bytes.TrimSpace(field))] {
			repeated++
		}
	}
	// Cells such as "id" and "text" occur in documents' rows too, but those have a number in their ID.
	id := h.columns[idRole][0]
	if repeated <= len(fields)/2 && id < len(fields) && bytes.ContainsFunc(fields[id], unicode.IsDigit) {
		return nil, nil
	}
	names := trimmed(fields)
	if slices.Equal(names, h.names) {
		return h, nil
	}
	next, err := readHeader(names, options)
	switch {
	case err == nil:
		return &next, nil
	case repeated >= 2 || id < len(names) && plainName(names[id]) == plainName(h.names[id]):
		return nil, fmt.Errorf("the row is the header of another export, which starts here: %w. Rename its columns, or pass each export by itself", err)
	}
	return nil, nil
}

func trimmed(fields [][]byte) []string {
	names := make([]string, len(fields))
	for i, field := range fields {
		names[i] = strings.TrimSpace(string(field))
	}
	return names
}
