package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"capline/internal/base/terminal"
	"capline/internal/customer/results"
	"capline/internal/proto/api"
)

// A Format is a way to write rows.
type Format string

const (
	CSV       Format = "csv"
	TSV       Format = "tsv"
	DAT       Format = "dat"
	JSONLines Format = "jsonl"
)

// isForSheets reports whether a spreadsheet may open the rows.
func (f Format) isForSheets() bool { return f == CSV || f == TSV }

// FormatOfExtension includes the names that promise no format.
var FormatOfExtension = map[string]Format{
	".csv": CSV, ".tsv": TSV, ".tab": TSV, ".dat": DAT,
	".jsonl": JSONLines, ".ndjson": JSONLines, ".json": JSONLines, "": CSV, ".txt": CSV,
}

// A rowLayout is the columns of some rows: the ID, label and problem, the function's fields, and then the extras.
type rowLayout struct {
	idName string
	fields []string
	extras []extra
}

// An extra is a column that is added on request.
type extra struct {
	name string
	of   func(results.Label) string
}

// A rowWriter takes a row with the texts of its extras.
type rowWriter func(label results.Label, extras []string) error

// start writes any header, and returns what writes a row.
func (l rowLayout) start(out *bufio.Writer, f Format, s *Sheet) (func(results.Label) error, error) {
	write, err := l.writer(out, f, s)
	extras := make([]string, len(l.extras))
	return func(label results.Label) error {
		for i, e := range l.extras {
			extras[i] = e.of(label)
		}
		if err := checkRow(f, label, extras); err != nil {
			return api.Errorf(api.Invalid, "the row of document %q %v", label.ID, err)
		}
		if f.isForSheets() {
			if err := s.IDs.Check(label.ID); err != nil {
				return err
			}
		}
		return write(label, extras)
	}, err
}

// checkRow refuses a row that would read back as something else.
func checkRow(f Format, label results.Label, extras []string) error {
	if f == DAT && strings.Contains(label.ID, "\r") {
		return errNotInDAT
	}
	err := cmp.Or(checkReadsBack(f, label.ID), checkReadsBack(f, label.Label))
	for _, text := range extras {
		err = cmp.Or(err, checkReadsBack(f, text))
	}
	for i := 0; f == DAT && i < len(label.Fields); i++ {
		err = cmp.Or(err, checkReadsBack(f, label.Fields[i].Text()))
	}
	return err
}

// Review platforms differ on whether a doubled quote stands for one, so DAT has no escapes to rely on.
var errNotInDAT = errors.New("has þ, ®, U+0014 or a carriage return, which a DAT file cannot carry: write TSV or CSV")

func checkReadsBack(f Format, text string) error {
	switch {
	case !utf8.ValidString(text):
		return fmt.Errorf("has %q, which an earlier capline took from an input that was not UTF-8: leave that column out", text)
	case f == DAT && strings.ContainsAny(text, "þ®\x14"):
		return errNotInDAT
	}
	return nil
}

func (l rowLayout) writer(out *bufio.Writer, f Format, s *Sheet) (rowWriter, error) {
	if err := checkReadsBack(f, l.idName); err != nil {
		return nil, api.Errorf(api.Invalid, "the ID's heading %v, or name another with --id-heading", err)
	}
	if f == JSONLines {
		var line []byte
		return func(label results.Label, extras []string) error {
			line = jsonRow{l, label, extras}.append(line[:0])
			_, err := out.Write(line)
			return err
		}, nil
	}
	table := csv.NewWriter(out) // It adopts the buffer, and has none of its own.
	idCell, cell, writeRow := s.IDCell, s.cell, table.Write
	switch f {
	case TSV:
		table.Comma = '\t'
	case DAT:
		cell = func(text string) string { return s.shown(datCell(text)) }
		idCell, writeRow = cell, func(cells []string) error {
			_, err := out.WriteString("þ" + strings.Join(cells, "þ\x14þ") + "þ\r\n")
			return err
		}
		_, _ = out.WriteString("\ufeff") // Review platforms take a DAT file without it for Windows-1252. An error recurs.
	}
	cells := []string{cell(l.idName), "label", "problem"}
	cells = append(cells, l.fields...)
	for _, e := range l.extras {
		cells = append(cells, e.name)
	}
	return func(label results.Label, extras []string) error {
		clear(cells)
		cells[0], cells[1], cells[2] = idCell(label.ID), cell(label.Label), problemOf(label)
		for i, field := range label.Fields {
			if cells[3+i] = field.Text(); bytes.IndexByte(field.Value, '"') >= 0 { // Only a string can be a formula, also within an array.
				cells[3+i] = cell(cells[3+i])
			}
		}
		for i, text := range extras {
			cells[3+len(l.fields)+i] = cell(text)
		}
		return writeRow(cells)
	}, writeRow(cells)
}

// datCell keeps text within its line.
var datCell = strings.NewReplacer("\r\n", "®", "\n", "®", "\r", "®").Replace

// A jsonRow is one line of JSON Lines.
type jsonRow struct {
	rowLayout
	label results.Label
	// texts are those of the extras.
	texts []string
}

func (r jsonRow) append(row []byte) []byte {
	row = append(row, '{')
	named := func(name string) []byte { return append(terminal.AppendJSON(row, jsonText(name)), ':') }
	add := func(name string, value []byte) { row = append(terminal.AppendJSON(named(name), value), ',') }
	add(r.idName, jsonText(r.label.ID))
	add("label", jsonText(r.label.Label))
	add("problem", jsonText(problemOf(r.label))) // A dataframe takes its columns, and their types, from the first rows.
	for i, name := range r.fields {
		switch {
		case i >= len(r.label.Fields):
			add(name, []byte("null"))
		case r.label.Fields[i].Vector != nil: // This machine wrote its text, which is only numbers.
			row = append(append(named(name), r.label.Fields[i].Value...), ',')
		default:
			add(name, r.label.Fields[i].Value)
		}
	}
	for i, e := range r.extras {
		add(e.name, jsonText(r.texts[i]))
	}
	return append(row[:len(row)-1], '}', '\n')
}

func jsonText(text string) []byte {
	encoded, _ := json.Marshal(text) // Any string can be written.
	return encoded
}
