package jobdir

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/proto/api"
)

// ErrBeingSubmitted follows the name of a job whose folder is locked.
var ErrBeingSubmitted = api.Errorf(api.Conflict, "is being submitted already: wait for that to end, or stop it and try again")

// Lock keeps any other Seal or Submit, in any process, out of the folder, and catches up with the last one.
func (j *Job) Lock() (unlock func(), err error) {
	file := flock.New(j.Path(lockFile))
	if locked, err := file.TryLock(); err != nil {
		return nil, fmt.Errorf("locking the job's folder: %w", err)
	} else if !locked {
		return nil, fmt.Errorf("job %s %w", j.id, ErrBeingSubmitted)
	}
	unlock = func() { _ = file.Close() }
	saved, err := OpenJob(j.dir)
	if err != nil {
		unlock()
		return nil, err
	}
	j.setCourse(saved.course)
	return unlock, nil
}

func (j *Job) locked(work func() error) error {
	unlock, err := j.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	return work()
}

// A sound local row stands because it was there first. So a finish holds savingLockFile from its last
// look at the cluster until it has saved, and a reader reads the folder only after the cluster, once that lock is free.
// Then the reader sees the saved row, or the finish sees all that the reader did. An upload's runs share the lock.
const SavingLockFile = "saving-lock"

// leastSavingWait is far longer than a look at a small job takes.
const leastSavingWait = time.Minute

// savingKey marks the context of the finish that holds the lock.
type savingKey struct{}

// WhileSaving runs save, which alone may read the job's rows meanwhile, with the context that it is given.
func (j *Job) WhileSaving(ctx context.Context, save func(context.Context) error) error {
	unlock, err := j.awaitLock(ctx, SavingLockFile)
	if err != nil {
		return err
	}
	defer unlock()
	return save(context.WithValue(ctx, savingKey{}, true))
}

// AwaitSaving returns once no finish is between a look and its save. One that was killed holds no lock. The caller's
// own look began at a given time, and tells how long another's may take.
func (j *Job) AwaitSaving(ctx context.Context, began time.Time) error {
	if ctx.Value(savingKey{}) != nil {
		return nil
	}
	lock := flock.New(j.Input().Path(SavingLockFile), flock.SetFlag(os.O_RDONLY))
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
	return api.Errorf(api.Conflict, "a finish of %s is saving rows, and seems to be paused: let it go on, or stop it, and try again", j)
}

// LockReruns lets one caller at a time look for a rerun of the job's documents, and make it.
func (j *Job) LockReruns(ctx context.Context) (unlock func(), _ error) {
	return j.awaitLock(ctx, rerunLockFile)
}

// awaitLock takes a lock that an upload's runs share. It takes a free one even after ctx has ended, so that an interrupted finish saves what it has.
func (j *Job) awaitLock(ctx context.Context, name string) (unlock func(), _ error) {
	lock := flock.New(j.Input().Path(name))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		_, err = lock.TryLockContext(ctx, lockLook)
	}
	if err != nil {
		return nil, fmt.Errorf("locking the job's folder: %w", err)
	}
	return func() { _ = lock.Close() }, nil
}

const (
	// rerunLockFile is in the folder of the job that uploaded the documents.
	rerunLockFile = "rerun-lock"
	lockLook      = 50 * time.Millisecond
)
