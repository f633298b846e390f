package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

// Progress is how far sealing or uploading has come.
type Progress struct {
	// Groups of TotalGroups are done, and their packs have Bytes.
	Groups, TotalGroups int
	Bytes               int64
}

// A tally collects the packs of a job as workers finish them, in any order.
type tally struct {
	mu       sync.Mutex
	packs    []pack.Ref
	progress Progress
	report   func(Progress)
}

func (j *Job) newTally(report func(Progress)) *tally {
	return &tally{progress: Progress{TotalGroups: int(j.record.Terms.Groups)}, report: report}
}

func (t *tally) add(p *part) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if missing := p.number + 1 - len(t.packs); missing > 0 {
		t.packs = append(t.packs, make([]pack.Ref, missing)...)
	}
	t.packs[p.number] = p.Ref
	t.progress.Groups += int(p.Groups)
	t.progress.Bytes += int64(p.Size)
	if t.report != nil {
		t.report(t.progress)
	}
}

// Seal seals the input into the job's folder, without the cluster, so that Submit needs no input and has only
// to upload. It is optional, and takes as much disk as the input until the job is submitted.
// progress may be nil. It is never called concurrently.
func (j *Job) Seal(ctx context.Context, in Input, progress func(Progress)) error {
	unlock, err := j.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if in.All == nil {
		return api.Errorf(Invalid, "the input has no documents to seal")
	}
	if err := safefile.MkdirAll(j.path(spoolDir)); err != nil {
		return err
	}
	done, spare := j.newTally(progress), newSpares()
	return j.eachBatch(ctx, in, spare, func(_ context.Context, b *batch, p *part, saved bool) error {
		return spare.withPack(p.Size, func(buffer []byte) error {
			if !saved || j.readSpool(buffer, p) == nil {
				data, err := j.seal(buffer, b, p)
				if err != nil {
					return err
				}
				// The spool is not synced: its hash is checked, and it can be sealed again.
				if err := os.WriteFile(j.path(spoolDir, partName(p.number)), data, 0o600); err != nil {
					return err
				}
			}
			done.add(p)
			return nil
		})
	})
}

// readSpool reads a part's pack over buffer, or returns nil if the spool has no sound copy.
func (j *Job) readSpool(buffer []byte, p *part) []byte {
	file, err := os.Open(j.path(spoolDir, partName(p.number)))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	data := buffer[:p.Size]
	if _, err := io.ReadFull(file, data); err != nil || sha256.Sum256(data) != p.Hash {
		return nil
	}
	return data
}

// ErrInputChanged reports an attempt to carry on a job with other documents than it began with.
var ErrInputChanged error = &Error{Code: Conflict, Message: "the input is not the one that this job began with: restore it as it was, or submit it as a new job"}

// eachBatch calls work for the input's batches in parallel. saved tells that an earlier run has sealed this very
// batch, and then p has the hash of that pack.
func (j *Job) eachBatch(ctx context.Context, in Input, spare *spares, work func(ctx context.Context, b *batch, p *part, saved bool) error) error {
	if in.Fingerprint != j.record.Fingerprint || in.Groups != int(j.record.Terms.Groups) {
		return ErrInputChanged
	}
	return inParallel(ctx, j.batches(in, spare), (*batch).packSize, func(ctx context.Context, b *batch) error {
		defer spare.keepBatch(b)
		p := b.part()
		earlier, err := j.loadPart(p.number)
		if err != nil {
			return err
		}
		if earlier != nil {
			if p.Hash = earlier.Hash; earlier.first != p.first || earlier.Ref != p.Ref || earlier.digest != p.digest {
				return ErrInputChanged
			}
		}
		return work(ctx, b, p, earlier != nil)
	})
}

// inParallel calls work for each item, on as many at a time as fit in workingBytes, and stops at the first error.
func inParallel[T any](ctx context.Context, items iter.Seq2[T, error], size func(T) int, work func(context.Context, T) error) error {
	workers, working := errgroup.WithContext(ctx)
	memory := semaphore.NewWeighted(workingBytes)
	for item, err := range items {
		if err != nil {
			return errors.Join(err, workers.Wait())
		}
		weight := int64(min(max(size(item), usualBytes), workingBytes))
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
