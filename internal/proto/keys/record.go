package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
)

// A record is a group's packed plaintext under AES-GCM, and then its input MAC: the group's count of documents,
// and a MAC of that count and of the ciphertext's digest.
const (
	digestSize   = 16
	countSize    = 2
	inputMACSize = 16

	recordOverhead = gcmOverhead + inputMACSize
)

// An InputEcho is the digest of the ciphertext that a machine worked on, and the input MAC that came with it.
type InputEcho [digestSize + inputMACSize]byte

// Documents is the group's count of documents. It means something only once the echo is known to be Genuine.
func (w InputEcho) Documents() int { return int(binary.BigEndian.Uint16(w[digestSize:])) }

// ClaimedDocuments is the count of documents in a record's input MAC, which only a ledger can check.
func ClaimedDocuments(record []byte) int {
	if len(record) < inputMACSize {
		return 0
	}
	return int(binary.BigEndian.Uint16(record[len(record)-inputMACSize:]))
}

// RecordBound is the most bytes in the record of a plaintext of this length.
func RecordBound(plaintext int) int { return padded(packedHeader+plaintext) + recordOverhead }

// SealGroup compresses and pads the plaintext of a group of so many documents, and appends its record to dst.
func (j *Job) SealGroup(dst []byte, group uint32, documents int, plaintext []byte) []byte {
	space := spaces.Get().(*space)
	defer space.release()
	space.bytes = appendPacked(space.bytes[:0], plaintext)
	start := len(dst)
	dst = j.Group(group).aead().Seal(dst, nil, space.bytes, nil)
	seen := echoOf(dst[start:])
	binary.BigEndian.PutUint16(seen[digestSize:], uint16(documents))
	tag := j.inputMAC(group, seen)
	return append(dst, tag[:]...)
}

func echoOf(ciphertext []byte) (seen InputEcho) {
	digest := sha256.Sum256(ciphertext)
	copy(seen[:digestSize], digest[:])
	return seen
}

func (j *Job) inputMAC(group uint32, seen InputEcho) (tag [inputMACSize]byte) {
	mac := j.input.derive(purposeInputMAC, group, seen[:digestSize+countSize])
	copy(tag[copy(tag[:], seen[digestSize:digestSize+countSize]):], mac[:])
	return tag
}

// Genuine reports whether the input that a machine saw is the one that the customer sealed for that group.
// A group's cipher alone cannot tell: its first reader holds the key, and with a placer could forge the checker's input.
func (j *Job) Genuine(group uint32, seen InputEcho) bool {
	tag := j.inputMAC(group, seen)
	return hmac.Equal(tag[:], seen[digestSize:])
}

// GenuineUncounted is Genuine for a job whose function has format 0, where an input MAC holds no count of documents.
func (j *Job) GenuineUncounted(group uint32, seen InputEcho) bool {
	tag := j.input.derive(purposeUncountedInputMAC, group, seen[:digestSize])
	return hmac.Equal(tag[:inputMACSize], seen[digestSize:])
}

// ErrNotAdmitted means that OpenIf was refused the memory for a plaintext.
var ErrNotAdmitted = errors.New("there is no memory for the plaintext at present")

// Open appends the plaintext of a record to dst, and returns the echo to report with the result.
func (k GroupKey) Open(dst, record []byte) ([]byte, InputEcho, error) {
	return k.OpenIf(dst, record, func(int) bool { return true })
}

// OpenIf is Open for a caller that counts its memory. It takes as much as the record has, and before it takes
// the room for a compressed group's plaintext beside that, it asks admit.
func (k GroupKey) OpenIf(dst, record []byte, admit func(plaintext int) bool) ([]byte, InputEcho, error) {
	if len(record) <= recordOverhead {
		return nil, InputEcho{}, ErrDamaged
	}
	ciphertext, tag := record[:len(record)-inputMACSize], record[len(record)-inputMACSize:]
	start := len(dst)
	packed, err := k.aead().Open(dst, nil, ciphertext, nil)
	if err != nil {
		return nil, InputEcho{}, ErrDamaged
	}
	if dst, err = unpack(packed, start, admit); err != nil {
		clear(packed[start:])
		return nil, InputEcho{}, err
	}
	seen := echoOf(ciphertext)
	copy(seen[digestSize:], tag)
	return dst, seen, nil
}

// largestPooled keeps a rare huge group from pinning its memory.
const largestPooled = 1 << 20

// A space holds a group while it is packed.
type space struct{ bytes []byte }

var spaces = sync.Pool{New: func() any { return new(space) }}

func (s *space) release() {
	clear(s.bytes)
	if cap(s.bytes) <= largestPooled {
		spaces.Put(s)
	}
}
