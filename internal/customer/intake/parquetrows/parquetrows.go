// Package parquetrows writes a Parquet file's rows as JSON Lines, so that one set of rules reads both.
package parquetrows

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
)

const (
	// Magic is how a file starts: its mark, and the first field of a page's header or of the footer.
	Magic = "PAR1\x15"
	// ResultsKey is in the metadata of every file of results that Capline writes.
	ResultsKey = "capline.results"
	// retypedKey is in a table from the Python client. It lists the columns whose values would come back as another type.
	retypedKey = "capline.retyped"
)

// A File is an open Parquet file.
type File struct {
	file *parquet.File
	// constants are further columns, with one value for all rows.
	constants map[string]string
	index     rangeIndex
	// stored has the bytes of each row group's chunks.
	stored [][]*io.SectionReader
}

// Open reads the footer. It adds those of the constant columns that the file lacks.
func Open(content io.ReaderAt, size int64, constants map[string]string) (_ *File, err error) {
	defer recoverDamage(&err)
	file, err := parquet.OpenFile(content, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), pagesAreUnpacked)
	if err != nil {
		return nil, damaged(err)
	} else if err := checkFooter(file); err != nil {
		return nil, err
	}
	constants = maps.Clone(constants)
	maps.DeleteFunc(constants, func(name, _ string) bool { return file.Root().Column(name) != nil })
	return &File{file, constants, rangeIndexOf(file), takeChunks(file)}, nil
}

func damaged(cause any) error {
	return fmt.Errorf("the Parquet file is cut short or damaged: %v", cause)
}

// recoverDamage is needed because the library trusts a file's types and lengths.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = damaged(cause)
	}
}

// DescendsFromResults reports whether the file has the mark of results. Arrow hands that on to any table that is made from them.
func (f *File) DescendsFromResults() bool {
	_, found := f.file.Lookup(ResultsKey)
	return found
}

// WasRewritten reports whether the file is from another library than Capline's.
func (f *File) WasRewritten() bool {
	return !strings.Contains(f.file.Metadata().CreatedBy, "parquet-go")
}

// IsRetyped reports whether a column of a dataframe would not join to its own values as text.
func (f *File) IsRetyped(column string) bool {
	var columns []string
	note, _ := f.file.Lookup(retypedKey)
	return json.Unmarshal([]byte(note), &columns) == nil && slices.Contains(columns, column)
}

// IsEmpty reports whether the file has no row.
func (f *File) IsEmpty() bool { return f.file.NumRows() == 0 }

// Columns names the keys of every line.
func (f *File) Columns() (names []string) {
	for _, column := range f.file.Root().Columns() {
		names = append(names, column.Name())
	}
	if f.index.Name != "" {
		names = append(names, f.index.Name)
	}
	return append(names, slices.Sorted(maps.Keys(f.constants))...)
}

// WriteLines writes a line for each row, and counts the bytes. A value that has no exact text is an error only in the needed columns.
func (f *File) WriteLines(ctx context.Context, w io.Writer, needed []string) (written int64, err error) {
	defer recoverDamage(&err)
	if err := f.checkCodecs(); err != nil || f.IsEmpty() {
		return 0, err
	}
	out := &speller{root: newNode(f.file.Root(), nil, needed, false), index: f.index}
	for _, name := range slices.Sorted(maps.Keys(f.constants)) {
		out.ending = appendText(append(appendText(append(out.ending, ','), name), ':'), f.constants[name])
	}
	out.ending = append(out.ending, '}', '\n')
	return out.write(ctx, w, f)
}
