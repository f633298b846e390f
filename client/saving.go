package client

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/proto/api"
)

// A sound local row stands because it was there first. So a finish holds savingLockFile from its last
// look at the cluster until it has saved, and a reader reads the folder only after the cluster, once that lock is free.
// Then the reader sees the saved row, or the finish sees all that the reader did. An upload's runs share the lock.
const savingLockFile = "saving-lock"

// leastSavingWait is far longer than a look at a small job takes.
const leastSavingWait = time.Minute

// savingKey marks the context of the finish that holds the lock.
type savingKey struct{}

// whileSaving runs save, which alone may read the job's rows meanwhile, with the context that it is given.
func (j *Job) whileSaving(ctx context.Context, save func(context.Context) error) error {
	lock := flock.New(j.Input().path(savingLockFile))
	locked, err := lock.TryLock() // Even a finish that was interrupted saves what it has.
	if err == nil && !locked {
		_, err = lock.TryLockContext(ctx, lockLook)
	}
	if err != nil {
		return fmt.Errorf("locking the job's folder: %w", err)
	}
	defer func() { _ = lock.Close() }()
	return save(context.WithValue(ctx, savingKey{}, true))
}

// awaitSaving returns once no finish is between a look and its save. One that was killed holds no lock. The caller's
// own look began at a given time, and tells how long another's may take.
func (j *Job) awaitSaving(ctx context.Context, began time.Time) error {
	if ctx.Value(savingKey{}) != nil {
		return nil
	}
	lock := flock.New(j.Input().path(savingLockFile), flock.SetFlag(os.O_RDONLY))
	defer func() { _ = lock.Close() }()
	// Where there is no such file, or it cannot be locked, nobody holds it.
	if free, err := lock.TryRLock(); free || err != nil {
		return nil
	}
	waiting, stop := context.WithTimeout(ctx, leastSavingWait+10*time.Since(began))
	defer stop()
	if _, err := lock.TryRLockContext(waiting, lockLook); err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return api.Errorf(Conflict, "a finish of %s is saving rows, and seems to be paused: let it go on, or stop it, and try again", j)
}

// earlierSaves counts the files of local results in the runs that a job completes.
func (j *Job) earlierSaves() (count int, _ error) {
	for run := j.completes; run != nil; run = run.completes {
		files, err := run.localFiles()
		if err != nil {
			return 0, err
		}
		count += len(files)
	}
	return count, nil
}
