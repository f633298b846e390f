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
	"io"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"capline/internal/inference/header"
	"capline/internal/inference/tokenizer"
	"capline/internal/proto/included"
)

// MostBytes is how much of a document is looked at. It bounds the tokenizer's memory.
const MostBytes = 1 << 20

// A Model is a converted model with a job's parameters. It runs one document at a time.
type Model struct {
	task   task
	params params
	// seconds is the time limit for reading as many tokens as the model can, once.
	seconds int
}

// A task is what a model does with a text.
type task interface {
	// labels are all that run may give.
	labels() []string
	// columns are the fields of its rows.
	columns() []column
	// given returns the task for a document that has these other columns.
	given(included.Columns) (task, error)
	// fits reports whether run would read all of a text.
	fits(text string) bool
	run(text string) answer
	// merge makes one answer of those for a document's windows.
	merge(windows []answer) answer
}

// An answer has those of its fields that the task's columns show.
type answer struct {
	label     int
	scores    []float32
	embedding []float32
	reason    string
	tokens    []uint32
	truncated bool
	// at counts the document's characters before the window that gave the answer. starts has that for each window.
	at     int
	starts []int
	// fields are the answers to a survey's questions.
	fields []answer
	// value is a written answer, or nil if there is none, and likelihood the mean logarithm of its tokens' probabilities.
	value      any
	likelihood float64
	// err is why the document has no answer.
	err error
}

// contents is the part of a model's header that the module reads.
type contents struct {
	Task      string
	Seconds   int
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
func Open(host Host, parameters []byte) (*Model, error) {
	c := new(contents)
	if err := header.Read(dataReader{host}, int64(host.DataSize()), c); err != nil {
		return nil, err
	}
	p, err := parseParams(parameters, c.Task)
	if err != nil {
		return nil, err
	}
	c.Tokenizer.Open(host)
	m := &Model{params: p, seconds: c.Seconds}
	switch c.Task {
	case "classify":
		c.Encoder.open(host, &c.Tokenizer)
		m.task, err = classifier{headed{model: c}, p}, p.Wins.check(c.Labels, p.Long)
	case "embed":
		c.Encoder.open(host, &c.Tokenizer)
		m.task = embedder{headed{model: c}, p}
	case "prompt":
		c.Decoder.open(host)
		if p.Fields != nil {
			m.task, err = newSurvey(c, p)
		} else {
			m.task, err = newPrompter(c, p)
		}
	default:
		err = fmt.Errorf("the model's task, %q, is unknown", c.Task)
	}
	if err != nil {
		return nil, err
	}
	return m, m.checkColumns()
}

type dataReader struct{ Host }

func (d dataReader) ReadAt(to []byte, offset int64) (int, error) {
	d.Read(to, uint64(offset))
	return len(to), nil
}

func littleEndian[T uint32 | float32](numbers []T) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, numbers) // It fails only for a type of no fixed size.
	return encoded
}

var errOverflow = errors.New("the model's numbers overflowed")

// Run writes a document's line. It needs only the first MostBytes of the document, and one more.
func (m *Model) Run(w io.Writer, document []byte) error {
	a := m.answer(document)
	if errors.Is(a.err, errTooLong) && m.declines() {
		return writeJSON(w, tooLongLine)
	} else if a.err != nil {
		return a.err
	}
	row := []any{m.task.labels()[a.label]}
	for _, c := range m.columns() {
		row = append(row, c.value(a))
	}
	return writeJSON(w, row)
}

// declines is false where nothing but a column can be too long, so that such a job needs no further ability of its machines.
func (m *Model) declines() bool { return m.params.Long != cutLong || m.params.Fields != nil }

func (m *Model) answer(document []byte) answer {
	columns, raw := included.Split(document[:min(len(document), MostBytes)])
	isWhole := len(document) <= MostBytes
	if !isWhole && (m.params.Long != cutLong || columns == nil && included.IsMarked(document)) {
		return answer{err: errTooLong}
	}
	decoded, err := decodeText(raw)
	if err != nil {
		return answer{err: err}
	}
	t, err := m.task.given(columns)
	if err != nil {
		return answer{err: err}
	}
	text := unsafe.String(unsafe.SliceData(decoded), len(decoded)) // Nothing keeps it past this call.
	switch {
	case m.params.Long == inWindows:
		return runWindows(t, text, m.params.MaxWindows)
	case m.params.Long != cutLong && !t.fits(text):
		return answer{err: errTooLong}
	}
	a := runChecked(t, text)
	a.truncated = a.truncated || !isWhole
	return a
}

func runChecked(t task, text string) answer {
	a := t.run(text)
	if a.err == nil && (!allFinite(a.scores) || !allFinite(a.embedding)) {
		a.err = errOverflow
	}
	return a
}

// Warm fills the caches of the allocator and of JSON's encoder, which every call would otherwise fill again.
// That is nothing beside a decoder's work on a document, so one is left cold.
func (m *Model) Warm() {
	switch m.task.(type) {
	case classifier, embedder:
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
