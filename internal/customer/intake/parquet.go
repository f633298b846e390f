package intake

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"capline/internal/customer/intake/parquetrows"
)

func isParquet(file io.ReaderAt) bool {
	head := make([]byte, len(parquetrows.Magic))
	_, _ = file.ReadAt(head, 0) // An error recurs.
	return string(head) == parquetrows.Magic
}

// copyParquet writes a file's rows as JSON Lines. name is its path within a folder, if it is in one.
func (s *source) copyParquet(ctx context.Context, w io.Writer, content *io.SectionReader, name string) (int64, error) {
	file, err := parquetrows.Open(content, content.Size(), partitionsOf(name))
	if err != nil || file.IsEmpty() {
		return 0, err
	}
	names := file.Columns()
	for _, name := range s.options.namedColumns() {
		if holds := func(top string) bool { return strings.HasPrefix(name, top+".") }; slices.ContainsFunc(names, holds) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	h, err := readHeader(names, s.options)
	if err != nil {
		return 0, err
	}
	if id := names[h.columns[idRole][0]]; file.IsRetyped(id) {
		return 0, fmt.Errorf("the IDs in column %q are neither all strings nor all integers of 64 bits, so they would come back as text that does not join to them: cast that column to text first, as with astype(str)", id)
	}
	var needed []string
	for _, i := range slices.Concat(h.columns[:]...) {
		needed = append(needed, names[i])
	}
	for _, name := range slices.Concat(s.options.Included, s.options.LookedUp) {
		if i := indexOfName(names, name); i >= 0 {
			needed = append(needed, names[i])
		}
	}
	return file.WriteLines(ctx, w, needed)
}

// convertParquet replaces the source's file with its rows.
func (s *source) convertParquet(ctx context.Context) error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	content := io.NewSectionReader(s.file, 0, info.Size())
	s.isParquet, s.newParser = true, s.newJSONParser
	return s.convert(func(w io.Writer) (int64, error) { return s.copyParquet(ctx, w, content, "") })
}

// isParquetPart opens a file only if it may be one under any name, as Hive's and Athena's are.
// That spares a folder of documents a further call for each.
func (s *source) isParquetPart(name string) (is bool) {
	if s.options.WholeFiles {
		return false
	} else if strings.EqualFold(path.Ext(name), ".parquet") {
		return true
	} else if s.firstListed == "" {
		_ = s.readListed(name, func(content *io.SectionReader) error { // An error recurs when it is read as a document.
			is = isParquet(content)
			return nil
		})
	}
	return is
}

// checkPartsAreAlone refuses Parquet beside other files. Those may be the log of a table whose parts include deleted rows.
func (s *source) checkPartsAreAlone() error {
	part, other := "", s.firstListed
	for _, file := range s.shards {
		if file.isParquet {
			part = cmp.Or(part, file.name)
		} else {
			other = cmp.Or(other, file.name)
		}
	}
	if other = cmp.Or(other, s.tableLog); part == "" || other == "" {
		return nil
	}
	return fmt.Errorf("in %s, %q is a Parquet file and %q is not: pass one file, or a folder with only a table's parts. "+
		"Export a Delta, Iceberg or Hudi table first, since its parts may hold deleted rows. --whole-files takes every file as one document", s.path, part, other)
}
