package parquetrows

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/inorder"
)

const (
	// decodingBytes is the room for pages that are decoded ahead, which the columns share by their sizes. A page that takes
	// all of its column's room is decoded alone.
	decodingBytes = 12 << 20
	// runsAtOnce fill a column's room, if its pages are small.
	runsAtOnce = 16
)

// rows reads all row groups as one, so that small ones are decoded side by side too.
func (f *File) rows(ctx context.Context) parquet.RowReadSeekCloser {
	sizes, all := make([]float64, len(f.file.RowGroups()[0].ColumnChunks())), 1.0
	for _, group := range f.file.Metadata().RowGroups {
		for i, chunk := range group.Columns {
			size := float64(max(0, chunk.MetaData.TotalUncompressedSize))
			sizes[i], all = sizes[i]+size, all+size
		}
	}
	var columns []parquet.ColumnChunk
	for i, leaf := range leavesOf(f.file.Root()) {
		c := &column{ColumnChunk: f.file.RowGroups()[0].ColumnChunks()[i]}
		c.nextRun, c.stop = iter.Pull2(f.runsOf(ctx, leaf, 1+int(decodingBytes*sizes[i]/all)))
		columns = append(columns, c)
	}
	return parquet.NewColumnChunkRowReader(columns)
}

// leavesOf goes by place, since two columns may have one name.
func leavesOf(c *parquet.Column) (leaves []*parquet.Column) {
	if c.Leaf() {
		return []*parquet.Column{c}
	}
	for _, child := range c.Columns() {
		leaves = append(leaves, leavesOf(child)...)
	}
	return leaves
}

func (f *File) runsOf(ctx context.Context, leaf *parquet.Column, room int) iter.Seq2[[]parquet.Page, error] {
	return inorder.Run(ctx, room, func(_ context.Context, add func(int, inorder.Work[[]parquet.Page]) error) (err error) {
		defer recoverDamage(&err)
		buffer := bufio.NewReader(nil)
		decode := func(r run) error {
			return add(r.weight, func(context.Context) ([]parquet.Page, error) { return r.decode() })
		}
		for i, group := range f.file.RowGroups() {
			if group.NumRows() == 0 {
				continue
			}
			c := f.chunk(i, leaf)
			if c.NumValues() < group.NumRows() || c.NumValues() > group.NumRows() && leaf.MaxRepetitionLevel() == 0 {
				return damaged("a column has another number of rows than its group")
			} else if err := c.eachRun(room/runsAtOnce, buffer, decode); err != nil {
				return err
			}
		}
		return nil
	})
}

// A column gives the library its pages, from every row group.
type column struct {
	parquet.ColumnChunk
	nextRun func() ([]parquet.Page, error, bool)
	stop    func()
	run     []parquet.Page
}

func (c *column) Pages() parquet.Pages { return c }

func (c *column) ReadPage() (page parquet.Page, err error) {
	if len(c.run) == 0 {
		var more bool
		c.run, err, more = c.nextRun()
		if err != nil {
			return nil, err
		} else if !more {
			return nil, io.EOF
		}
	}
	page, c.run[0], c.run = c.run[0], nil, c.run[1:]
	if hasBytes(c.Type().Kind()) {
		parquet.Retain(page) // Batches point into it, so only the collector may reuse its memory.
	}
	return page, nil
}

// SeekToRow is called once, before the first page.
func (c *column) SeekToRow(row int64) error {
	if row != 0 {
		return errors.ErrUnsupported
	}
	return nil
}

func (c *column) Close() error {
	c.stop()
	return nil
}
