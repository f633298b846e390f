package inference

import (
	"fmt"
	"hash/adler32"
	"io"
	"slices"
	"strings"
)

// A column is a field of the rows, whose value takes at most so many bytes.
type column struct {
	name string
	// kind is its type, as a module's description names it. A vector has none, and a list of vectors has their width.
	kind     string
	isVector bool
	width    int
	bytes    int
	value    func(answer) any
}

const (
	// numberBytes bounds a float32 in JSON, and the comma before it, and placeBytes a place in a document.
	numberBytes = 24
	placeBytes  = len(",1048576")
	// These are the limits of any function.
	mostColumns   = 32
	mostLineBytes = 1 << 20
	mostSeconds   = 24 * 3600
)

func (m *Model) columns() []column {
	columns := append(m.task.columns(), column{name: "truncated", kind: "boolean", bytes: len(",false"), value: func(a answer) any { return a.truncated }})
	if m.params.TokenChecksum {
		checksum := func(a answer) any { return adler32.Checksum(littleEndian(a.tokens)) }
		columns = append(columns, column{name: "token_checksum", kind: "integer", bytes: numberBytes, value: checksum})
	}
	return columns
}

// checkColumns refuses in the parameters' own words what no function may declare.
func (m *Model) checkColumns() error {
	names := []string{"id", "label", "problem"}
	columns := m.columns()
	for _, c := range columns {
		if slices.Contains(names, c.name) {
			return fmt.Errorf("two columns would be named %q: give a field another name", c.name)
		}
		names = append(names, c.name)
	}
	if len(columns) > mostColumns {
		return fmt.Errorf("the fields, with their scores and places, would take %d columns, and a row may have %d: ask fewer", len(columns), mostColumns)
	}
	if size := m.lineBytes(); size > mostLineBytes {
		return fmt.Errorf(`a row could take %d bytes, and may have %d: give fewer "max_windows"`, size, mostLineBytes)
	}
	return nil
}

// jsonBytes counts a value's, and one for the comma before it.
func jsonBytes(value any) int {
	var text strings.Builder
	_ = writeJSON(&text, value) // It is given only texts.
	return text.Len()
}

func longestJSON(labels []string) (size int) {
	for _, label := range labels {
		size = max(size, jsonBytes(label))
	}
	return size
}

func (m *Model) lineBytes() int {
	size := len("[]") + longestJSON(m.task.labels())
	for _, c := range m.columns() {
		size += c.bytes
	}
	return size
}

// A choice tells the customer's tools which column has a label, and where its scores are.
type choice struct {
	Field  string   `json:"field"`
	Labels []string `json:"labels"`
	// Score is left out where the scores do not add up to 1, since it then tells nothing of another label.
	Score  string `json:"score,omitempty"`
	Scores string `json:"scores,omitempty"`
}

func choiceOf(field, prefix string, labels []string, p params) choice {
	c := choice{Field: field, Labels: labels, Score: prefix + "score"}
	if p.Scores {
		c.Scores = prefix + "scores"
	}
	return c
}

// Describe writes the module's description.
func (m *Model) Describe(w io.Writer) error {
	var fields, vectors []string
	types, widths := map[string]string{}, map[string]int{}
	for _, c := range m.columns() {
		fields = append(fields, c.name)
		if c.isVector {
			vectors, widths[c.name] = append(vectors, c.name), c.width
		} else {
			types[c.name] = c.kind
		}
	}
	d := map[string]any{
		"abi": 2, "each": true, "extracted": true, "params": true, "takes_columns": true,
		"fields": fields, "vectors": vectors, "types": types, "widths": widths, "result_bytes": m.lineBytes(), "declines": m.declines(),
	}
	passes := float64(max(m.params.MaxWindows, 1))
	switch t := m.task.(type) {
	case *survey:
		d["choices"], d["columns"], passes = t.choices(), t.placed, passes*t.passes()
	case *prompter:
		d["choices"] = []choice{choiceOf("label", "", t.labels(), m.params)}
	case embedder:
		if m.params.Long == inWindows {
			d["base_bytes"], d["bytes_per_input_byte"] = t.growth()
		}
	case classifier:
		c := choiceOf("label", "", t.labels(), m.params)
		if t.model.Raw || t.model.Independent {
			c.Score = ""
		}
		d["choices"] = []choice{c}
	}
	if passes > 1 {
		d["least_seconds"] = int(min(float64(m.seconds)*passes, mostSeconds))
	}
	return writeJSON(w, d)
}
