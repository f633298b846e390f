package parquetrows

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
)

// One goroutine decodes the pages, since any page may take a great deal of memory. Others spell and write the rows, in batches.

const (
	// batchBytes is about the size of a batch, in which a value counts for valueBytes more than its own.
	batchBytes = 256 << 10
	valueBytes = 24
	// batchesAtOnce keep up with the decoder.
	batchesAtOnce = 8
	// A row of hugeBytes is written before the next is read, and is not copied.
	hugeBytes = 1 << 20
)

type lineWriter struct {
	to     io.Writer
	root   *node
	index  rangeIndex
	ending []byte

	// batches are used in turn, and sent counts them.
	batches [batchesAtOnce]batch
	sent    int
	rows    int64
	// turn gives the first error so far, once all that was sent is written. Only the batch whose turn it is uses to and written.
	turn    chan error
	written int64
}

// A batch's fields are its goroutine's until writing is done.
type batch struct {
	writing sync.WaitGroup
	rows    []parquet.Row
	values  []parquet.Value
	bytes   []byte
	line    line
	// err is the first of this batch and of all before it.
	err error
}

// add takes a row that lasts only until it returns. Its error may be that of an earlier row.
func (w *lineWriter) add(row parquet.Row) error {
	b, size := &w.batches[w.sent%batchesAtOnce], 0
	w.rows++
	for _, value := range row {
		if hasBytes(value) {
			size += len(value.ByteArray())
		}
	}
	if size >= hugeBytes {
		b.rows = append(b.rows, row)
		err := w.flush()
		b.line = line{} // Otherwise each batch would keep such room.
		return err
	}
	if b.copy(row); len(b.bytes)+valueBytes*len(b.values) < batchBytes {
		return nil
	}
	w.send()
	next := &w.batches[w.sent%batchesAtOnce]
	next.writing.Wait()
	return next.err
}

func hasBytes(v parquet.Value) bool {
	return v.Kind() == parquet.ByteArray || v.Kind() == parquet.FixedLenByteArray
}

func (b *batch) copy(row parquet.Row) {
	for _, value := range row {
		if start := len(b.bytes); hasBytes(value) {
			b.bytes = append(b.bytes, value.ByteArray()...)
			value = value.Kind().Value(b.bytes[start:]).Level(value.RepetitionLevel(), value.DefinitionLevel(), value.Column())
		}
		b.values = append(b.values, value)
	}
	b.rows = append(b.rows, slices.Clip(b.values[len(b.values)-len(row):]))
}

func (w *lineWriter) send() {
	b, before, after := &w.batches[w.sent%batchesAtOnce], w.turn, make(chan error, 1)
	first := w.rows - int64(len(b.rows))
	w.sent, w.turn = w.sent+1, after
	b.writing.Go(func() {
		b.err = w.spell(b, first)
		if before != nil {
			b.err = cmp.Or(<-before, b.err)
		}
		if b.err == nil {
			var n int
			n, b.err = w.to.Write(b.line.text)
			w.written += int64(n)
		}
		clear(b.rows)
		b.rows, b.values, b.bytes = b.rows[:0], b.values[:0], b.bytes[:0]
		after <- b.err
	})
}

// flush writes every row that was added.
func (w *lineWriter) flush() error {
	last := &w.batches[w.sent%batchesAtOnce]
	w.send()
	for i := range w.batches {
		w.batches[i].writing.Wait()
	}
	return last.err
}

// spell makes a batch's lines. first is the number of its first row, from 0.
func (w *lineWriter) spell(b *batch, first int64) (err error) {
	defer recoverDamage(&err)
	l := &b.line
	l.text = l.text[:0]
	for i, row := range b.rows {
		l.leaves = l.leaves[:0]
		for _, values := range row.Range {
			l.leaves = append(l.leaves, values)
		}
		number := first + int64(i)
		if l.addValue(w.root); l.problem != nil {
			return fmt.Errorf("in row %d, %w", number+1, l.problem)
		}
		l.text = append(w.index.appendTo(l.text[:len(l.text)-1], number), w.ending...)
	}
	return nil
}
