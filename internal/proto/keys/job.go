// Package keys derives and uses the keys that open customers' data, and the secrets that carry them to machines.
// Customers, ledgers and machines import it. Placers must not.
//
//	job secret ─┬─► job ID
//	            ├─► group key ──► result key      (one way: a combiner cannot go back)
//	            ├─► combine's result key
//	            ├─► the secret of each later slice
//	            ├─► the shuffle of the groups
//	            └─► input MACs, which prove to the ledger that an input is the customer's
package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/bits"
	mathrand "math/rand/v2"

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
func (s JobSecret) ID() ident.Job { return newDeriver(s).id() }

// Keys returns the key schedule of a job that has its own input.
func (s JobSecret) Keys() *Job { return s.RerunKeys(s) }

// RerunKeys returns the key schedule of a job that runs another's input again: that job's group keys, input MACs
// and shuffle, and result keys of its own.
func (s JobSecret) RerunKeys(input JobSecret) *Job {
	j := &Job{own: newDeriver(s), input: newDeriver(input)}
	j.id, j.inputID = j.own.id(), j.input.id()
	return j
}

// A Job derives one job's keys without allocating. It is not safe for concurrent use.
type Job struct {
	own, input  *deriver
	id, inputID ident.Job
}

const (
	purposeID byte = iota + 1
	purposeGroup
	purposeCombine
	purposeUncountedInputMAC
	purposeInputMAC
	purposeShuffle
	purposeDigest
	purposeParams
	purposeSlice
)

type deriver struct {
	mac     hash.Hash
	scratch [2 * sha256.Size]byte
}

func newDeriver(secret JobSecret) *deriver { return &deriver{mac: hmac.New(sha256.New, secret[:])} }

func (d *deriver) derive(purpose byte, n uint32, context []byte) [32]byte {
	message := append(binary.BigEndian.AppendUint32(append(d.scratch[:0], purpose), n), context...)
	d.mac.Reset()
	d.mac.Write(message)
	return [32]byte(d.mac.Sum(d.scratch[:0]))
}

func (d *deriver) id() ident.Job {
	sum := d.derive(purposeID, 0, nil)
	return ident.Job(sum[:len(ident.Job{})])
}

// Group returns the key of one group's documents.
func (j *Job) Group(group uint32) GroupKey { return j.input.derive(purposeGroup, group, nil) }

// Result returns the key of a task's result.
func (j *Job) Result(task ident.Task) ResultKey {
	if task.IsCombine() {
		return j.own.derive(purposeCombine, task.Index(), nil)
	}
	return j.Group(task.Index()).Result(j.id, j.inputID)
}

// Digest keys a digest of the input, so that whoever can guess the documents cannot confirm the guess.
func (j *Job) Digest(digest [32]byte) ident.Hash { return j.input.derive(purposeDigest, 0, digest[:]) }

// Params is Digest for a function's parameters, and is zero for none. All runs of an input give the same, so a repeated rerun is known.
func (j *Job) Params(params []byte) ident.Hash {
	if len(params) == 0 {
		return ident.Hash{}
	}
	digest := sha256.Sum256(params)
	return j.input.derive(purposeParams, 0, digest[:])
}

// Shuffle returns, for each of the job's group numbers, that group's place in the customer's input.
// The steps are spelled out because results are matched to their documents only while they never change.
func (j *Job) Shuffle(groups uint32) []uint32 {
	places, dice := make([]uint32, groups), mathrand.NewChaCha8(j.input.derive(purposeShuffle, groups, nil))
	for i := range groups {
		swap, _ := bits.Mul64(dice.Uint64(), uint64(i)+1)
		places[i] = places[swap]
		places[swap] = i
	}
	return places
}

// newGCM returns AES-256-GCM with a random nonce in front of each message, which stays safe
// when an upload is resumed over changed input, or a machine's folder is cloned.
func newGCM(key [32]byte) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))
}
