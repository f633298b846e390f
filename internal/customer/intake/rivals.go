package intake

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A column's name is only a hint of what it holds. Where no flag has chosen the content, the rows must bear the choice
// out: no column that was passed over may have a better claim to be the text.

// sampledRows is how many rows from the start of each kind are weighed, and how many of the empty documents.
const sampledRows = 200

// A rival is a column with such a claim, and the flag that would choose it.
type rival struct{ column, flag string }

// metadata is in the names of columns that hold words, and are still not the document.
var metadata = regexp.MustCompile(`subject|title|^(e?mail)?(to|from|b?cc)$|recipient|participant|author|custodian|date|time|path|url|name|folder|header`)

func (s *scanner) checkRivals() error {
	if s.options.TextColumn+s.options.PathColumn != "" {
		return nil
	}
	for _, k := range s.kinds.all {
		if err := s.weigh(k.first, (len(k.first)+2)/2); err != nil {
			return err
		}
		if err := s.weigh(k.empty, 1); err != nil {
			return err
		}
	}
	return nil
}

// weigh complains of the first claim that so many of the rows support.
func (s *scanner) weigh(rows []uint32, enough int) error {
	claims, pointers := map[rival]int{}, 0
	for _, row := range rows {
		record, rivals, err := s.rivalsAt(s.in.places.at(row).offset)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrChanged, err)
		}
		if isPointer(record.text) {
			pointers++
			if pointers == enough {
				s.ask(record.offset, "column %q holds links such as %#.100q, and not the texts: give the texts' files in a column of paths, with --path-column, or label the links with --text-column %[1]q",
					record.columns[textRole], bytes.TrimSpace(record.text))
			}
		}
		for _, r := range rivals {
			claims[r]++
			if claims[r] == enough {
				s.ask(record.offset, "%v", r.conflictWith(record))
			}
		}
	}
	return nil
}

// explainNative names the column that points to a native file's text, if there is one.
func (s *scanner) explainNative(offset int64, problem error) error {
	switch record, rivals, _ := s.rivalsAt(offset); {
	case len(rivals) == 0:
		return problem
	case s.options.TakesBytes:
		return rivals[0].conflictWith(record)
	default:
		return fmt.Errorf("column %q points to a native file, and the function reads text: pass %s %q", record.columns[pathRole], rivals[0].flag, rivals[0].column)
	}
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
		} else if len(r.text) > 0 && len(cell) > 2*len(r.text) && mayBeTheText(name, cell, r) {
			rivals = append(rivals, rival{column, "--text-column"})
		}
	}
	return r, rivals, nil
}

// ofText is in the plain names that speak of a document's words.
var ofText = regexp.MustCompile(`text|body|content|message|^ocr`)

// mayBeTheText takes a cell that is much longer than a record's text. Beside a column that is named for text and has some,
// a long answer or comment is an ordinary further column.
func mayBeTheText(name string, cell []byte, r record) bool {
	if textNames.has(name) {
		return true
	}
	text := bytes.TrimRight(r.text, " .…")
	// "Content" also heads a document's type.
	isSure := !strings.HasPrefix(plainName(r.columns[textRole]), "content") && (bytes.Contains(text, []byte(" ")) || isProse(text)) && !bytes.HasPrefix(cell, text)
	return (!isSure || ofText.MatchString(strings.ReplaceAll(name, "context", ""))) && isProse(cell) && !metadata.MatchString(name) && !holdsInMarkup(cell, r.text)
}

// holdsInMarkup matches the HTML that an export gives beside a text.
func holdsInMarkup(cell, text []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(cell), []byte("<")) && isProse(text)
}

// differs reports whether a text has words, and other ones than a record's document.
func (s *scanner) differs(r record, text []byte) bool {
	own, err := s.reader.content(r)
	words := func(text []byte) [][]byte { return bytes.Fields(text[:min(len(text), 1<<16)]) }
	const compared = 1000
	a, b := words(own), words(text)
	return len(b) > 0 && (err != nil || !slices.EqualFunc(a[:min(len(a), compared)], b[:min(len(b), compared)], bytes.Equal))
}
