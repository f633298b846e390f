package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"capline/internal/base/terminal"
	"capline/internal/customer/results"
	"capline/internal/proto/api"
	"capline/internal/worker/function"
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
}

// appendRow takes a row that has passed check, with the texts of its extras.
func (p *rowPrinter) appendRow(text []byte, label results.Label, extras []string) ([]byte, error) {
	id := label.ID
	switch p.format {
	case JSONLines:
		return jsonRow{p.rowLayout, label, extras}.append(text), nil
	case DAT:
		id = p.cell(id)
	default:
		id = p.sheet.IDCell(id)
	}
	text = p.appendCells(p.appendCell(text, id), p.cell(label.Label), problemOf(label))
	for i := range p.fields {
		var field function.Field
		if i < len(label.Fields) {
			field = label.Fields[i]
		}
		var err error
		if text, err = p.appendField(append(text, p.format.separator()), field); err != nil {
			return text, errRow(label, err)
		}
	}
	for _, extra := range extras {
		text = p.appendCells(text, p.cell(extra))
	}
	return p.endRow(text), nil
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

func (p *rowPrinter) header() (text []byte, _ error) {
	if err := checkReadsBack(p.format, p.idName); err != nil {
		return nil, api.Errorf(api.Invalid, "the ID's heading %v, or name another with --id-heading", err)
	}
	switch p.format {
	case JSONLines:
		return nil, nil
	case DAT:
		text = []byte("\ufeff") // Review platforms take a DAT file without it for Windows-1252.
	}
	text = p.appendCells(p.appendCells(p.appendCell(text, p.cell(p.idName)), "label", "problem"), p.fields...)
	for _, e := range p.extras {
		text = p.appendCells(text, e.name)
	}
	return p.endRow(text), nil
}

func (f Format) separator() byte {
	switch f {
	case TSV:
		return '\t'
	case DAT:
		return '\x14'
	}
	return ','
}

func (p *rowPrinter) endRow(text []byte) []byte {
	if p.format == DAT {
		text = append(text, '\r')
	}
	return append(text, '\n')
}

// cell makes a user's text safe for the format.
func (p *rowPrinter) cell(text string) string {
	if p.format == DAT {
		return p.sheet.shown(datCell(text))
	}
	return p.sheet.cell(text)
}

// appendCells adds cells to a row that has one already.
func (p *rowPrinter) appendCells(text []byte, cells ...string) []byte {
	for _, cell := range cells {
		text = p.appendCell(append(text, p.format.separator()), cell)
	}
	return text
}

// appendCell quotes as encoding/csv does. That takes only whole rows of strings, and would copy and scan each vector's text twice.
func (p *rowPrinter) appendCell(text []byte, cell string) []byte {
	var quote string
	if first, _ := utf8.DecodeRuneInString(cell); p.format == DAT {
		quote = "þ"
	} else if strings.IndexByte(cell, p.format.separator()) >= 0 || strings.ContainsAny(cell, "\"\r\n") || unicode.IsSpace(first) || cell == `\.` {
		quote, cell = `"`, strings.ReplaceAll(cell, `"`, `""`)
	}
	return append(append(append(text, quote...), cell...), quote...)
}

func (p *rowPrinter) appendField(text []byte, field function.Field) (_ []byte, err error) {
	if len(field.Vector) > 1 {
		quote := vectorQuotes[p.format]
		return append(field.AppendJSON(append(text, quote...)), quote...), nil
	}
	cell := field.Text()
	if p.format == DAT {
		err = checkReadsBack(DAT, cell)
	}
	if bytes.IndexByte(field.Value, '"') >= 0 { // Only a string can be a formula, also within an array.
		cell = p.cell(cell)
	}
	return p.appendCell(text, cell), err
}

// vectorQuotes are what appendCell would put around numbers with commas between them.
var vectorQuotes = map[Format]string{CSV: `"`, DAT: "þ"}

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
