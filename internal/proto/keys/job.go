// Package keys derives and uses the keys that open customers' data, and the secrets that carry them to machines.
// Customers, ledgers and machines import it. Placers must not.
//
//	job secret ─┬─► job ID
//	            ├─► group key ──► result key      (one way: a combiner cannot go back)
//	            ├─► combine's result key
//	            └─► stamps, which prove to the ledger that an input is the customer's
package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// A JobSecret is the root of every key of one job. Losing it loses the results.
type JobSecret [32]byte

// NewJobSecret returns a fresh secret.
func NewJobSecret() JobSecret {
	var secret JobSecret
	rand.Read(secret[:])
	return secret
}

// String keeps the secret out of logs and errors.
func (JobSecret) String() string { return "[job secret]" }

// ID names the one job that this secret may open.
func (s JobSecret) ID() ident.Job {
	sum := s.Keys().derive(purposeID, 0, nil)
	return ident.Job(sum[:16])
}

// Keys returns the job's key schedule.
func (s JobSecret) Keys() *Job { return &Job{mac: hmac.New(sha256.New, s[:])} }

// A Job derives one job's keys without allocating. It is not safe for concurrent use.
type Job struct {
	mac     hash.Hash
	scratch [sha256.Size]byte
}

const (
	purposeID byte = iota + 1
	purposeGroup
	purposeCombine
	purposeStamp
)

func (j *Job) derive(purpose byte, n uint32, context []byte) [32]byte {
	message := append(binary.BigEndian.AppendUint32(append(j.scratch[:0], purpose), n), context...)
	j.mac.Reset()
	j.mac.Write(message)
	return [32]byte(j.mac.Sum(j.scratch[:0]))
}

// Group returns the key of one group's documents.
func (j *Job) Group(group uint32) GroupKey { return j.derive(purposeGroup, group, nil) }

// Result returns the key of a task's result.
func (j *Job) Result(task ident.Task) ResultKey {
	if task.IsCombine() {
		return j.derive(purposeCombine, task.Index(), nil)
	}
	return j.Group(task.Index()).Result()
}

// Genuine reports whether the input that a machine saw is the one that the customer sealed for that group.
// A group's cipher alone cannot tell: its first reader holds the key, and with a placer could forge the checker's input.
func (j *Job) Genuine(group uint32, seen Witness) bool {
	stamp := j.derive(purposeStamp, group, seen[:stampSize])
	return hmac.Equal(stamp[:stampSize], seen[stampSize:])
}

// SealGroup appends a group's record, which is its ciphertext and then its stamp, to dst.
func (j *Job) SealGroup(dst []byte, group uint32, plaintext []byte) []byte {
	start := len(dst)
	dst = j.Group(group).aead().Seal(dst, nil, plaintext, nil)
	digest := sha256.Sum256(dst[start:])
	stamp := j.derive(purposeStamp, group, digest[:stampSize])
	return append(dst, stamp[:stampSize]...)
}

// newGCM returns AES-256-GCM with a random nonce in front of each message, which stays safe
// when an upload is resumed over changed input, or a machine's folder is cloned.
func newGCM(key [32]byte) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))
}
