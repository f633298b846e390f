package intake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"capline/internal/function/spec"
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
}

func (s *source) newReader() *reader {
	return &reader{source: s, lines: newLineReader(s.file, s.start), parser: s.newParser()}
}

func (r *reader) next() (record, error) { return r.parser.next(r.lines) }

func (r *reader) recordAt(offset int64) (record, error) {
	r.lines.seek(offset)
	return r.next()
}

var errTooLarge = fmt.Errorf("is larger than the %d MiB that a group holds: divide it", spec.MaxGroupBytes>>20)

// content returns a record's document, which lasts until the next read.
func (r *reader) content(record record) ([]byte, error) {
	if len(record.path) == 0 {
		if len(record.text) > spec.MaxGroupBytes {
			return nil, fmt.Errorf("document %q %w", record.id, errTooLarge)
		}
		return record.text, nil
	}
	path, info, err := r.source.find(string(record.path))
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is not an ordinary file", path)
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

// find resolves a record's path. A load file often comes from another party, so
// it may not reach outside the roots and have some private file sent to
// volunteers.
func (s *source) find(written string) (string, fs.FileInfo, error) {
	if s.isFolder {
		path := filepath.Join(s.path, written)
		info, err := os.Stat(path)
		return path, info, err
	}
	given := filepath.FromSlash(strings.ReplaceAll(written, `\`, "/"))
	// A leading backslash means the top of the delivery, not of the disk.
	isAbsolute := filepath.IsAbs(given) && (written[0] != '\\' || filepath.VolumeName(given) != "")
	confined := false
	for _, root := range s.roots {
		path := given
		if !isAbsolute {
			path = filepath.Join(root, given)
		}
		if !s.contains(path) {
			continue
		}
		confined = true
		if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return filepath.Clean(path), info, err
		}
	}
	switch {
	case !confined:
		return "", nil, fmt.Errorf("the file %#.300q lies outside %s: if it is meant to be sent, name a folder that holds it with --root", written, s.roots[len(s.roots)-1])
	case !utf8.ValidString(written):
		return "", nil, fmt.Errorf("the path %.300q %w", written, errNotUTF8)
	}
	return "", nil, fmt.Errorf("missing file %#.300q, looked for in %s: check its spelling and case, or name the folder that paths start from with --root", written, strings.Join(s.roots, " and "))
}

func (s *source) contains(path string) bool {
	for _, root := range s.roots {
		if relative, err := filepath.Rel(root, path); err == nil && filepath.IsLocal(relative) {
			return true
		}
	}
	return false
}
