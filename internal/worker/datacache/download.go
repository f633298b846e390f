package datacache

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"golang.org/x/sync/errgroup"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// PartsAtOnce keep a gigabit link busy across a round trip of 100 ms.
const PartsAtOnce = 4

// A Put stores the part at an offset. fill writes it at a further offset in a Place, and fails unless it is right.
type Put func(offset, size int64, fill func(to Place, at int64) error) error

// Download gets and puts each part whose hash in held is not the index's, and then corrects held.
// They end in order, so a file's size tells how far it has come, to within PartsAtOnce.
func Download(ctx context.Context, d spec.Data, held pack.Index, get Get, put Put) error {
	var encoded Buffer
	err := fill(ctx, get, pack.DataIndexes, ident.Hash(d.Index), section{Place: &encoded, size: int64(d.Parts()) * sha256.Size})
	if err != nil {
		return err
	}
	index, err := pack.OpenIndex(d, encoded.Bytes)
	if err != nil {
		return err
	}
	last := make(chan struct{})
	close(last)
	// A failure starts no more parts, and lets those that are on their way arrive.
	parts, sound := errgroup.WithContext(ctx)
	parts.SetLimit(PartsAtOnce)
	for number, hash := range index {
		if held[number] == hash && hash != (ident.Hash{}) {
			continue
		}
		before, done := last, make(chan struct{})
		last = done
		parts.Go(func() error {
			defer func() {
				<-before
				close(done)
			}()
			if sound.Err() != nil {
				return nil //nolint:nilerr // The first failure is the one to report.
			}
			offset, size := d.Part(number)
			err := put(offset, size, func(to Place, at int64) error {
				err := fill(ctx, get, pack.DataParts, hash, section{Place: to, offset: at, size: size})
				if err == nil {
					<-before
				}
				return err
			})
			if err == nil {
				held[number] = hash
			}
			return err
		})
	}
	return cmp.Or(parts.Wait(), ctx.Err())
}

func fill(ctx context.Context, get Get, kind pack.Kind, hash ident.Hash, to section) error {
	ctx, to.fail = context.WithCancelCause(ctx)
	defer to.fail(nil)
	length, err := get(ctx, kind, hash, to)
	if err = cmp.Or(context.Cause(ctx), err); err == nil && length != to.size {
		return fmt.Errorf("%w: a blob has %d bytes, and not %d", pack.ErrWrongData, length, to.size)
	}
	return err
}
