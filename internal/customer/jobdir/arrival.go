package jobdir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	// DepositFile is in the folder of a job that has a deposit, and tells how much of that this copy has seen.
	DepositFile     = "deposit"
	arrivalLockFile = "arrival-lock"
)

// An Arrival writes a deposit's files to a job's folder, which need not exist. A folder has one at a time.
type Arrival struct {
	dir  string
	id   ident.Job
	lock *flock.Flock
	// IsFirst tells that the folder has no record. It gets that last, so that nothing opens it half made.
	IsFirst bool
	record  []byte
}

// Arrive waits for any other arrival at a job's folder.
func Arrive(ctx context.Context, dir string, id ident.Job) (*Arrival, error) {
	a := &Arrival{dir: dir, id: id, lock: flock.New(filepath.Join(dir, arrivalLockFile))}
	if err := safefile.MkdirAll(dir); err != nil {
		return nil, err
	}
	if _, err := a.lock.TryLockContext(ctx, lockLook); err != nil {
		return nil, fmt.Errorf("locking the job's folder: %w", err)
	}
	_, err := os.Stat(filepath.Join(dir, RecordFile))
	a.IsFirst = errors.Is(err, fs.ErrNotExist)
	return a, nil
}

// Close lets the next one in.
func (a *Arrival) Close() { _ = a.lock.Close() }

// Take is given the deposit's files in the order in which they were added, with the versions that Give told.
// It fails with ErrInputChanged if the folder had another version of a part.
func (a *Arrival) Take(name string, v Version, content io.Reader, shared Shared) (err error) {
	kind := kindOf(name)
	if kind == notShared { // A later release may share more.
		return nil
	} else if a.IsFirst && name == RecordFile {
		shared[name] = v
		a.record, err = io.ReadAll(content)
		return err
	} else if !a.IsFirst {
		present, err := openShared(a.dir, a.id, name)
		if err != nil {
			return err
		} else if present != nil {
			present.close()
			switch {
			case present.version == v:
				shared[name] = v
				return nil
			case isPart(name):
				return dropRival(a.dir, name)
			case kind != followed || present.version != shared[name]:
				return nil
			}
		}
	}
	if err = safefile.WriteFrom(filepath.Join(a.dir, filepath.FromSlash(name)), content); err == nil {
		shared[name] = v
	}
	return err
}

// SaveNote writes the DepositFile.
func (a *Arrival) SaveNote(note any) error { return (&Job{dir: a.dir}).SaveValue(note, DepositFile) }

// Complete gives a first arrival's folder its record, with what the job's status adds to that.
func (a *Arrival) Complete(status api.JobStatus) error {
	stored, err := decodeRecord("the deposit of job "+a.id.String(), a.record)
	if api.CodeOf(err) == api.Invalid {
		return err
	} else if err != nil || stored.ID != a.id {
		return api.Errorf(api.Damaged, "the deposit of job %s lacks the job's secret: run `capline deposit %[1]s` in a profile that has its folder", a.id)
	}
	stored.Opened = true
	stored.Settled = status.Rerun != nil || status.State.Ended() || status.Stored == stored.Terms.Groups
	return (&Job{dir: a.dir, record: stored.Record}).Save(stored.Course)
}
