package cli

import (
	"encoding/csv"
	"encoding/json"
	"regexp"
	"strings"
	"unicode/utf8"

	"capline/client"
)

// A jsonRow is one line of JSON Lines: id, label, any problem, and then the function's fields in their order.
type jsonRow struct {
	label  client.Label
	fields []string
}

func (r jsonRow) MarshalJSON() ([]byte, error) {
	row, err := json.Marshal(struct {
		ID      string `json:"id"`
		Label   string `json:"label"`
		Problem string `json:"problem,omitempty"`
	}{r.label.ID, r.label.Label, problemOf(r.label)})
	for i := 0; i < len(r.fields) && err == nil; i++ {
		var name []byte
		name, err = json.Marshal(r.fields[i])
		value := json.RawMessage("null")
		if i < len(r.label.Fields) {
			value = r.label.Fields[i].Value
		}
		row[len(row)-1] = ','
		row = append(append(append(append(row, name...), ':'), value...), '}')
	}
	return row, err
}

// A csvTable has the same columns as a jsonRow has keys.
type csvTable struct {
	out        *csv.Writer
	fields     int
	onTerminal bool
}

func (t csvTable) cell(text string) string {
	if t.onTerminal {
		return printable(spreadsheetText(text))
	}
	return spreadsheetText(text)
}

func (t csvTable) writeHeader(fields []string) error {
	names := []string{"id", "label", "problem"}
	for _, name := range fields {
		names = append(names, t.cell(name))
	}
	return t.out.Write(names)
}

func (t csvTable) write(label client.Label) error {
	cells := make([]string, 3+t.fields)
	cells[0], cells[1], cells[2] = t.cell(label.ID), t.cell(label.Label), problemOf(label)
	for i, field := range label.Fields {
		if cells[3+i] = field.Text(); field.Value[0] == '"' { // A number or a boolean is no formula.
			cells[3+i] = t.cell(cells[3+i])
		}
	}
	return t.out.Write(cells)
}

const formulaStarts = "-=+@\t\r\n＝＋－＠"

var negativeNumber = regexp.MustCompile(`^-[0-9]+(\.[0-9]+)?$`)

// spreadsheetText puts an apostrophe before a cell that a spreadsheet would run as a formula.
func spreadsheetText(cell string) string {
	// Apostrophes are skipped, so that adding one never makes two different cells equal.
	first, _ := utf8.DecodeRuneInString(strings.TrimLeft(cell, "' "))
	if strings.ContainsRune(formulaStarts, first) && !negativeNumber.MatchString(cell) {
		return "'" + cell
	}
	return cell
}
