// Package saved keeps the finished parts of unfinished tasks, so that a machine carries on after a restart.
//
// All that it stores is sealed under a key that comes only from the ledger, and only to a machine that still holds the task.
// Nothing depends on the store: an entry that is lost, torn or another's does not open, and its work is done again.
package saved

import (
	"encoding/binary"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
)

// A Task names a task, and the shard that can say whether the machine still holds it.
type Task struct {
	Shard ident.Shard
	exchange.Name
}

// A Store holds numbered entries for each task. It is safe for concurrent use.
type Store interface {
	// Tasks lists those that have entries.
	Tasks() ([]Task, error)
	// Read returns the entries that it can, also beside an error. The caller may change them.
	Read(task Task) ([][]byte, error)
	// Write replaces an entry. It outlasts the process, and if durable a loss of power too.
	Write(task Task, number int, entry []byte, durable bool) error
	Delete(task Task) error
}

// Result is the Place of a task's whole result.
const Result = spec.MaxGroupDocs

// A Piece is what was made of the document at one place in a group, and the time that took.
type Piece struct {
	Place int
	Took  time.Duration
	Bytes []byte
}

// An entry's plaintext is a version, a count, each piece's place, time and bytes, and zeros.
const (
	version = 1
	// framing is room for all that of a piece but what a result would hold of it.
	framing = 32
)

// Seal returns an entry. resultBytes is the length of a result for so many documents. The entry is padded to a multiple
// of that, so its length tells no more than the result's does.
func Seal(key keys.SavedKey, pieces []Piece, resultBytes int) []byte {
	room := resultBytes + framing*len(pieces)
	entry := codec.AppendLen(append(make([]byte, 0, room+key.Overhead()), version), len(pieces))
	for _, p := range pieces {
		entry = codec.AppendBytes(binary.BigEndian.AppendUint64(codec.AppendLen(entry, p.Place), uint64(p.Took)), p.Bytes)
	}
	return key.Seal(append(entry, make([]byte, (room-len(entry)%room)%room)...))
}

// Open returns an entry's pieces, or none if this key did not seal it in this format. They take the entry's own memory.
func Open(key keys.SavedKey, entry []byte) []Piece {
	plaintext, err := key.Open(entry)
	r := codec.NewReader(plaintext)
	if err != nil || codec.Uint[uint8](&r) != version {
		return nil
	}
	pieces := make([]Piece, r.Len(spec.MaxGroupDocs))
	for i := range pieces {
		var took [8]byte
		place := codec.Uint[uint16](&r)
		r.Fill(took[:])
		pieces[i] = Piece{int(place), time.Duration(binary.BigEndian.Uint64(took[:])), r.Bytes(len(plaintext))}
	}
	if r.Err() != nil {
		return nil
	}
	return pieces
}
