// Package sentv5 is the matcher of release 525c1981, frozen, for the lists of sent documents of versions 1 to 5.
// A list outlives its job's documents, so it cannot be written again, and must go on matching all that it did.
package sentv5

import (
	"context"
	"encoding/binary"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	version = 5
	// casedVersion is the last that goes by letter case and punctuation, and has no anchors.
	casedVersion = 4
	// unsketchedVersion is the last that has only fingerprints. Its texts are those of intake.Digest.
	unsketchedVersion = 3
	// exactVersion is the last whose fingerprints are of a text's exact bytes.
	exactVersion = 2
	// These are the sizes of records in a list.
	fingerprintBytes, narrowBytes = 16, 12
	sketchBytes, unanchoredBytes  = unanchoredBytes + 16, 4 + 8*len(sketch{})
)

// RecordBytes returns the sizes of a fingerprint and of a sketch in a list of some version.
func RecordBytes(listVersion int) (fingerprint, sketch int) {
	if listVersion <= casedVersion {
		return narrowBytes, unanchoredBytes
	}
	return fingerprintBytes, sketchBytes
}

// A List has the fields of its first line that a comparison goes by.
type List struct {
	Version             int
	Job                 ident.Job
	Documents, Kept     int
	Sketches            [Leave]int
	KeptOnlyKnown, ByID bool
	Key                 api.Secret
	Set, Request        ident.Hash
	Encoding            string
	// Records visits the list's records in order, and then checks them.
	Records func(visit func(s Section, record []byte)) error
}

// A Fate is what a job made of one document of its input.
type Fate uint8

// The fates.
const (
	Send Fate = iota
	Keep
	Leave
)

// A Section is the records of one part, for the documents of one fate.
type Section struct {
	Part int
	Fate Fate
}

// The parts that the matcher reads. It passes over any other.
const (
	fingerprintsPart = iota
	formsPart
	sketchesPart
)

func decodeSketched(record []byte) (s sketched) {
	s.id = binary.BigEndian.Uint32(record)
	for i := range s.sketch {
		s.sketch[i] = piece(binary.BigEndian.Uint64(record[4+8*i:]))
	}
	if rest := record[unanchoredBytes:]; len(rest) > 0 {
		s.heart, s.anchor = piece(binary.BigEndian.Uint64(rest)), anchor(binary.BigEndian.Uint64(rest[8:]))
	}
	return s
}

// A Document is all that the record goes by.
type Document struct {
	// ID is intake.DigestOfID's.
	ID   uint64
	Text []byte
	// Saved has the bytes from which a legacy charset made Text, if one did.
	Saved []byte
}

// noID is the ID of a program's document that has none.
var noID = intake.DigestOfID(nil)

// A Source is an input whose documents can be read again.
type Source struct {
	Rows int
	// Reader returns a function for one goroutine, which asks for rising rows.
	Reader func(context.Context) func(row uint32) (Document, error)
	// Each visits all rows, with a new Visitor for each goroutine.
	Each func(ctx context.Context, newVisitor func() Visitor) error
}

// A Visitor reads a row only if it needs to.
type Visitor func(row uint32, read func(uint32) (Document, error)) error
