package intake

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A Digest stands for a document wherever it lies and whatever format it came in. Profiles keep keyed forms of
// them, so any change in how they are made must keep the old way for their lists.
type Digest struct {
	// Text is the start of the content's SHA-256, with every line break as LF and no byte-order mark, or zero if the document is blank.
	Text uint64
	ID   uint64
}

// DigestOfID returns the part of a Digest that an ID gives. A row is known by its ID without the spaces around it,
// and a file or a program's document by all of it.
func DigestOfID(id []byte) uint64 { return xxhash.Sum64(id) }

// knownID returns what a document with some ID is known by.
func (in *Input) knownID(row uint32, id string) string {
	if in.isFile(row) {
		return id
	}
	return strings.TrimSpace(id)
}

// DigestOf returns what Scan finds for a document.
func DigestOf(doc Document) Digest {
	return digestOf([]byte(doc.ID), doc.Bytes, sha256.Sum256(doc.Bytes))
}

func digestOf(id, content []byte, sum [32]byte) Digest {
	if isBlank(content) {
		return Digest{ID: DigestOfID(id)}
	}
	// A file's reader drops the mark, and a script that packs files into rows may not.
	if bare := bytes.TrimLeft(content, "\ufeff"); len(bare) < len(content) || bytes.IndexByte(bare, '\r') >= 0 || bytes.Contains(bare, datBreak) {
		sum = sumWithLF(bare)
	}
	return Digest{binary.BigEndian.Uint64(sum[:]), DigestOfID(id)}
}

var cr, lf, datBreak = []byte("\r"), []byte("\n"), []byte("®")

// sumWithLF takes as LF all that some format reads or writes as a line break: CR, any CRs before an LF, and a DAT file's mark.
func sumWithLF(content []byte) (sum [32]byte) {
	h := sha256.New()
	for marked := true; marked; {
		var part []byte
		part, content, marked = bytes.Cut(content, datBreak)
		for len(part) > 0 {
			line, _, _ := bytes.Cut(part, cr)
			h.Write(line)
			rest := bytes.TrimLeft(part[len(line):], "\r")
			for n := len(part) - len(line) - len(rest); n > 0 && !bytes.HasPrefix(rest, lf); n-- {
				h.Write(lf)
			}
			part = rest
		}
		if marked {
			h.Write(lf)
		}
	}
	h.Sum(sum[:0])
	return sum
}

// Rows counts all documents that Scan read, whichever of them a Grouping takes.
func (in *Input) Rows() uint32 { return in.places.length }

// Digest returns a document's.
func (in *Input) Digest(row uint32) Digest { return *in.digests.at(row) }

// A Finder fetches an input's documents by their IDs. It is safe for concurrent use.
type Finder struct {
	in   *Input
	byID []uint32
}

// Finder sorts the IDs of all documents that Scan read.
func (in *Input) Finder() Finder {
	f := Finder{in, make([]uint32, in.Rows())}
	for row := range in.Rows() {
		f.byID[row] = row
	}
	sortBy(f.byID, func(row uint32) uint64 { return in.Digest(row).ID })
	return f
}

// Find returns the documents with some IDs.
func (f Finder) Find(ctx context.Context, ids []string) (docs []Document, _ error) {
	reader := f.in.source.newReader()
	for _, id := range ids {
		found, err := f.find(ctx, reader, id, id)
		if found == nil && err == nil {
			found, err = f.find(ctx, reader, id, strings.TrimSpace(id))
		}
		if err != nil {
			return nil, err
		} else if found == nil {
			return nil, fmt.Errorf("%s has no document %q", f.in.source.path, id)
		}
		found.ID = id
		docs = append(docs, *found)
	}
	return docs, nil
}

func (f Finder) find(ctx context.Context, reader *reader, id, known string) (*Document, error) {
	wanted := DigestOfID([]byte(known))
	i, _ := slices.BinarySearchFunc(f.byID, wanted, func(row uint32, id uint64) int { return cmp.Compare(f.in.Digest(row).ID, id) })
	for ; i < len(f.byID) && f.in.Digest(f.byID[i]).ID == wanted; i++ {
		found, err := f.in.fetch(ctx, reader, f.byID[i:i+1])
		if err != nil {
			return nil, err
		} else if row := f.byID[i]; f.in.knownID(row, found[0].ID) == f.in.knownID(row, id) {
			return &found[0], nil
		}
	}
	return nil, nil
}
