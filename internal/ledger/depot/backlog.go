package depot

import (
	"context"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/proto/job"
)

// stuckAfter is how long a segment may take before its job counts as waiting for the store, and how long a refusal by the disk stands.
const stuckAfter = 5 * time.Second

// A backlog is what one job has waiting at the ledger. The intake's lock guards it.
type backlog struct {
	// unstored has the segments that are not durable yet, oldest first. They keep so many bytes in memory, and in the spool.
	unstored          []*segment
	inMemory, inSpool int64
	// noDiskAt is when the spool last could not take an upload, however empty it was.
	noDiskAt time.Time
}

// Wait tells what the job's results wait for at this ledger.
func (in *Intake) Wait() job.ResultsWait {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case len(in.unstored) > 0 && time.Since(in.unstored[0].opened) >= stuckAfter:
		return job.WaitForStore
	case time.Since(in.noDiskAt) < stuckAfter:
		return job.WaitForDisk
	}
	return job.ResultsMove
}

// takeMemory lets a job have half as much as is still free, so that jobs whose results wait leave room for the others. The caller holds the lock.
func (in *Intake) takeMemory(bytes int64) bool {
	if free := segmentMemory - in.memory.Add(bytes); 2*in.inMemory > free {
		in.memory.Add(-bytes)
		return false
	}
	in.inMemory += bytes
	return true
}

// hasItsShareOfSpool reports whether so much of the job waits there for the store that it should begin no further upload.
func (in *Intake) hasItsShareOfSpool() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.inSpool > in.spool.share()
}

// forget follows a segment's being stored, or given up.
func (in *Intake) forget(s *segment) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.unstored = slices.DeleteFunc(in.unstored, func(other *segment) bool { return other == s })
	if s.upload != nil {
		in.inSpool -= int64(s.size)
		return
	}
	in.inMemory -= int64(s.size)
	in.memory.Add(-int64(s.size))
}

type diskFailure struct {
	// length is that of the upload which the disk did not take.
	length int64
	err    error
	// of is the intake that it came to, which may have ended with the lead.
	of *Intake
}

func (in *Intake) noteNoDisk(length int, err error) {
	if in.DiskFailure() == nil {
		in.log.Warn("cannot keep a large result on this ledger's disk, so its job waits", "job", in.job, "error", err)
	}
	in.diskFailure.Store(&diskFailure{int64(length), err, in})
	in.mu.Lock()
	defer in.mu.Unlock()
	in.noDiskAt = time.Now()
}

// DiskFailure says why the ledger's disk takes no large results, while that is so.
func (d *Depot) DiskFailure() error {
	if last := d.diskFailure.Load(); last != nil {
		return last.err
	}
	return nil
}

// Run forgets the disk's failure once it would take that upload, or any if that one's job has ended, until ctx ends.
// Nothing else would show that, since a ledger with such a disk leaves the lead to others.
func (d *Depot) Run(ctx context.Context) {
	for last := d.diskFailure.Load(); sleep.For(ctx, sleep.ToBeat(stuckAfter)); last = d.diskFailure.Load() {
		if last != nil && d.spool.try(last.wanted()) == nil {
			d.diskFailure.CompareAndSwap(last, nil)
		}
	}
}

// wanted is how long an upload the disk must take by now.
func (f *diskFailure) wanted() int64 {
	length := int64(1)
	if shard := f.of.shard; shard.Hosted() {
		shard.Inspect(func(k *kernel.Kernel) {
			if j := k.Job(f.of.job); j != nil && !j.Ended() { // Machines still send the results of one that is held.
				length = f.length
			}
		})
	}
	return length
}
