package sent

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Contents are what a job's list says of it, besides its input's documents.
type Contents struct {
	// Request, Readers, Kinship and KeptOnlyKnown are as in an Entry.
	Readers       job.Readers
	Request       ident.Hash
	Kinship       uint64
	KeptOnlyKnown bool
	// Fates has each row's, or is nil if all are sent.
	Fates []Fate
	// Secret has the rows of the families that no owner may read, and so no later member of them either.
	Secret []uint32
	// Matter gives the exact record of the rows, under the list's key. write puts just so many bytes. It may be nil.
	Matter func(key api.Secret) (size int, write func(io.Writer) error)
}

func (c Contents) fateOf(row uint32) Fate {
	if c.Fates == nil {
		return Send
	}
	return c.Fates[row]
}

// WriteList writes a job's list to a file outside the book.
func (b *Book) WriteList(ctx context.Context, path string, job ident.Job, x *Index, c Contents) (err error) {
	entry := Entry{Version: version, Job: job, Request: c.Request, Readers: c.Readers, Kinship: c.Kinship, KeptOnlyKnown: c.KeptOnlyKnown, Key: b.fingerprintKey()}
	if b.key == (api.Secret{}) {
		entry.Key, err = b.ensureKeyFile(ctx, filepath.Join(b.dir, ownKeyFile), api.NewSecret())
		if err != nil {
			return err
		}
	}
	if err := x.setFootersAside(ctx); err != nil {
		return err
	}
	if x.withFooters != nil && !c.KeptOnlyKnown && slices.Contains(c.Fates, Keep) {
		x.table, x = nil, x.withFooters
	}
	d := digests{fateOf: c.fateOf, keepsSecrets: !c.KeptOnlyKnown}
	d.names, err = x.source.namesOf(entry.kind(), c.Secret)
	if err != nil {
		return err
	}
	// The first line has the size of every section, so those that are known only once they are made wait in a file.
	if err := safefile.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	scratch, discard, err := safefile.Scratch(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer discard()
	// The table is sorted on one core, so the streams are written meanwhile. But huge documents may be read only one at a time.
	both, working := errgroup.WithContext(ctx)
	if x.source.Largest > largestOverlapped {
		both.SetLimit(1)
	}
	kind := entry.kind()
	both.Go(func() (err error) {
		d.table, err = x.tableFor(working, kind)
		return err
	})
	both.Go(func() error { return entry.writeStreams(working, scratch, x, c) })
	if err := both.Wait(); err != nil {
		return err
	}
	if _, err := scratch.Seek(0, io.SeekStart); err != nil {
		return err
	}
	entry.Set, d.streams = d.set, scratch
	return entry.write(path, d)
}

// writeStreams writes the sections from matterPart to imprintPart, and counts them.
func (e *Entry) writeStreams(ctx context.Context, to io.Writer, x *Index, c Contents) error {
	common, err := x.boilerplate(ctx)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(to, 1<<16)
	w, key := &counter{Writer: buffered}, e.kind().seed()
	if c.Matter != nil {
		size, write := c.Matter(e.Key)
		if err := write(w); err != nil {
			return err
		}
		e.Matter = w.take()
		if e.Matter != size {
			return fmt.Errorf("the record of the rows has %d bytes, and %d were announced", e.Matter, size)
		}
	}
	var record []byte
	err = x.source.sketchAll(ctx, common, key, c.fateOf, func(_ uint32, k sketch) error {
		record = k.appendTo(record[:0])
		_, err := w.Write(record)
		return err
	})
	e.Marks = w.take()
	if err == nil && !c.KeptOnlyKnown {
		err = x.source.writePassages(ctx, w, common, key, c.fateOf)
	}
	e.Passages = w.take() / formBytes
	if err == nil {
		err = x.source.writeImprintForOthers(ctx, w, c.fateOf)
	}
	e.Imprint = w.take()
	return cmp.Or(err, buffered.Flush())
}

// A counter counts what is written to it.
type counter struct {
	io.Writer
	bytes int
}

func (c *counter) Write(data []byte) (int, error) {
	c.bytes += len(data)
	return c.Writer.Write(data)
}

// take returns the count, and starts the next.
func (c *counter) take() (bytes int) {
	bytes, c.bytes = c.bytes, 0
	return bytes
}

// digests are what the sections of a list are made of.
type digests struct {
	*table
	fateOf       func(row uint32) Fate
	keepsSecrets bool
	// names are those of the kept families.
	names   []uint64
	streams io.Reader
}

// eachRecord visits those of a section. A record lasts until the next.
func (d digests) eachRecord(s section, visit func([]byte)) error {
	buffer := make([]byte, 0, fingerprintBytes)
	switch s.part {
	case fingerprintsPart, formsPart:
		for _, f := range [...][]fingerprint{fingerprintsPart: d.fingerprints, formsPart: d.forms}[s.part] {
			if d.fateOf(f.row) == s.fate && (s.part != formsPart || f.id != onlySought && (f.id != onlySecret || s.fate == Keep && d.keepsSecrets)) {
				visit(f.appendTo(buffer, s.size))
			}
		}
	case namesPart:
		for _, name := range d.names {
			visit(binary.BigEndian.AppendUint64(buffer, name))
		}
	case matterPart, marksPart, passagesPart, imprintPart:
		return inChunks(d.streams, s.count*s.size, visit)
	case paddingPart:
		return inChunks(zeros{}, s.count, visit)
	}
	return nil
}

func inChunks(from io.Reader, size int, visit func([]byte)) error {
	for chunk := make([]byte, min(size, 1<<16)); size > 0; size -= len(chunk) {
		chunk = chunk[:min(size, len(chunk))]
		if _, err := io.ReadFull(from, chunk); err != nil {
			return err
		}
		visit(chunk)
	}
	return nil
}

type zeros struct{}

func (zeros) Read(into []byte) (int, error) {
	clear(into)
	return len(into), nil
}

// counted returns the Entry with the counts of the other sections.
func (e Entry) counted(d digests) Entry {
	sections := e.sections()
	for i, count := range []*int{&e.Documents, &e.Kept, &e.Forms[Send], &e.Forms[Keep], &e.Sketches[Send], &e.Sketches[Keep], &e.Names} {
		_ = d.eachRecord(sections[i], func([]byte) { *count++ }) // None of these is read from a file.
	}
	if e.Version > unsketchedVersion { // As with a group, a length is one of eight in each doubling.
		// The first line is shortest with no forms, and must not show that either.
		const longestLine = 1024
		size := longestLine + e.Readers.MostBytes() + e.bodyBytes()
		step := max(longestLine, 1<<bits.Len(uint(size))/16)
		whole := size + step - size%step
		// Its own digits can keep it a byte short.
		for range 3 {
			e.Padding += whole - len(e.line()) - e.bodyBytes()
		}
	}
	return e
}

// write saves a list.
func (e Entry) write(path string, d digests) error {
	e = e.counted(d)
	if size := int64(e.Bytes()); size > mostBytes {
		return api.Errorf(api.Invalid, "the list of these documents would have %d bytes, and the limit is %d: divide them into several jobs", size, mostBytes)
	}
	return safefile.WriteWith(path, func(w io.Writer) error {
		return e.encode(w, func(put func([]byte)) error {
			for _, s := range e.sections() {
				if err := d.eachRecord(s, put); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
