// Package sent remembers which documents a profile has sent, one by one. The cap is counted for each upload,
// so sending a document twice lets every owner draw for it twice.
//
// A book holds keyed digests and no text or ID, and outlives the jobs that it lists.
package sent

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/base/safefile"
	"capline/internal/proto/ident"
)

const (
	keyFile  = "key"
	lockFile = "lock"
	keyBytes = 32
	version  = 1
	// fingerprintBytes is the size of a fingerprint on disk.
	fingerprintBytes = 12
)

// A Book is a folder with a file for each job: an Entry as a line of JSON, its sorted fingerprints, and their checksum.
type Book struct {
	dir  string
	key  []byte
	lock *flock.Flock
	// Entries are in the order in which they were added.
	Entries []Entry
}

// An Entry describes what one job sent.
type Entry struct {
	Version   int       `json:"version"`
	Job       ident.Job `json:"job"`
	Number    int       `json:"number"`
	Documents int       `json:"documents"`
	// ByID is set for a job from before there were books, whose documents are known only by their IDs.
	ByID bool `json:"by_id,omitempty"`
	// Set stands for all the documents that the command was given, in any order, whether or not they were sent.
	Set ident.Hash `json:"set,omitzero"`
	// Request stands for the function and the terms.
	Request ident.Hash `json:"request,omitzero"`
}

// Open reads a book, or starts one. It waits for any other process that has it open.
func Open(ctx context.Context, dir string) (*Book, error) {
	if err := safefile.MkdirAll(dir); err != nil {
		return nil, err
	}
	b := &Book{dir: dir, lock: flock.New(filepath.Join(dir, lockFile))}
	if _, err := b.lock.TryLockContext(ctx, 50*time.Millisecond); err != nil {
		return nil, err
	}
	if err := cmp.Or(b.readEntries(), b.readKey()); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// Close lets other processes open the book, which may still be read. It may be called twice.
func (b *Book) Close() { _ = b.lock.Close() } // Exiting drops the lock too.

func (b *Book) readEntries() error {
	files, err := os.ReadDir(b.dir)
	for _, file := range files {
		if id, notJob := ident.ParseJob(file.Name()); notJob == nil && err == nil {
			err = b.read(id, func(entry Entry, _ io.Reader) error {
				b.Entries = append(b.Entries, entry)
				return nil
			})
		}
	}
	slices.SortFunc(b.Entries, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return err
}

func (b *Book) readKey() (err error) {
	path := filepath.Join(b.dir, keyFile)
	b.key, err = os.ReadFile(path)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && len(b.Entries) == 0:
		b.key = make([]byte, keyBytes)
		_, _ = rand.Read(b.key) // It never fails.
		return safefile.Write(path, b.key)
	case missing || err == nil && len(b.key) != keyBytes:
		return damaged(path)
	}
	return err
}

func damaged(path string) error {
	return fmt.Errorf("%s is missing or damaged, and without it this profile cannot tell which documents it has sent: restore it from a backup", path)
}

func (b *Book) path(job ident.Job) string { return filepath.Join(b.dir, job.String()) }

func (b *Book) read(job ident.Job, use func(Entry, io.Reader) error) error {
	file, err := os.Open(b.path(job))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	var entry Entry
	rest := bufio.NewReader(file)
	if line, err := rest.ReadSlice('\n'); err != nil || json.Unmarshal(line, &entry) != nil || entry.Job != job {
		return damaged(b.path(job))
	}
	if entry.Version != version {
		return fmt.Errorf("%s is in format version %d, and this capline reads version %d: upgrade it", b.path(job), entry.Version, version)
	}
	return use(entry, rest)
}

// eachFingerprint visits a job's fingerprints in order.
func (b *Book) eachFingerprint(job ident.Job, visit func(fingerprint)) error {
	return b.read(job, func(entry Entry, rest io.Reader) error {
		var sum uint32
		chunk := make([]byte, 4096*fingerprintBytes)
		for left := entry.Documents * fingerprintBytes; left > 0; left -= len(chunk) {
			chunk = chunk[:min(left, len(chunk))]
			if _, err := io.ReadFull(rest, chunk); err != nil {
				return damaged(b.path(job))
			}
			sum = crc32.Update(sum, crc32.IEEETable, chunk)
			for encoded := range slices.Chunk(chunk, fingerprintBytes) {
				visit(fingerprint{text: binary.BigEndian.Uint64(encoded), id: binary.BigEndian.Uint32(encoded[8:])})
			}
		}
		var stored uint32
		if binary.Read(rest, binary.BigEndian, &stored) != nil || stored != sum {
			return damaged(b.path(job))
		}
		return nil
	})
}

// Find returns a job's entry.
func (b *Book) Find(job ident.Job) (Entry, bool) {
	if i := slices.IndexFunc(b.Entries, func(e Entry) bool { return e.Job == job }); i >= 0 {
		return b.Entries[i], true
	}
	return Entry{}, false
}

// add writes an entry with the sorted fingerprints that isSent takes, in place of any that its job had.
func (b *Book) add(entry Entry, fingerprints []fingerprint, isSent func(row uint32) bool) error {
	for _, m := range fingerprints {
		if isSent(m.row) {
			entry.Documents++
		}
	}
	if entry.Version = version; len(b.Entries) > 0 {
		entry.Number = b.Entries[len(b.Entries)-1].Number + 1
	}
	data, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	data = slices.Grow(append(data, '\n'), entry.Documents*fingerprintBytes+crc32.Size)
	start := len(data)
	for _, m := range fingerprints {
		if isSent(m.row) {
			data = m.appendTo(data)
		}
	}
	if err := safefile.Write(b.path(entry.Job), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))); err != nil {
		return err
	}
	b.forget(entry.Job)
	b.Entries = append(b.Entries, entry)
	return nil
}

// Remove drops the entry of a job that was never opened.
func (b *Book) Remove(job ident.Job) error {
	b.forget(job)
	return os.Remove(b.path(job))
}

func (b *Book) forget(job ident.Job) {
	b.Entries = slices.DeleteFunc(b.Entries, func(e Entry) bool { return e.Job == job })
}
