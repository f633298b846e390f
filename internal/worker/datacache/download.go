package datacache

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// PartsAtOnce keep a gigabit link busy across a round trip of 100 ms.
const PartsAtOnce = 4

// Download gets and puts each part whose hash in held is not the index's, and then corrects held. It puts them in order, so a file's size tells how far it has come.
func Download(ctx context.Context, d spec.Data, held pack.Index, get Get, put func(part []byte, offset int64) error) error {
	encoded, err := get(ctx, pack.DataIndexes, ident.Hash(d.Index))
	if err != nil {
		return err
	}
	index, err := pack.OpenIndex(d, encoded)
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
			part, err := get(ctx, pack.DataParts, hash)
			if err != nil {
				return err
			} else if int64(len(part)) != size {
				return fmt.Errorf("%w: part %d has %d bytes", pack.ErrWrongData, number, len(part))
			}
			<-before
			if err = put(part, offset); err == nil {
				held[number] = hash
			}
			return err
		})
	}
	return cmp.Or(parts.Wait(), ctx.Err())
}
