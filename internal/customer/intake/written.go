package intake

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strings"
)

// IsOutput reports whether a file starts as one that a command writes on request: results, a report or an audit's bundle.
// Labelled documents can look like results, so it also returns the first row of those, which starts with an ID and a label.
func IsOutput(file io.ReaderAt) (first []Cell, is bool, _ error) {
	text, _, _, err := asText(file, Options{})
	if err != nil {
		return nil, false, nil // It is no text, or an archive.
	}
	defer func() { _ = text.Close() }() // It was only read.
	// An escape in JSON takes up to six bytes.
	head, err := io.ReadAll(io.LimitReader(text, 8*ownHead))
	if err != nil {
		return nil, false, err
	}
	head = bytes.TrimPrefix(head, byteOrderMark)
	if bytes.HasPrefix(head, []byte("capline audit bundle\n")) || isReport(head) {
		return nil, true, nil
	}
	names, row := firstInJSON(head)
	if names == nil {
		names, row = firstInTable(head)
	}
	if len(names) < 2 || names[1] != "label" {
		return nil, false, nil
	}
	var problem string
	for i, name := range names {
		if first = append(first, Cell{name, row[i]}); name == "problem" {
			problem = row[i]
		}
	}
	// A row with a problem has a label only if that is in doubt.
	is = problem == "" || row[1] == "" || strings.HasPrefix(problem, "disputed") || strings.HasPrefix(problem, "unchecked")
	return first, is, nil
}

// firstInJSON returns the keys and values of a line that has only plain values, as a row of results does.
func firstInJSON(head []byte) (names, row []string) {
	line, _, _ := bytes.Cut(head, lf)
	if !bytes.HasPrefix(line, []byte(`{"`)) || !json.Valid(line) {
		return nil, nil
	}
	tokens := json.NewDecoder(bytes.NewReader(line))
	tokens.UseNumber()
	for _, _ = tokens.Token(); tokens.More(); { // The line is sound, so no token fails.
		key, _ := tokens.Token()
		value, _ := tokens.Token()
		text, isText := value.(string)
		if _, hasParts := value.(json.Delim); hasParts || !isText && len(row) < 2 {
			return nil, nil
		}
		names, row = append(names, fmt.Sprint(key)), append(row, text)
	}
	return names, row
}

// firstInTable returns a header that has "problem" in its place, and the row below it. A spreadsheet may have saved them again.
func firstInTable(head []byte) (names, row []string) {
	if bytes.HasPrefix(head, []byte("þ")) { // In a DAT file a quotation mark is text.
		head = []byte(strings.NewReplacer("þ", `"`, `"`, `""`, "\x14", ",").Replace(string(head)))
	}
	for _, separator := range ",\t;" {
		table := csv.NewReader(bytes.NewReader(head))
		table.Comma, table.LazyQuotes, table.FieldsPerRecord = separator, true, -1
		if names, _ = table.Read(); len(names) > 2 && names[2] == "problem" { // With these settings only the end is an error.
			row, _ = table.Read()
			return names, append(row, make([]string, len(names))...)
		}
	}
	return nil, nil
}

// A Cell is a row's text under a heading.
type Cell struct{ Heading, Text string }

// NamesID reports whether an input's column under this heading would be taken for its IDs.
func (c Cell) NamesID() bool { return c.plays(idRole) }

// NamesText is NamesID for texts.
func (c Cell) NamesText() bool { return c.plays(textRole) }

// NamesContent is NamesID for texts, or paths to them.
func (c Cell) NamesContent() bool { return c.NamesText() || c.plays(pathRole) }

func (c Cell) plays(role int) bool {
	h, _ := readHeader([]string{c.Heading}, Options{}) // It lacks the other roles, which is no matter.
	return h.has(role)
}

// MayBeShard reports whether a folder's file of this name may be read for its rows.
func MayBeShard(name string) bool { return shardName.MatchString(name) }
