package jobdir

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"capline/internal/proto/pack"
)

const (
	// usualBytes is the size of the buffers that are reused: a full pack, and one more group of a usual size.
	usualBytes = pack.TargetBytes + 1<<20
	// WorkingPacks bounds the usual packs being worked on at once. Each slice past the first adds packsOfSlice, up to MostWorkingPacks.
	WorkingPacks, packsOfSlice, MostWorkingPacks = 12, 4, 36
)

// packsAtOnce lets sealing keep ahead of several shards, although a pack spends most of its time waiting for disks.
// Huge groups take so much memory that a job with any gets no more.
func (k *Packing) packsAtOnce() int {
	if slices.ContainsFunc(k.Packs, func(p pack.Ref) bool { return p.Size > usualBytes }) {
		return WorkingPacks
	}
	return min(WorkingPacks+packsOfSlice*max(0, len(k.SliceDocuments)-1), MostWorkingPacks)
}

// inParallel calls work for each item, on as many at a time as take the memory of so many usual packs, and stops at the first error.
func inParallel[T any](ctx context.Context, packs int, items iter.Seq2[T, error], size func(T) int, work func(context.Context, T) error) error {
	workingBytes := int64(packs) * usualBytes
	workers, working := errgroup.WithContext(ctx)
	memory := semaphore.NewWeighted(workingBytes)
	for item, err := range items {
		if err != nil {
			return errors.Join(err, workers.Wait())
		}
		weight := int64(usualBytes)
		if size(item) > usualBytes { // A huge group is in memory as documents, plaintext, compressed and sealed.
			weight = min(2*int64(size(item)), workingBytes)
		}
		if err := memory.Acquire(working, weight); err != nil {
			return cmp.Or(workers.Wait(), err)
		}
		workers.Go(func() error {
			defer memory.Release(weight)
			return work(working, item)
		})
	}
	return workers.Wait()
}

// spares are the buffers that one Seal or Submit reuses. A sync.Pool would keep one for every core.
type spares chan []byte

// lend gives use an empty buffer with room for size bytes.
func (s spares) lend(size uint32, use func([]byte) error) error {
	if size > usualBytes {
		return use(make([]byte, 0, size))
	}
	var buffer []byte
	select {
	case buffer = <-s:
	default:
		buffer = make([]byte, 0, usualBytes)
	}
	defer func() { s <- buffer }()
	return use(buffer)
}
