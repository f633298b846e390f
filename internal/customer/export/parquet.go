package export

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/safefile"
	"capline/internal/base/terminal"
	"capline/internal/customer/intake/parquetrows"
	"capline/internal/customer/results"
	"capline/internal/proto/api"
	"capline/internal/proto/resultfmt"
)

// rowGroupBytes bounds the rows that the writer holds.
const rowGroupBytes = 64 << 20

// writeParquet makes two passes, through a scratch file. A module need not declare its fields' types, so only the last row settles them.
func (l rowLayout) writeParquet(w io.Writer, source Source, each func(write func(results.Label) error) error) error {
	if terminal.Is(w) {
		return api.Errorf(api.Invalid, "Parquet is not for a terminal: name a file with -o")
	}
	scratch, discard, err := safefile.Scratch(source.ScratchDir)
	if err != nil { // A job's folder may be a copy that can only be read.
		if scratch, discard, err = safefile.Scratch(""); err != nil {
			return fmt.Errorf("%w; set TMPDIR to a folder with room", err)
		}
	}
	defer discard()
	columns := []*typedColumn{idColumn(l.idName, source.IDType), textColumn("label"), textColumn("problem")}
	for i, name := range l.fields {
		columns = append(columns, source.fieldColumn(i, name))
	}
	for _, e := range l.extras {
		columns = append(columns, textColumn(e.name))
	}
	spill := &spill{rowLayout: l, out: bufio.NewWriterSize(scratch, writeBytes), typed: columns[3:][:len(l.fields)], isFixed: source.series.isFixed()}
	if err := cmp.Or(each(spill.add), spill.out.Flush()); err != nil {
		return err
	}
	if err := source.settleTypes(spill.typed, spill.labelled > 0); err != nil {
		return err
	}
	if _, err := scratch.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return writeTyped(w, columns, spill.rows, bufio.NewReaderSize(scratch, writeBytes))
}

// A spill writes each cell with its length before it, and learns the fields' types.
type spill struct {
	rowLayout
	typed []*typedColumn
	// isFixed tells that earlier files have settled those.
	isFixed        bool
	out            *bufio.Writer
	rows, labelled int
	cell           []byte
}

func (s *spill) add(label results.Label) error {
	s.rows++
	if label.Label != "" {
		s.labelled++
	}
	err := cmp.Or(s.putText(label, label.ID), s.putText(label, label.Label), s.putText(label, problemOf(label)))
	for i, column := range s.typed {
		var field resultfmt.Field
		if i < len(label.Fields) {
			field = label.Fields[i]
		}
		before := column.fieldType
		s.cell = column.admit(s.cell[:0], field)
		if s.isFixed && column.fieldType != before && column.String() != before.String() {
			return errMisfit(label, field, before)
		}
		err = cmp.Or(err, s.put())
	}
	for _, e := range s.extras {
		err = cmp.Or(err, s.putText(label, e.of(label)))
	}
	return err
}

func (s *spill) putText(label results.Label, text string) error {
	if err := checkReadsBack(Parquet, text); err != nil {
		return errRow(label, err)
	}
	s.cell = append(s.cell[:0], text...)
	return s.put()
}

func (s *spill) put() error {
	_, _ = s.out.Write(binary.AppendUvarint(s.out.AvailableBuffer(), uint64(len(s.cell)))) // An error recurs.
	_, err := s.out.Write(s.cell)
	return err
}

func writeTyped(w io.Writer, columns []*typedColumn, rows int, cells *bufio.Reader) error {
	// Pages of version 1 with plain values are what every reader knows.
	out := parquet.NewWriter(w, parquet.NewSchema("results", schemaOf(columns)), parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1),
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain), parquet.WriteBufferSize(writeBytes), parquet.KeyValueMetadata(parquetrows.ResultsKey, "1"))
	var text []byte
	row, held := make([]parquet.Row, 1), 0
	for range rows {
		text, row[0] = text[:0], row[0][:0]
		for i, column := range columns {
			size, err := binary.ReadUvarint(cells)
			if err != nil {
				return err
			}
			start := len(text)
			text = slices.Grow(text, int(size))[:start+int(size)]
			if _, err := io.ReadFull(cells, text[start:]); err != nil {
				return err
			}
			row[0], err = column.appendValues(row[0], text[start:], i)
			if err != nil {
				return fmt.Errorf("column %q: %w", column.name, err)
			}
		}
		_, err := out.WriteRows(row)
		held += len(text)
		if err == nil && held >= rowGroupBytes {
			held, err = 0, out.Flush()
		}
		if err != nil {
			return err
		}
	}
	return out.Close()
}

// An orderedGroup keeps its columns' order, where the library's own sorts them by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func schemaOf(columns []*typedColumn) parquet.Node {
	group := orderedGroup{Group: parquet.Group{}}
	for _, c := range columns {
		group.Group[c.name] = c.node()
		group.fields = append(group.fields, parquet.Group{c.name: c.node()}.Fields()...)
	}
	return group
}
