package keys

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// A SavedKey seals what a machine keeps on its disk of an unfinished task.
type SavedKey struct{ aead cipher.AEAD }

// Saved returns the key of one machine's work on one input of a task.
//
// It comes from the result's key, since reruns share a group's. It depends on the machine, so that two owners with copies of
// one disk still compute apart. It depends on the input, since whoever has a group's key can forge its record: the ledger
// refuses a report on that by its echo, and work on the forgery must not return under the true record's.
func (k ResultKey) Saved(job ident.Job, task ident.Task, machine ident.Machine, input [32]byte) SavedKey {
	context := binary.BigEndian.AppendUint64(append(binding(job, task), input[:]...), uint64(machine))
	return SavedKey{newGCM([32]byte(must.Get(hkdf.Expand(sha256.New, k[:], "capline saved work"+string(context), 32))))}
}

// Overhead is what Seal adds.
func (k SavedKey) Overhead() int { return k.aead.Overhead() }

// Seal returns the work, sealed. That takes the work's own memory if it has room for Overhead, since it may be a whole result.
func (k SavedKey) Seal(work []byte) []byte { return k.aead.Seal(work[:0], nil, work, nil) }

// Open reverses Seal, and overwrites what it is given.
func (k SavedKey) Open(sealed []byte) ([]byte, error) {
	work, err := k.aead.Open(sealed[:0], nil, sealed, nil)
	if err != nil {
		return nil, ErrDamaged
	}
	return work, nil
}
