package escrow

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"os"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/safefile"
	"capline/internal/proto/ident"
)

// A copy leaves as much of the disk free as it takes, up to mostSpared, since a ledger whose log finds no room stops.
// Bulk copies count as one, or many small ones would fill any disk. They leave more, so that the others still find room.
const mostSpared, mostSparedByBulk int64 = 1 << 30, 4 << 30

func (s *shelf) toSpare(key string, size int64) int64 {
	if s.bulk.has(key) {
		return min(s.bulkBytes.Load()+size, mostSparedByBulk)
	}
	return min(size, mostSpared)
}

// A draft is a copy that counts for nothing until it is committed.
type draft struct {
	// label's Size counts the bytes in file, which start at offset.
	label
	shelf  *shelf
	file   *os.File
	offset int64
	// sum covers all that has been read of the blob.
	sum hash.Hash
	// refusal is why the disk took no more, and rest is what it did not take.
	refusal error
	rest    io.Reader
}

// spool writes as much of a blob as the disk takes. It fails only if r does.
func (s *shelf) spool(ctx context.Context, key string, r io.Reader) (*draft, error) {
	d := &draft{label: label{Key: key}, shelf: s, sum: sha256.New()}
	defer func() { s.noteRefusal(d.refusal) }()
	d.offset, d.rest = int64(len(d.line())), io.TeeReader(headway.Reader(ctx, io.NopCloser(r)), d.sum)
	d.refusal = safefile.MkdirAll(s.dir)
	if d.refusal == nil {
		s.creating.Lock()
		d.file, d.refusal = os.CreateTemp(s.dir, draftPrefix)
		s.creating.Unlock()
	}
	if d.refusal != nil {
		return d, nil
	}
	if _, err := safefile.CopySteadily(d, d.sync, d.rest); d.refusal != nil {
		return d, nil
	} else if err != nil {
		d.close()
		return nil, err
	}
	d.Digest, d.rest = ident.Hash(d.sum.Sum(nil)), io.MultiReader()
	_, d.refusal = d.file.WriteAt(d.line(), 0)
	return d, nil
}

// draft is spool for a caller that has no use for a part.
func (s *shelf) draft(ctx context.Context, key string, r io.Reader) (*draft, error) {
	d, err := s.spool(ctx, key, r)
	if err == nil && d.refusal != nil {
		d.close()
		return nil, d.refusal
	}
	return d, err
}

func (d *draft) Write(p []byte) (n int, _ error) {
	if free, err := d.shelf.freeBytes(d.shelf.dir); err == nil && free-int64(len(p)) < d.shelf.toSpare(d.Key, d.Size+int64(len(p))) {
		d.refusal = fmt.Errorf("the disk of %s has only %d bytes free", d.shelf.dir, free)
	} else {
		n, d.refusal = d.file.WriteAt(p, d.offset+d.Size)
	}
	d.Size += int64(n)
	if d.refusal != nil {
		d.rest = io.MultiReader(bytes.NewReader(bytes.Clone(p[n:])), d.rest)
	}
	return n, d.refusal
}

func (d *draft) sync() error {
	d.refusal = d.file.Sync()
	return d.refusal
}

// reader gives the whole blob, but only once after a refusal.
func (d *draft) reader() io.Reader {
	written := io.NewSectionReader(d.file, d.offset, d.Size)
	if d.refusal == nil {
		return written
	}
	return io.MultiReader(written, d.rest)
}

func (d *draft) commit() (err error) {
	defer func() { d.shelf.noteRefusal(err) }()
	if err := d.file.Sync(); err != nil {
		return err
	}
	s := d.shelf
	s.mu.Lock()
	err = os.Rename(d.file.Name(), s.path(d.Key))
	if err == nil {
		if s.items[d.Key] == nil {
			s.items[d.Key] = new(item)
		}
		s.count(d.Key, d.Size-s.items[d.Key].Size)
		s.items[d.Key].label, s.items[d.Key].written = d.label, time.Now()
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.folder.await()
}

// close removes the draft unless it was committed. One that stays goes at the next start.
func (d *draft) close() {
	if d.file != nil {
		_ = d.file.Close()
		_ = os.Remove(d.file.Name())
	}
}
