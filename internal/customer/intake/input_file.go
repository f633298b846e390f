package intake

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"capline/internal/customer/intake/extract/mail"
)

// An inputFile is an ordinary file that the input may lead to, a member of an archive, or a message of a mailbox.
type inputFile struct {
	path string
	// A message starts within its file.
	start, size int64
	isMessage   bool
	// copied is the content of a member, or of an object from a bucket.
	copied *io.SectionReader
	// unreadable says why a member has none.
	unreadable string
}

// read gives use up to so many bytes of the file.
func (f inputFile) read(most int64, use func(*io.SectionReader) error) error {
	if f.isMessage {
		most = f.size
	}
	if f.copied != nil {
		return use(io.NewSectionReader(f.copied, f.start, f.size))
	}
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	return use(io.NewSectionReader(file, f.start, most))
}

// readListed reads a file by its path within the folder.
func (s *source) readListed(name string, use func(*io.SectionReader) error) error {
	found, err := (&reader{source: s}).listedFile(name)
	if err != nil {
		return err
	}
	return found.read(found.size, func(content *io.SectionReader) error {
		if err := use(content); err != nil {
			return fmt.Errorf("%s: %w", s.pathOf(name), err)
		}
		return nil
	})
}

func (r *reader) fileOf(record record) (inputFile, error) {
	if record.isListed {
		return r.listedFile(string(record.path))
	}
	return r.ordinary(r.find(string(record.path)))
}

// listedFile takes a path within the folder.
func (r *reader) listedFile(name string) (found inputFile, err error) {
	s := r.source
	if message, isMessage := s.opened.message(name); isMessage {
		return message, nil
	}
	switch u := s.opened.archiveOf(name); {
	case u != nil:
		found = inputFile{copied: u.content(name), unreadable: u.unreadable[name]}
	case s.holder != nil:
		found.copied = s.holder
	case s.bucket != nil:
		found.copied = s.bucket.content(name)
	default:
		return r.ordinary(r.follow(filepath.Join(s.roots.named[0], name)))
	}
	found.path, found.size = s.pathOf(name), found.copied.Size()
	return found, nil
}

func (r *reader) ordinary(path string, info fs.FileInfo, err error) (found inputFile, _ error) {
	switch {
	case err != nil:
		return found, err
	case !info.Mode().IsRegular():
		return found, fmt.Errorf("%q is not an ordinary file", path)
	case os.SameFile(info, r.source.output):
		return found, fmt.Errorf("%q %w", path, errIsOutput)
	}
	return inputFile{path: path, size: info.Size()}, nil
}

func (r *reader) load(found inputFile) error {
	r.loaded.Reset()
	r.loaded.Grow(int(found.size) + bytes.MinRead)
	return found.read(found.size+1, func(content *io.SectionReader) error {
		n, err := r.loaded.ReadFrom(content)
		r.saved = r.loaded.Bytes()
		if err == nil && n != found.size {
			err = fmt.Errorf("%q changed while it was being read", found.path)
		} else if found.isMessage {
			r.saved = mail.Unboxed(r.saved)
		}
		return err
	})
}
