package intake

import (
	"cmp"
	"context"
	"io"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"capline/internal/customer/intake/extract/archive"
	"capline/internal/customer/intake/extract/mail"
)

// A mailbox or an archive that is no attachment counts as a folder. A mailbox's messages are read where they lie.
// An archive is unpacked once, into a scratch file, since an input is read several times.

// opened has those of an input, by their paths within it.
type opened struct {
	mailboxes map[string]*mailbox
	archives  map[string]*unpacked
	// file has all that was unpacked, up to end.
	file    *os.File
	release func()
	end     int64
	// held are the mailboxes that stay open.
	held []*os.File
}

// A mailbox has the offsets of its messages, and then its size. A long one on disk stays open.
type mailbox struct {
	inputFile
	starts []int64
}

// archiveOf returns the innermost archive that a path leads into, or nil.
func (o *opened) archiveOf(name string) *unpacked {
	for end := strings.LastIndexByte(name, '/'); end >= 0 && len(o.archives) > 0; end = strings.LastIndexByte(name[:end], '/') {
		if found := o.archives[name[:end]]; found != nil {
			return found
		}
	}
	return nil
}

// copyOf returns the copy that has a folder's path, or nil if that is on disk.
func (s *source) copyOf(name string) *download {
	if found := s.opened.archiveOf(name); found != nil {
		return &found.download
	}
	return s.bucket
}

// message returns the one that a path names, if it names one.
func (o *opened) message(name string) (found inputFile, isMessage bool) {
	folder, base := path.Split(name)
	if box := o.mailboxes[strings.TrimSuffix(folder, "/")]; box != nil {
		if place, err := strconv.Atoi(strings.TrimSuffix(base, ".eml")); err == nil && place > 0 && place < len(box.starts) {
			found = box.inputFile
			found.start, found.size, found.isMessage = box.starts[place-1], box.starts[place]-box.starts[place-1], true
		}
	}
	return found, found.isMessage
}

func (o *opened) close() {
	if o.release != nil {
		o.release()
	}
	for _, file := range o.held {
		_ = file.Close() // It was only read.
	}
}

// A glance is what a folder's entry shows of holding other files.
type glance struct {
	// starts is set for a mailbox.
	starts       []int64
	mayBeArchive bool
}

// glanceAt looks at each of a folder's entries on all cores, since a mailbox may have any name. An error recurs when the file is read as a document.
func (s *source) glanceAt(ctx context.Context, prefix string, entries folderEntries) map[string]glance {
	var mu sync.Mutex
	found := map[string]glance{}
	if s.options.WholeFiles {
		return found
	}
	_ = onAllCores(ctx, len(entries.starts), runtime.GOMAXPROCS(0), func() func(int) error {
		r := &reader{source: s}
		return func(i int) error {
			name := prefix + string(entries.name(entries.starts[i]))
			if strings.HasSuffix(name, "/") || isNamedAsNative(name) || mail.IsNamed(name) {
				return nil
			} else if file, err := r.listedFile(name); err == nil {
				_ = file.read(file.size, func(content *io.SectionReader) error {
					if g := s.glance(name, content); g.starts != nil || g.mayBeArchive {
						mu.Lock()
						defer mu.Unlock()
						found[name] = g
					}
					return nil
				})
			}
			return nil
		}
	})
	return found
}

func (s *source) glance(name string, content *io.SectionReader) glance {
	head := make([]byte, 32)
	if n, _ := content.ReadAt(head, 0); mail.BeginsAsMailbox(head[:n]) {
		return glance{starts: startsOf(name, content)}
	}
	return glance{mayBeArchive: strings.HasPrefix(string(head), archive.Magic) && s.options.opensArchive(name)}
}

// listWithin lists a mailbox's messages or an archive's files. It is false for a file that is neither.
func (s *source) listWithin(ctx context.Context, w io.Writer, name string, g glance) (isOpened bool, err error) {
	if g.mayBeArchive {
		err = s.readListed(name, func(content *io.SectionReader) error { return s.unpack(ctx, name, content) })
		if err != nil || s.opened.archives[name] == nil {
			return false, err
		}
		return true, s.list(ctx, w, name+"/")
	} else if g.starts == nil || !s.opened.hasRoomFor(name, len(g.starts)) {
		return false, nil
	}
	err = s.noteMailbox(name, g.starts)
	for i := range len(g.starts) - 1 {
		err = cmp.Or(err, s.listFile(w, name+"/"+messageName(i)))
	}
	return true, err
}

// hasRoomFor counts the messages of a mailbox in an archive as it does members.
func (o *opened) hasRoomFor(name string, messages int) bool {
	u := o.archiveOf(name)
	if u == nil {
		return true
	} else if memberBytes*int64(messages) > *u.room {
		u.unreadable[name] = tooPacked
		return false
	}
	*u.room -= memberBytes * int64(messages)
	return true
}

func (s *source) noteMailbox(name string, starts []int64) error {
	const fewestMessages, mostHeld = 32, 128 // A Mac allows a process 256 files.
	found, err := (&reader{source: s}).listedFile(name)
	o := &s.opened
	if err == nil && found.copied == nil && len(starts) > fewestMessages && len(o.held) < mostHeld {
		var file *os.File
		if file, err = os.Open(found.path); err == nil {
			o.held, found.copied = append(o.held, file), io.NewSectionReader(file, 0, found.size)
		}
	}
	o.mailboxes[name] = &mailbox{found, starts}
	return err
}

// asHolder is nil unless the input is a mailbox or an archive of files.
func (s *source) asHolder() *io.SectionReader {
	file, name := s.file, s.holderName()
	info, err := file.Stat()
	if err != nil || s.options.WholeFiles || s.options.looksUp { // An error recurs.
		return nil
	}
	content := io.NewSectionReader(file, 0, info.Size())
	if g := s.glance(name, content); g.starts == nil && (!g.mayBeArchive || openable(content, new(roomFor(content.Size()))) == nil) {
		return nil
	}
	return content
}

// openHolder keeps the input's own bytes, beside the list of its files.
func (s *source) openHolder(ctx context.Context) error {
	s.unconverted = &source{file: s.file, release: s.release}
	s.release = func() {}
	return s.openFolder(ctx)
}

// holderName begins the IDs, as it would if the folder that the input is in had been given.
func (s *source) holderName() string {
	if s.isPiped() {
		return "input"
	}
	return path.Base(filepath.ToSlash(s.path))
}
