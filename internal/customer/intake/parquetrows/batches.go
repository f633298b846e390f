package parquetrows

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/inorder"
)

// One goroutine puts the columns' values into rows. Others spell those, in batches.

const (
	// batchBytes is about the size of a batch, in which a value counts for valueBytes more than its own.
	batchBytes = 256 << 10
	valueBytes = 24
	// spellingBytes is the room for batches. A row that takes all of it is written before the next is spelt.
	spellingBytes = 4 << 20
	rowsAtOnce    = 64
)

// A speller has what all of a file's lines share.
type speller struct {
	root   *node
	index  rangeIndex
	ending []byte
}

type batch struct {
	// first is the number of its first row, from 0.
	first  int64
	size   int
	rows   []parquet.Row
	values []parquet.Value
	line   line
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func newBatch(first int64) *batch {
	b, _ := spareBatches.Get().(*batch)
	b.first = first
	return b
}

// free lets go of the pages that the batch points into.
func (b *batch) free() {
	if b.size < 2*batchBytes {
		clear(b.rows)
		clear(b.values)
		*b = batch{rows: b.rows[:0], values: b.values[:0], line: line{text: b.line.text[:0]}}
		spareBatches.Put(b)
	}
}

func hasBytes(kind parquet.Kind) bool {
	return kind == parquet.ByteArray || kind == parquet.FixedLenByteArray
}

func (b *batch) add(row parquet.Row) {
	for i := range row {
		b.size += valueBytes
		if hasBytes(row[i].Kind()) {
			b.size += len(row[i].ByteArray())
		}
	}
	b.values = append(b.values, row...)
	b.rows = append(b.rows, slices.Clip(b.values[len(b.values)-len(row):]))
}

// eachBatch hands over all rows.
func (f *File) eachBatch(ctx context.Context, take func(*batch) error) (err error) {
	defer recoverDamage(&err)
	rows, read, count := f.rows(ctx), make([]parquet.Row, rowsAtOnce), int64(0)
	defer func() { _ = rows.Close() }() // They were only read.
	for b := newBatch(0); ctx.Err() == nil; {
		n, end := rows.ReadRows(read)
		for _, row := range read[:n] {
			b.add(row)
			count++
			if b.size < batchBytes {
				continue
			} else if err := take(b); err != nil {
				return err
			}
			b = newBatch(count)
		}
		switch {
		case end == nil && n > 0:
		case end != nil && !errors.Is(end, io.EOF):
			return cmp.Or(take(b), end)
		case count != f.file.NumRows():
			return cmp.Or(take(b), damaged(fmt.Sprintf("it has %d rows, and its footer says %d", count, f.file.NumRows())))
		default:
			return take(b)
		}
	}
	return ctx.Err()
}

func (s *speller) write(ctx context.Context, w io.Writer, f *File) (written int64, _ error) {
	feed := func(ctx context.Context, add func(int, inorder.Work[*batch]) error) error {
		return f.eachBatch(ctx, func(b *batch) error {
			return add(b.size, func(context.Context) (*batch, error) { return b, s.spell(b) })
		})
	}
	for b, err := range inorder.Run(ctx, spellingBytes, feed) {
		if err != nil {
			return written, err
		}
		n, err := w.Write(b.line.text)
		written += int64(n)
		if err != nil {
			return written, err
		}
		b.free()
	}
	return written, nil
}

// spell makes a batch's lines.
func (s *speller) spell(b *batch) (err error) {
	defer recoverDamage(&err)
	l := &b.line
	for i, row := range b.rows {
		l.leaves = l.leaves[:0]
		for _, values := range row.Range {
			l.leaves = append(l.leaves, values)
		}
		number := b.first + int64(i)
		l.addValue(s.root)
		if l.problem != nil {
			return fmt.Errorf("in row %d, %w", number+1, l.problem)
		}
		l.text = append(s.index.appendTo(l.text[:len(l.text)-1], number), s.ending...)
	}
	return nil
}
