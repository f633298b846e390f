package export

import (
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
	"capline/internal/proto/resultfmt"
)

// A Format is a way to write rows.
type Format string

const (
	CSV       Format = "csv"
	TSV       Format = "tsv"
	DAT       Format = "dat"
	JSONLines Format = "jsonl"
	Parquet   Format = "parquet"
)

// isForSheets reports whether a spreadsheet may open the rows.
func (f Format) isForSheets() bool { return f == CSV || f == TSV }

// FormatOfExtension includes the names that promise no format.
var FormatOfExtension = map[string]Format{
	".csv": CSV, ".tsv": TSV, ".tab": TSV, ".dat": DAT, ".parquet": Parquet,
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

// A rowPrinter turns rows into text. Each copy of one counts its own guarded cells, so copies can work side by side.
type rowPrinter struct {
	rowLayout
	format Format
	sheet  Sheet
	// numbers is room for a vector's text. It is nil until the printer has been copied.
	numbers []byte
}

// appendCells takes a row that has passed check, with the texts of its extras.
func (p *rowPrinter) appendCells(cells []string, label results.Label, extras []string) ([]string, error) {
	idCell := p.sheet.IDCell
	if p.format == DAT {
		idCell = p.cell
	}
	cells = append(cells, idCell(label.ID), p.cell(label.Label), problemOf(label))
	for i := range p.fields {
		var field resultfmt.Field
		if i < len(label.Fields) {
			field = label.Fields[i]
		}
		cell, err := p.fieldCell(field)
		if err != nil {
			return nil, errRow(label, err)
		}
		cells = append(cells, cell)
	}
	for _, extra := range extras {
		cells = append(cells, p.cell(extra))
	}
	return cells, nil
}

// check refuses a row that would read back as something else, or whose ID needs a choice. It leaves out the fields, which may be long.
func (p *rowPrinter) check(label results.Label, extras []string) error {
	if p.format == DAT && strings.Contains(label.ID, "\r") {
		return errRow(label, errNotInDAT)
	}
	err := cmp.Or(checkReadsBack(p.format, label.ID), checkReadsBack(p.format, label.Label))
	for _, text := range extras {
		err = cmp.Or(err, checkReadsBack(p.format, text))
	}
	switch {
	case err != nil:
		return errRow(label, err)
	case p.format.isForSheets():
		return p.sheet.IDs.Check(label.ID)
	}
	return nil
}

func errRow(label results.Label, reason error) error {
	return api.Errorf(api.Invalid, "the row of document %q %v", label.ID, reason)
}

// Review platforms differ on whether a doubled quote stands for one, so DAT has no escapes to rely on.
var errNotInDAT = errors.New("has þ, ®, U+0014 or a carriage return, which a DAT file cannot carry: write TSV or CSV")

func checkReadsBack(f Format, text string) error {
	switch {
	case !utf8.ValidString(text):
		return fmt.Errorf("has %q, which an earlier capline took from an input that was not UTF-8: leave that column out", text)
	case f == DAT && (strings.Contains(text, "þ") || strings.Contains(text, "®") || strings.Contains(text, "\x14")):
		return errNotInDAT
	}
	return nil
}

func (p *rowPrinter) header() ([]byte, error) {
	if err := checkReadsBack(p.format, p.idName); err != nil {
		return nil, api.Errorf(api.Invalid, "the ID's heading %v, or name another with --id-heading", err)
	}
	var text bytes.Buffer
	switch p.format {
	case JSONLines:
		return nil, nil
	case DAT:
		text.WriteString("\ufeff") // Review platforms take a DAT file without it for Windows-1252.
	}
	cells := append([]string{p.cell(p.idName), "label", "problem"}, p.fields...)
	for _, e := range p.extras {
		if err := checkReadsBack(p.format, e.name); err != nil {
			return nil, api.Errorf(api.Invalid, "the heading %q %v", e.name, err)
		}
		cells = append(cells, p.cell(e.name))
	}
	p.format.rowWriter(&text)(cells)
	return text.Bytes(), nil
}

// rowWriter returns a function that adds a row of CSV, TSV or DAT to text.
func (f Format) rowWriter(text *bytes.Buffer) func(cells []string) {
	if f == DAT {
		return func(cells []string) {
			opening := "þ"
			for _, cell := range cells {
				text.WriteString(opening)
				text.WriteString(cell)
				opening = "þ\x14þ"
			}
			text.WriteString("þ\r\n")
		}
	}
	table := csv.NewWriter(text)
	if f == TSV {
		table.Comma = '\t'
	}
	return func(cells []string) {
		_ = table.Write(cells) // A buffer takes all.
		table.Flush()
	}
}

// cell makes a user's text safe for the format.
func (p *rowPrinter) cell(text string) string {
	if p.format == DAT {
		return p.sheet.shown(datCell(text))
	}
	return p.sheet.cell(text)
}

func (p *rowPrinter) fieldCell(field resultfmt.Field) (cell string, err error) {
	if len(field.Vector) > 0 {
		p.numbers = field.AppendJSON(p.numbers[:0])
		return string(p.numbers), nil
	}
	cell = field.Text()
	if p.format == DAT {
		err = checkReadsBack(DAT, cell)
	}
	if bytes.IndexByte(field.Value, '"') >= 0 { // Only a string can be a formula, also within an array.
		cell = p.cell(cell)
	}
	return cell, err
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
	named := func(name string) []byte { return append(appendJSONText(row, name), ':') }
	add := func(name, text string) { row = append(appendJSONText(named(name), text), ',') }
	add(r.idName, r.label.ID)
	add("label", r.label.Label)
	add("problem", problemOf(r.label)) // A dataframe takes its columns, and their types, from the first rows.
	for i, name := range r.fields {
		switch row = named(name); {
		case i >= len(r.label.Fields):
			row = append(row, "null"...)
		case r.label.Fields[i].Vector != nil: // Its text is only numbers.
			row = r.label.Fields[i].AppendJSON(row)
		default:
			row = terminal.AppendJSON(row, r.label.Fields[i].Value)
		}
		row = append(row, ',')
	}
	for i, e := range r.extras {
		add(e.name, r.texts[i])
	}
	return append(row[:len(row)-1], '}', '\n')
}

func appendJSONText(row []byte, text string) []byte {
	if !strings.ContainsFunc(text, mayNeedEscape) {
		return append(append(append(row, '"'), text...), '"')
	}
	encoded, _ := json.Marshal(text) // Any string can be written.
	return terminal.AppendJSON(row, encoded)
}

func mayNeedEscape(r rune) bool {
	return r < ' ' || r > '~' || r == '"' || r == '\\' || r == '<' || r == '>' || r == '&'
}
