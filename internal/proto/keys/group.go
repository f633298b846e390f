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
	gcmOverhead = 12 + 16

	// ResultOverhead is how much longer a sealed result is than its plaintext.
	ResultOverhead = 16
)

// ErrDamaged reports sealed bytes that were changed, or that belong to another key.
var ErrDamaged = errors.New("sealed data is damaged or belongs to another key")

// A GroupKey opens one group's documents.
type GroupKey [32]byte

// String keeps the key out of logs and errors.
func (GroupKey) String() string { return "[group key]" }

func (k GroupKey) aead() cipher.AEAD { return newGCM(k) }

// Result returns the key of the group's result in a job. input is the job that uploaded the group, which is job
// itself but in a rerun. No run's result key gives another's.
func (k GroupKey) Result(job, input ident.Job) ResultKey {
	const label = "capline result key"
	var space [len(label) + len(k) + len(job)]byte
	message := append(append(space[:0], label...), k[:]...)
	if job != input {
		message = append(message, job[:]...)
	}
	return sha256.Sum256(message)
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
