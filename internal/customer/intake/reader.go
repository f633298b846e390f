package intake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"capline/internal/proto/spec"
)

// record is one document as its file describes it. Its slices last until the
// next read.
type record struct {
	offset     int64
	id, family []byte
	// The content is in the file at path if there is one, and otherwise text.
	text, path      []byte
	hasFamilyColumn bool
	familyIsParent  bool
	// problem is a fault in this record alone.
	problem error
}

// parser reads one format.
type parser interface {
	// next returns the next record that is not blank, or io.EOF. With any other
	// error the record's offset is still set.
	next(lines *lineReader) (record, error)
}

// reader is one cursor into a source.
type reader struct {
	source *source
	lines  *lineReader
	parser parser
	loaded bytes.Buffer
	// folder is where the last file was, and realFolder is that without links.
	folder, realFolder string
}

func (s *source) newReader() *reader {
	return &reader{source: s, lines: newLineReader(s.file, s.start), parser: s.newParser()}
}

func (r *reader) next() (record, error) { return r.parser.next(r.lines) }

func (r *reader) recordAt(offset int64) (record, error) {
	r.lines.seek(offset)
	return r.next()
}

var (
	errTooLarge = fmt.Errorf("is larger than the %d MiB that a group holds: divide it", spec.MaxGroupBytes>>20)
	errIsOutput = errors.New("is part of the input, and the results would overwrite it: write them somewhere else")
)

// content returns a record's document, which lasts until the next read.
func (r *reader) content(record record) ([]byte, error) {
	if len(record.path) == 0 {
		if len(record.text) > spec.MaxGroupBytes {
			return nil, fmt.Errorf("document %q %w", record.id, errTooLarge)
		}
		return record.text, nil
	}
	path, info, err := r.find(string(record.path))
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is not an ordinary file", path)
	case os.SameFile(info, r.source.output):
		return nil, fmt.Errorf("%q %w", path, errIsOutput)
	case info.Size() > spec.MaxGroupBytes:
		return nil, fmt.Errorf("%q %w", path, errTooLarge)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r.loaded.Reset()
	r.loaded.Grow(int(info.Size()) + bytes.MinRead)
	n, err := r.loaded.ReadFrom(io.LimitReader(file, info.Size()+1))
	if err == nil && n != info.Size() {
		err = fmt.Errorf("%q changed while it was being read", path)
	}
	return r.loaded.Bytes(), errors.Join(err, file.Close())
}
