// Package inference runs a model that python/capline converted. It is the code of the module that --model stands for,
// and leaves all arithmetic on more than one row to the host.
//
// The sandbox undoes a call's writes, and each page that a call writes costs it a fault. So Open does all that no
// document changes, and a document is run in as little memory as will do.
package inference

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"capline/guest/tensor"
	"capline/internal/inference/header"
	"capline/internal/inference/tokenizer"
)

// MostBytes is how much of a document is looked at. It bounds the tokenizer's memory.
const MostBytes = 1 << 20

// A Model is a converted model with a job's parameters. It runs one document at a time.
type Model struct {
	task   task
	params params
}

// A task is what a model does with a text.
type task interface {
	// labels are all that run may give.
	labels() []string
	// columns are the fields of its rows.
	columns() []column
	run(text string) answer
}

// An answer has those of its fields that the task's columns show.
type answer struct {
	label     int
	scores    []float32
	embedding []float32
	reason    string
	tokens    []uint32
	truncated bool
	// err is why the document has no answer.
	err error
}

// contents is the part of a model's header that the module reads.
type contents struct {
	Task      string
	Tokenizer tokenizer.Tokenizer
	Encoder   encoder
	Labels    []string
	// Independent gives each label a score of its own, by the logistic function, and Raw leaves scores as they come.
	Independent, Raw bool
	// UnitLength scales an embedding, of which only the first Kept numbers are then given, if that is set.
	UnitLength bool
	Kept       int
	Decoder    decoder
	Chat       chat
}

// Open reads the model in the host's data. The parameters are JSON, or empty.
func Open(host tensor.Host, parameters []byte) (*Model, error) {
	c := new(contents)
	if err := header.Read(dataReader{host}, int64(host.DataSize()), c); err != nil {
		return nil, err
	}
	p, err := parseParams(parameters, c.Task)
	if err != nil {
		return nil, err
	}
	c.Tokenizer.Open(host)
	m := &Model{params: p}
	switch c.Task {
	case "classify":
		c.Encoder.open(host, &c.Tokenizer)
		m.task = classifier{c, p}
	case "embed":
		c.Encoder.open(host, &c.Tokenizer)
		m.task = embedder{c}
	case "prompt":
		c.Decoder.open(host)
		m.task, err = newPrompter(c, p)
	default:
		err = fmt.Errorf("the model's task, %q, is unknown", c.Task)
	}
	return m, err
}

type dataReader struct{ tensor.Host }

func (d dataReader) ReadAt(to []byte, offset int64) (int, error) {
	d.Read(to, uint64(offset))
	return len(to), nil
}

// A column is a field of the rows, whose value takes at most so many bytes.
type column struct {
	name  string
	bytes int
	value func(answer) any
}

// numberBytes bounds a float32 in JSON, and the comma before it.
const numberBytes = 24

func (m *Model) columns() []column {
	columns := append(m.task.columns(), column{"truncated", len(",false"), func(a answer) any { return a.truncated }})
	if m.params.TokenChecksum {
		columns = append(columns, column{"token_checksum", numberBytes, func(a answer) any { return adler32.Checksum(littleEndian(a.tokens)) }})
	}
	return columns
}

func littleEndian[T uint32 | float32](numbers []T) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, numbers) // It fails only for a type of no fixed size.
	return encoded
}

// Describe writes the module's description.
func (m *Model) Describe(w io.Writer) error {
	size := 0
	for _, label := range m.task.labels() {
		var line bytes.Buffer
		if err := writeJSON(&line, []string{label}); err != nil {
			return err
		}
		size = max(size, line.Len())
	}
	var fields, vectors []string
	for _, c := range m.columns() {
		if fields, size = append(fields, c.name), size+c.bytes; c.name == embeddingField {
			vectors = append(vectors, c.name)
		}
	}
	return writeJSON(w, map[string]any{"abi": 2, "each": true, "params": true, "fields": fields, "vectors": vectors, "result_bytes": size})
}

var errOverflow = errors.New("the model's numbers overflowed")

// Run writes a document's line. It needs only the first MostBytes of the document, and one more.
func (m *Model) Run(w io.Writer, document []byte) error {
	text, err := decodeText(document[:min(len(document), MostBytes)])
	if err != nil {
		return err
	}
	a := m.task.run(unsafe.String(unsafe.SliceData(text), len(text))) // Nothing keeps it past this call.
	a.truncated = a.truncated || len(document) > MostBytes
	if a.err != nil {
		return a.err
	} else if !allFinite(a.scores) || !allFinite(a.embedding) {
		return errOverflow
	}
	row := []any{m.task.labels()[a.label]}
	for _, c := range m.columns() {
		row = append(row, c.value(a))
	}
	return writeJSON(w, row)
}

// Warm fills the caches of the allocator and of JSON's encoder, which every call would otherwise fill again.
// That is nothing beside a decoder's work on a document, so one is left cold.
func (m *Model) Warm() {
	if _, decodes := m.task.(*prompter); !decodes {
		_ = m.Run(io.Discard, []byte("A few words.")) // What fails here fails in the calls too.
	}
}

// decodeText reads UTF-8, or UTF-16 after a byte order mark. What is invalid becomes U+FFFD.
func decodeText(raw []byte) ([]byte, error) {
	if utf8.Valid(raw) { // No mark of UTF-16 is.
		return bytes.TrimPrefix(raw, []byte("\uFEFF")), nil
	}
	text, _, err := transform.Bytes(transform.Chain(unicode.BOMOverride(transform.Nop), unicode.UTF8.NewDecoder()), raw)
	return text, err
}

func writeJSON(w io.Writer, value any) error {
	out := json.NewEncoder(w)
	out.SetEscapeHTML(false)
	return out.Encode(value)
}
