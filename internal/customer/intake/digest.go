package intake

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A Digest stands for a document wherever it lies and whatever format it came in. Profiles keep keyed forms of
// them, so how they are made never changes.
type Digest struct {
	// Text is the start of the content's SHA-256, or zero if the document is blank.
	Text uint64
	ID   uint64
}

// DigestOfID returns the part of a Digest that an ID gives.
func DigestOfID(id []byte) uint64 { return xxhash.Sum64(id) }

func digestOf(id, content []byte, sum [32]byte) Digest {
	if isBlank(content) {
		return Digest{ID: DigestOfID(id)}
	}
	return Digest{binary.BigEndian.Uint64(sum[:]), DigestOfID(id)}
}

// Rows counts all documents that Scan read, whichever of them a Grouping takes.
func (in *Input) Rows() uint32 { return in.places.length }

// Digest returns a document's.
func (in *Input) Digest(row uint32) Digest { return *in.digests.at(row) }
