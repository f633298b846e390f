package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// openFolder lists the folder's files, each ending in a zero byte. A file's ID
// is its path within the folder.
func (s *source) openFolder(ctx context.Context) error {
	s.newParser = func() parser { return listingParser{} }
	return s.useScratch(func(w io.Writer) error { return s.list(ctx, w, "") })
}

func (s *source) list(ctx context.Context, w io.Writer, prefix string) error {
	entries, err := s.readFolder(ctx, filepath.Join(s.path, prefix))
	if err != nil {
		return err
	}
	slices.SortFunc(entries.starts, func(a, b int) int { return bytes.Compare(entries.name(a), entries.name(b)) })
	for _, start := range entries.starts {
		if path := prefix + string(entries.name(start)); strings.HasSuffix(path, "/") {
			err = s.list(ctx, w, path)
		} else {
			_, err = io.WriteString(w, path+"\x00")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// folderEntries packs names end to end, a folder's with a final slash. One
// folder may hold millions of files, too many for os.ReadDir.
type folderEntries struct {
	names  []byte
	starts []int
}

func (e *folderEntries) name(start int) []byte {
	return e.names[start : start+bytes.IndexByte(e.names[start:], 0)]
}

func (s *source) readFolder(ctx context.Context, path string) (entries folderEntries, err error) {
	folder, err := os.Open(path)
	if err != nil {
		return entries, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	for ctx.Err() == nil {
		batch, err := folder.ReadDir(1024)
		if err == io.EOF {
			return entries, nil
		}
		if err != nil {
			return entries, err
		}
		for _, entry := range batch {
			if isSystemFile(entry.Name()) {
				s.skipped++
				continue
			}
			entries.starts = append(entries.starts, len(entries.names))
			if entries.names = append(entries.names, entry.Name()...); entry.IsDir() {
				entries.names = append(entries.names, '/')
			}
			entries.names = append(entries.names, 0)
		}
	}
	return entries, ctx.Err()
}

// isSystemFile matches what file managers and tools leave among documents.
func isSystemFile(name string) bool {
	return name[0] == '.' || name == "__MACOSX" || strings.EqualFold(name, "Thumbs.db") || strings.EqualFold(name, "desktop.ini")
}

type listingParser struct{}

func (listingParser) next(lines *lineReader) (record, error) {
	offset := lines.offset
	path, err := lines.until(0)
	return record{offset: offset, id: path, path: path}, err
}
