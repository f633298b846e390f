package keys

import (
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

const (
	stampSize   = 16
	gcmOverhead = 12 + 16

	// RecordOverhead is how much longer a group's record is than its plaintext.
	RecordOverhead = gcmOverhead + stampSize
	// ResultOverhead is how much longer a sealed result is than its plaintext.
	ResultOverhead = 16
)

// ErrDamaged reports sealed bytes that were changed, or that belong to another key.
var ErrDamaged = errors.New("sealed data is damaged or belongs to another key")

// A GroupKey opens one group's documents.
type GroupKey [32]byte

// String keeps the key out of logs and errors.
func (GroupKey) String() string { return "[group key]" }

// A Witness is the digest of the ciphertext that a machine worked on, and the stamp that came with it.
type Witness [2 * stampSize]byte

// Open appends the plaintext of a record to dst, and returns the witness to report with the result.
func (k GroupKey) Open(dst, record []byte) ([]byte, Witness, error) {
	var seen Witness
	if len(record) < RecordOverhead {
		return nil, seen, ErrDamaged
	}
	ciphertext, stamp := record[:len(record)-stampSize], record[len(record)-stampSize:]
	plaintext, err := k.aead().Open(dst, nil, ciphertext, nil)
	if err != nil {
		return nil, seen, ErrDamaged
	}
	digest := sha256.Sum256(ciphertext)
	copy(seen[:stampSize], digest[:])
	copy(seen[stampSize:], stamp)
	return plaintext, seen, nil
}

func (k GroupKey) aead() cipher.AEAD { return newGCM(k) }

// Result returns the key of the group's result.
func (k GroupKey) Result() ResultKey {
	const label = "capline result key"
	var message [len(label) + len(k)]byte
	copy(message[copy(message[:], label):], k[:])
	return sha256.Sum256(message[:])
}

// A ResultKey seals and opens one task's result with AES-SIV. Equal results seal to equal bytes,
// so the ledger compares them without opening them.
type ResultKey [32]byte

// String keeps the key out of logs and errors.
func (ResultKey) String() string { return "[result key]" }

// Seal returns the result, sealed and bound to its job and task.
func (k ResultKey) Seal(job ident.Job, task ident.Task, result []byte) []byte {
	return must.Get(k.siv().EncryptDeterministically(result, binding(job, task)))
}

// Open reverses Seal.
func (k ResultKey) Open(job ident.Job, task ident.Task, sealed []byte) ([]byte, error) {
	result, err := k.siv().DecryptDeterministically(sealed, binding(job, task))
	if err != nil {
		return nil, ErrDamaged
	}
	return result, nil
}

func (k ResultKey) siv() *subtle.AESSIV {
	wide := sha512.Sum512(k[:]) // SIV takes two keys
	return must.Get(subtle.NewAESSIV(wide[:]))
}

func binding(job ident.Job, task ident.Task) []byte {
	return binary.BigEndian.AppendUint32(job[:], uint32(task))
}
