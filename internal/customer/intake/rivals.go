package intake

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// A column's name is only a hint of what it holds. Where no flag has chosen the content, the rows must bear the choice
// out: no column that was passed over may have a better claim to be the text.

// sampledRows is how many rows from the start are weighed, and how many of the empty documents.
const sampledRows = 200

// A rival is a column with such a claim, and the flag that would choose it.
type rival struct{ column, flag string }

func (s *scanner) checkRivals() error {
	if s.options.TextColumn+s.options.PathColumn != "" {
		return nil
	}
	first, weighed, empty := uint32(s.in.Files), 0, 0 // A folder's own files come first, and have no columns.
	sample := min(sampledRows, s.in.Documents-s.in.Files)
	claims := map[rival]int{}
	for row := first; row < s.in.Rows() && empty < sampledRows; row++ {
		isEmpty := s.in.Digest(row).Text == 0
		if s.in.places.at(row).size >= hugeBytes { // Whatever it is, it is no pointer or excerpt.
			continue
		} else if isEmpty {
			empty++
		} else if weighed >= sample {
			continue
		}
		weighed++
		record, rivals, err := s.rivalsAt(s.in.places.at(row).offset)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrChanged, err)
		}
		for _, r := range rivals {
			if claims[r]++; isEmpty || claims[r] > sample/2 {
				s.complain(record.offset, r.conflictWith(record))
				return nil
			}
		}
	}
	return nil
}

// explainNative names the column that points to a native file's text, if there is one.
func (s *scanner) explainNative(offset int64, problem error) error {
	if record, rivals, _ := s.rivalsAt(offset); len(rivals) > 0 {
		return rivals[0].conflictWith(record)
	}
	return problem
}

func (r rival) conflictWith(record record) error {
	chosen, flag := record.columns[textRole], "--text-column"
	if len(record.path) > 0 {
		chosen, flag = record.columns[pathRole], "--path-column"
	}
	if chosen == "" {
		return fmt.Errorf("the document is empty, but column %q points to a text: pass %s %[1]q, or name the column that is meant with --text-column or --path-column", r.column, r.flag)
	}
	return fmt.Errorf("the text could be that of column %q or of column %q, and they differ: pass %s %[2]q, or %[4]s %[1]q", chosen, r.column, r.flag, flag)
}

// rivalsAt finds the cells of a row that point to a text other than its document's, or hold much more text than it.
func (s *scanner) rivalsAt(offset int64) (r record, rivals []rival, err error) {
	if r, err = s.reader.recordAt(offset); err != nil {
		return r, nil, err
	}
	other := s.in.source.newReader()
	for column, cell := range s.reader.parser.cells() {
		name := plainName(column)
		if slices.Contains(r.columns[:], column) || strings.Contains(name, "native") {
			continue
		}
		if path := asPath(cell); isTextFileName(path) {
			content, err := other.content(record{path: path})
			if err != nil && len(r.path) > 0 && !isTextFileName(r.path) && bytes.ContainsAny(path, `/\`) || err == nil && s.differs(r, content) {
				rivals = append(rivals, rival{column, "--path-column"})
			}
		} else if slices.Contains(textNames.usual, name) && len(r.text) > 0 && len(cell) > 2*len(r.text) {
			rivals = append(rivals, rival{column, "--text-column"})
		}
	}
	return r, rivals, nil
}

// differs reports whether a text has words, and other ones than a record's document.
func (s *scanner) differs(r record, text []byte) bool {
	own, err := s.reader.content(r)
	words := func(text []byte) [][]byte { return bytes.Fields(text[:min(len(text), 1<<16)]) }
	const compared = 1000
	a, b := words(own), words(text)
	return len(b) > 0 && (err != nil || !slices.EqualFunc(a[:min(len(a), compared)], b[:min(len(b), compared)], bytes.Equal))
}
