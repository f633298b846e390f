// Package matter knows which documents a matter has now, with which texts and in which families.
//
// A matter is the batches that are linked to each other. The list of each has a record of its rows, and folding those from
// the oldest gives each document's present text and family. A row is sound only if it was made from its family's present
// members and texts. See journal/exact-records-of-rows.md.
package matter

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"

	"github.com/zeebo/xxh3"

	"capline/internal/proto/ident"
)

// A Role is what a job did with a document of its input.
type Role uint8

// The roles.
const (
	// Left documents were not run.
	Left Role = iota
	// Beside documents have their rows in an earlier job, and ran again with the rest of their family.
	Beside
	// Kept documents got their rows on the customer's machine, and Sent ones from volunteers.
	Kept
	Sent
)

// A Row is one document as a batch gave it, in digests.
type Row struct {
	// ID and Text are those of an intake.Digest.
	ID, Text uint64
	// Name is what families call the document. Tie is the parent or the family that it names, or zero.
	Name, Tie uint64
	// Within is the ID of the mail from which it was extracted, or zero.
	Within uint64
	// Heads tells that whoever names the document is of its family. That is so unless its cell names a family, and not a parent.
	Heads bool
	// Unreadable tells a file that gave no text from a blank one, which gets a label.
	Unreadable bool
	Role       Role
}

// content differs between two states of a document if a row that was made from one does not hold for the other.
func (r Row) content() uint64 {
	if r.Unreadable {
		return 1
	}
	return r.Text
}

// Given stands for the document with its content, if its job gave it a row, and is otherwise zero.
func (r Row) Given() uint64 {
	if r.Role < Kept {
		return 0
	}
	return uint64(versionOfOne(r.ID, r.content()))
}

// A Header is what a record says of the whole batch.
type Header struct {
	// Name is the matter's, if the batch was submitted under one. Other then has the jobs that the customer said to be of another.
	Name  string      `json:"name,omitempty"`
	Other []ident.Job `json:"other,omitempty"`
	// Same has earlier jobs of the matter.
	Same []ident.Job `json:"same,omitempty"`
	// Unasked has those that may be of it. Nobody was asked, since no row depended on the answer.
	Unasked []ident.Job `json:"unasked,omitempty"`
	// SeesFamilies tells that the job's function does not declare "each".
	SeesFamilies bool `json:"sees_families,omitempty"`
	// NoTies tells that the input said nothing of families, so that its documents stay in those that they had.
	NoTies bool `json:"no_ties,omitempty"`
	// Extracted tells that each mail came with all of its attachments, so that any others which it had are gone.
	Extracted bool `json:"extracted,omitempty"`
	// Alone tells that the customer wanted its rows made without regard to any.
	Alone bool `json:"alone,omitempty"`
}

// NeedsFamilies reports whether the job's rows depend on its documents' families.
func (h Header) NeedsFamilies() bool { return h.SeesFamilies && !h.Alone }

// A Record is what one batch said of a matter's documents.
type Record struct {
	Job ident.Job
	Header
	// Uploaded tells that the job had a document to send.
	Uploaded bool
	// InList tells that every profile can read the record. Otherwise it was made from an earlier release's folder.
	InList bool
	// Families shows each family's rows, which last until the next. A document in none is a family of one.
	Families func(visit func([]Row)) error
}

// A version stands for a family's members and their texts, in any order. It is the sum of their own.
type version uint64

func versionOfOne(id, text uint64) version {
	var both [16]byte
	binary.BigEndian.PutUint64(both[:], id)
	binary.BigEndian.PutUint64(both[8:], text)
	return version(xxh3.Hash(both[:]))
}

func versionOf(family []Row) (v version) {
	for _, r := range family {
		v += versionOfOne(r.ID, r.content())
	}
	return v
}

// eachRow visits each with the version of its family.
func (r Record) eachRow(visit func(Row, version)) error {
	return r.Families(func(family []Row) {
		v := versionOf(family)
		for _, row := range family {
			visit(row, v)
		}
	})
}

// A row is stored as its role with these flags, its ID, text and name, and any tie and mail.
const (
	roleMask = 3
	endsFlag = 1 << (iota + 1)
	headsFlag
	tiedFlag
	withinFlag
	unreadableFlag
)

func appendFamily(dst []byte, family []Row) []byte {
	for i, r := range family {
		flags := byte(r.Role)
		if i == len(family)-1 {
			flags |= endsFlag
		}
		if r.Heads {
			flags |= headsFlag
		}
		if r.Tie != 0 {
			flags |= tiedFlag
		}
		if r.Within != 0 {
			flags |= withinFlag
		}
		if r.Unreadable {
			flags |= unreadableFlag
		}
		dst = append(dst, flags)
		for _, digest := range [...]uint64{r.ID, r.Text, r.Name} {
			dst = binary.BigEndian.AppendUint64(dst, digest)
		}
		for _, digest := range [...]uint64{r.Tie, r.Within} {
			if digest != 0 {
				dst = binary.BigEndian.AppendUint64(dst, digest)
			}
		}
	}
	return dst
}

const bufferBytes = 64 << 10

// readFamilies shows all that appendFamily wrote.
func readFamilies(from io.Reader, visit func([]Row)) error {
	in := bufio.NewReaderSize(from, bufferBytes)
	var family []Row
	var digests [40]byte
	for {
		flags, err := in.ReadByte()
		if errors.Is(err, io.EOF) && len(family) == 0 {
			return nil
		} else if err != nil {
			return err
		}
		stored := digests[:8*(3+bits.OnesCount8(flags&(tiedFlag|withinFlag)))]
		if _, err := io.ReadFull(in, stored); err != nil {
			return err
		}
		next := func() (digest uint64) {
			digest, stored = binary.BigEndian.Uint64(stored), stored[8:]
			return digest
		}
		r := Row{ID: next(), Text: next(), Name: next(), Heads: flags&headsFlag != 0, Unreadable: flags&unreadableFlag != 0, Role: Role(flags & roleMask)}
		if flags&tiedFlag != 0 {
			r.Tie = next()
		}
		if flags&withinFlag != 0 {
			r.Within = next()
		}
		family = append(family, r)
		if flags&endsFlag != 0 {
			visit(family)
			family = family[:0]
		}
	}
}
