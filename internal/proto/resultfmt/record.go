package resultfmt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

// A Record is what a function made of one document.
type Record struct {
	Label string
	// Fields has a value for each of the program's Fields. A group's equal records of over 16 KiB share theirs.
	Fields []Field
	// Failure, if set, takes the place of the rest: Crashed, MemoryLimit, ResultTooLarge, BadOutput or TooLong.
	Failure exchange.Failure
	// Apart tells that the function saw this document alone, though it is meant to see a group whole.
	Apart bool `json:",omitempty"`
}

// A Field is one named value of a record: a JSON string, number, boolean, array or null.
type Field struct {
	Name string
	// Value is the field as JSON, unless it has a Vector.
	Value json.RawMessage
	// Vector has the numbers of a field that the module declares as one, unless that is null.
	Vector []float32
	// Width, if set, tells that Vector is a list of vectors, of so many numbers each.
	Width int `json:",omitempty"`
}

// Vectors returns each of a list of vectors, or just the one. They share the memory of Vector.
func (f Field) Vectors() [][]float32 {
	return slices.Collect(slices.Chunk(f.Vector, max(1, cmp.Or(f.Width, len(f.Vector)))))
}

// Size is the bytes of memory that the value takes.
func (f Field) Size() int { return len(f.Value) + numberBytes*len(f.Vector) }

// AppendJSON appends the value. It gives each number of a vector the fewest digits that read back as the same float32.
func (f Field) AppendJSON(text []byte) []byte {
	if f.Vector == nil {
		return append(text, f.Value...)
	}
	text = append(text, '[')
	if f.Width == 0 {
		return append(appendNumbers(text, f.Vector), ']')
	}
	for i, vector := range f.Vectors() {
		if i > 0 {
			text = append(text, ',')
		}
		text = Field{Vector: vector}.AppendJSON(text)
	}
	return append(text, ']')
}

// Text returns the value as a table shows it: a string without its quotes, and nothing for null.
func (f Field) Text() string {
	switch {
	case bytes.HasPrefix(f.Value, []byte(`"`)):
		text, _ := jsontext.AppendUnquote(nil, f.Value) // Half a surrogate pair becomes U+FFFD.
		return string(text)
	case f.Vector == nil && string(f.Value) == "null":
		return ""
	}
	return string(f.AppendJSON(nil))
}

var (
	errBadLabel   = fmt.Errorf("%w: a label is 1 to %d bytes of UTF-8 without control characters", ErrBadOutput, spec.MaxLabelBytes)
	ErrBadSummary = fmt.Errorf("%w: a summary is UTF-8 text with no control characters but tab and newline", ErrBadOutput)
)

// ParseRecord reads the line that a module printed for a document: a label, or with fields a JSON array of the
// label and their values.
func ParseRecord(line string, fields []string) (Record, error) {
	record := Record{Label: line}
	if len(fields) > 0 {
		var values []json.RawMessage
		if !utf8.ValidString(line) || json.Unmarshal([]byte(line), &values) != nil || len(values) != 1+len(fields) || values[0][0] != '"' {
			return Record{}, fmt.Errorf("%w: a record is a JSON array of a label and %d values, in UTF-8 on one line", ErrBadOutput, len(fields))
		}
		record.Label = Field{Value: values[0]}.Text()
		for i, value := range values[1:] {
			switch value[0] {
			case '{':
				return Record{}, fmt.Errorf("%w: the field %s must be a string, number, boolean, array or null", ErrBadOutput, fields[i])
			case '[': // Its white space could break a table's row.
				var compact bytes.Buffer
				_ = json.Compact(&compact, value) // It was just read as JSON.
				value = compact.Bytes()
			}
			record.Fields = append(record.Fields, Field{Name: fields[i], Value: value})
		}
	}
	if !IsLabel([]byte(record.Label)) {
		return Record{}, errBadLabel
	}
	return record, nil
}

// LabelOf reads no more than the start of a line that ParseRecord has passed.
func (d Layout) LabelOf(line string) (label string) {
	if len(d.Fields) == 0 {
		return line
	}
	values := json.NewDecoder(strings.NewReader(line))
	_, _ = values.Token() // the bracket
	_ = values.Decode(&label)
	return label
}

// IsLabel reports whether b may be a label.
func IsLabel(b []byte) bool {
	return len(b) > 0 && len(b) <= spec.MaxLabelBytes && utf8.Valid(b) && !bytes.ContainsFunc(b, unicode.IsControl)
}

// IsText reports whether b is safe to print on a terminal.
func IsText(b []byte) bool {
	return utf8.Valid(b) && !bytes.ContainsFunc(b, func(r rune) bool {
		return unicode.IsControl(r) && r != '\n' && r != '\t'
	})
}

// Line undoes ParseRecord. It has only what a row shows, so nothing that a row hides can reach a summary.
func (r Record) Line() []byte {
	if len(r.Fields) == 0 {
		return []byte(r.Label)
	}
	start := bytes.NewBufferString("[")
	label := json.NewEncoder(start)
	label.SetEscapeHTML(false) // A module need not decode what it printed with no escape.
	_ = label.Encode(r.Label)  // Any string can be written.
	line := bytes.TrimSuffix(start.Bytes(), []byte("\n"))
	for _, field := range r.Fields {
		line = append(append(line, ','), field.printed()...)
	}
	return append(line, ']')
}
