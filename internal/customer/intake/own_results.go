package intake

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"

	"capline/internal/customer/intake/parquetrows"
)

// Results and labelled documents are both tables with an ID and a label. To send the first would give their documents a second
// budget, and to leave out the second would lose rows. So a table that could be either is refused.

var resultsLine = regexp.MustCompile(`^\{"[^"]*":(?:"((?:[^"\\]|\\.)*)"|-?\d+),"label":"`)

// isResultsInJSON must tell a function's fields from the text of labelled documents, which may be under any key.
func (s *source) isResultsInJSON(name string, content []byte) bool {
	line, rest, isWhole := bytes.Cut(content, lf)
	id := resultsLine.FindSubmatch(line)
	if id == nil {
		return false
	}
	first, _, _ := bytes.Cut(line[len(`{"`):], []byte(`"`))
	keys, objects := s.keysOf(name)
	if !keys[string(first)] {
		return false
	}
	delete(keys, string(first))
	fields, hasTexts := s.fieldsOfResults(string(first), slices.Sorted(maps.Keys(keys)))
	if hasTexts {
		return keys["problem"] && s.hasColumn(fields, textRole, pathRole) && s.mayBeOwn(name)
	}
	// One object with a label is a document, also where no line break ends it. A long line hides the next, which must then be counted.
	isCutOff := !isWhole && len(content) >= ownHead-len(byteOrderMark)
	looksLikeRows := resultsLine.Match(rest) || isCutOff && (objects > 1 || keys["problem"])
	// A shard with no text is refused, and so is never sent.
	return len(fields) == 0 || s.hasFile(string(id[1])) || looksLikeRows && s.asShard(name).rows == notRows
}

// keysOf reads every line up to one that is no object, since a writer may leave out the keys of nulls.
func (s *source) keysOf(name string) (_ map[string]bool, objects int) {
	keys, parser := map[string]bool{}, &jsonParser{}
	_ = s.readListed(name, func(content *io.SectionReader) error { // An error recurs when it is read as documents.
		for lines := newLineReader(content, 0); ; objects++ {
			line, _, err := lines.nextRecord()
			if err != nil || !parser.isObject(line) {
				return err
			}
			for key := range parser.object {
				keys[key] = true
			}
		}
	})
	return keys, objects
}

func (s *source) isResultsInParquet(name string) (is bool) {
	_ = s.readListed(name, func(content *io.SectionReader) error { // An error recurs when its rows are read.
		file, err := parquetrows.Open(content, content.Size(), nil)
		if err != nil || !file.DescendsFromResults() || len(file.Columns()) == 0 {
			return err
		}
		keys := file.Columns()
		if fields, hasTexts := s.fieldsOfResults(keys[0], keys[1:]); hasTexts {
			is = slices.Contains(keys, "problem") && s.mayBeOwn(name)
		} else { // Only Capline's own file vouches that its further columns are a function's fields, and no texts.
			is = len(fields) == 0 || !file.WasRewritten()
		}
		return nil
	})
	return is
}

// fieldsOfResults takes a table's columns. The ID of results may be a path.
func (s *source) fieldsOfResults(id string, others []string) (fields []string, hasTexts bool) {
	fields = slices.DeleteFunc(slices.Clone(others), func(name string) bool {
		return slices.Contains([]string{"label", "problem", "family", "run", "function"}, name)
	})
	return fields, s.hasColumn([]string{id}, textRole) || s.hasColumn(others, textRole, pathRole)
}

func (s *source) hasColumn(names []string, roles ...int) bool {
	h, _ := readHeader(names, s.options) // It may lack an ID, which is no matter.
	return slices.ContainsFunc(roles, h.has)
}

// mayBeOwn has a file left out for now, and the folder refused unless --is-document names the file.
func (s *source) mayBeOwn(name string) bool {
	if !s.options.WholeFiles { // No table is then read as documents, so no row can be lost.
		s.doubting.Lock()
		defer s.doubting.Unlock()
		s.doubtedOwn = append(s.doubtedOwn, name)
	}
	return true
}

func (s *source) checkOwnIsCertain() error {
	for _, name := range slices.Sorted(slices.Values(s.doubtedOwn)) {
		if slices.Contains(s.own, name) {
			return fmt.Errorf("in %s, %q could be documents, or what Capline wrote about other documents: move it out of the folder, or pass --is-document %[2]q", s.path, name)
		}
	}
	return nil
}
