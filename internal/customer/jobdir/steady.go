package jobdir

import (
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"capline/internal/customer/intake"
)

// Steady returns an input that fails where a program's Index gives a group otherwise than it did before.
// The documents are listed and uploaded in two passes, and one that changed between them would leave unlisted.
func (in Input) Steady() Input {
	if in.Index != nil && in.Scanned == nil && in.Groups > 0 {
		in.Index = steadyIndex{in.Index, make([]atomic.Uint64, in.Groups)}
	}
	return in
}

type steadyIndex struct {
	Index
	digests []atomic.Uint64
}

func (s steadyIndex) Reader(ctx context.Context) func(group int) ([]intake.Document, error) {
	read := s.Index.Reader(ctx)
	return func(group int) ([]intake.Document, error) {
		docs, err := read(group)
		if err != nil {
			return nil, err
		}
		digest := uint64(0)
		for _, doc := range docs {
			digest = xxh3.HashSeed(doc.Bytes, xxh3.HashStringSeed(doc.ID, digest))
		}
		if first := &s.digests[group]; !first.CompareAndSwap(0, digest) && first.Load() != digest {
			return nil, ErrInputChanged
		}
		return docs, nil
	}
}
