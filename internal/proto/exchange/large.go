package exchange

import (
	"crypto/sha256"
	"encoding/binary"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// In a job with large results, what a machine reports as a group's Sealed result is a stub: the sealed summary, and then
// the SHA-256 and the length of the sealed records. Owners' stubs are compared as small results are.
//
// The records ride with the report. If they are too many for a letter, the report is repeated with one chunk after another,
// and each reply says where to go on. A machine has one such upload under way at a shard. The ledger hears a report only once
// it has hashed all of its records, so nobody votes with a digest that it has merely learned.

// A Stub stands for a large result.
type Stub []byte

// StubTrailer is how much longer a stub is than its sealed summary.
const StubTrailer = sha256.Size + 4

// NewStub returns the stub of a sealed summary and sealed records.
func NewStub(summary, records []byte) Stub {
	digest := sha256.Sum256(records)
	return binary.BigEndian.AppendUint32(append(summary, digest[:]...), uint32(len(records)))
}

// Summary returns the sealed summary.
func (s Stub) Summary() []byte { return s[:max(0, len(s)-StubTrailer)] }

// Records returns the digest and the length of the sealed records. Both are zero if the stub is too short to have them.
func (s Stub) Records() (digest ident.Hash, length int) {
	if len(s) < StubTrailer {
		return digest, 0
	}
	return ident.Hash(s[len(s)-StubTrailer:]), int(binary.BigEndian.Uint32(s[len(s)-4:]))
}

// A Chunk is some of a large result's sealed records.
type Chunk struct {
	Offset uint32
	Bytes  []byte
}

// End is the offset that follows the chunk.
func (c *Chunk) End() int { return int(c.Offset) + len(c.Bytes) }

// MaxResultBytes bounds the sum of one letter's sealed results and chunks.
const MaxResultBytes = MaxGrants * MaxSealedResult

func appendChunk(dst []byte, c *Chunk) []byte {
	if dst = codec.AppendBool(dst, c != nil); c != nil {
		dst = codec.AppendBytes(codec.AppendUint(dst, c.Offset), c.Bytes)
	}
	return dst
}

func readChunk(r *codec.Reader) *Chunk {
	if !r.Bool() {
		return nil
	}
	return &Chunk{codec.Uint[uint32](r), r.Bytes(MaxResultBytes)}
}

// Unfinished is a report of a large result that the ledger has yet to hear. It is to be sent again, with its records from Offset on.
// That is their end if the ledger has them all, and is still storing them.
type Unfinished struct {
	Name
	Offset uint32
}

func appendUnfinished(dst []byte, reports []Unfinished) []byte {
	dst = codec.AppendLen(dst, len(reports))
	for _, u := range reports {
		dst = codec.AppendUint(codec.AppendUint(append(dst, u.Job[:]...), u.Task), u.Offset)
	}
	return dst
}

func readUnfinished(r *codec.Reader) (reports []Unfinished) {
	for range r.Len(MaxGrants) {
		var u Unfinished
		r.Fill(u.Job[:])
		u.Task, u.Offset = codec.Uint[ident.Task](r), codec.Uint[uint32](r)
		reports = append(reports, u)
	}
	return reports
}
