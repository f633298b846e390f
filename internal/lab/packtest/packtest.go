// Package packtest stores jobs of made-up records, for tests and benchmarks of what delivers them.
package packtest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A Job describes the records, which follow from its ID.
type Job struct {
	ID     ident.Job
	Groups uint32
	// Size gives the length of a group's record.
	Size func(group uint32) int
	// PackBytes is the size at which a pack is closed.
	PackBytes int
	// Listed stores the job as the first version of the manifest has it.
	Listed bool
}

// AppendRecord appends a group's record to dst.
func (j Job) AppendRecord(dst []byte, group uint32) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[copy(seed[:], j.ID[:]):], group)
	start := len(dst)
	dst = append(dst, make([]byte, j.Size(group))...)
	_, _ = rand.NewChaCha8(seed).Read(dst[start:]) // It never fails.
	return dst
}

// Store writes the job's packs and manifest, and returns the manifest with its hash.
func (j Job) Store(ctx context.Context, store blob.Store) (*pack.Manifest, ident.Hash, error) {
	m := &pack.Manifest{Job: j.ID, Terms: job.Terms{Groups: j.Groups, Cap: 1, Checks: 1, Weight: 1}}
	if !j.Listed {
		m.Terms.Documents = uint64(j.Groups)
	}
	var data []byte
	for first := uint32(0); first < j.Groups; {
		var groups uint32
		for size := 0; size < j.PackBytes && first+groups < j.Groups; groups++ {
			size += j.Size(first+groups) + pack.EntryOverhead
		}
		data = pack.Build(data, j.ID, first, groups, j.AppendRecord)
		ref := pack.Ref{Size: min(2*uint32(len(data)), pack.MaxBytes), Groups: groups}
		if j.Listed {
			ref.Hash, ref.Size = sha256.Sum256(data), uint32(len(data))
		}
		m.Packs = append(m.Packs, ref)
		key := m.PackKey(len(m.Packs)-1, pack.Layout{Job: j.ID, First: first})
		if err := store.Put(ctx, key, bytes.NewReader(data), int64(len(data))); err != nil {
			return nil, ident.Hash{}, err
		}
		first += groups
	}
	data, hash, err := m.Encode()
	if err == nil {
		err = store.Put(ctx, pack.Manifests.Key(j.ID, hash), bytes.NewReader(data), int64(len(data)))
	}
	return m, hash, err
}
