// Package volunteer runs an agent as a person's own program: it keeps the machine's identity, settings and totals
// in a folder, lets only one worker use that folder, and takes orders from another terminal.
//
// No document, task's key or unsealed result is ever written to the folder.
package volunteer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/worker/agent"
	"capline/internal/worker/datacache"
	"capline/internal/worker/saved"
)

const (
	recordFile    = "worker.json"
	dataDir       = "function-data"
	savedDir      = "saved-work"
	lockFile      = "lock"
	recordVersion = 1

	// lockPatience outlasts a status command, which holds the lock of a stopped worker for an instant.
	lockPatience = time.Second
	lockRetry    = 20 * time.Millisecond
)

// Errors that callers tell apart.
var (
	ErrNotJoined = api.Errorf(api.NotFound, "no worker has joined from this folder: run `capline worker INVITATION`, or name its folder with --dir")
	ErrInUse     = errors.New("a worker is already running from this folder")
)

// Totals are what a machine has contributed since it joined.
type Totals struct {
	Tasks    uint64        `json:"tasks"`
	Combines uint64        `json:"combines"`
	Failures uint64        `json:"failures"`
	Bytes    uint64        `json:"bytes"`
	Busy     time.Duration `json:"busy_ns"`
}

func (t Totals) plus(s agent.Stats) Totals {
	return Totals{t.Tasks + s.Tasks, t.Combines + s.Combines, t.Failures + s.Failures, t.Bytes + s.Bytes, t.Busy + s.Busy}
}

// A record is all that lasts.
type record struct {
	Version  int            `json:"capline_worker"`
	Identity agent.Identity `json:"identity"`
	Settings Settings       `json:"settings"`
	Totals   Totals         `json:"totals"`
	Update   LastUpdate     `json:"last_update,omitzero"`
}

func (r record) joined() bool { return r.Identity.Machine != 0 }

func parseRecord(data []byte) (r record, err error) {
	err = json.Unmarshal(data, &r)
	if r.Version > recordVersion {
		return r, fmt.Errorf("it is in format version %d, and this capline reads version %d: upgrade it", r.Version, recordVersion)
	}
	if err != nil || r.Version != recordVersion {
		return r, errors.New("it is damaged: delete it, and join again with your invitation")
	}
	return r, nil
}

// A folder is a worker's folder, locked. The operating system drops the lock if the process dies.
type folder struct {
	dir  string
	lock *flock.Flock
	record
}

// openFolder locks a folder that exists, waiting for at most patience.
func openFolder(ctx context.Context, dir string, patience time.Duration) (*folder, error) {
	f := &folder{dir: dir, lock: flock.New(filepath.Join(dir, lockFile))}
	for deadline := time.Now().Add(patience); ; time.Sleep(lockRetry) {
		locked, err := f.lock.TryLock()
		switch {
		case locked:
			_ = safefile.RemoveStaged(dir) // The folder may be read-only, and `leave` would then fail too.
			if err := f.read(); err != nil {
				return nil, errors.Join(err, f.close())
			}
			return f, nil
		case errors.Is(err, fs.ErrNotExist):
			return nil, ErrNotJoined
		case err != nil || ctx.Err() != nil:
			return nil, errors.Join(err, ctx.Err())
		case !time.Now().Before(deadline):
			return nil, ErrInUse
		}
	}
}

func (f *folder) read() error {
	path := filepath.Join(f.dir, recordFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f.record, err = parseRecord(data)
	if err != nil {
		return fmt.Errorf("cannot use %s: %w", path, err)
	}
	f.Identity.Unsure = f.Identity.Unsure || f.isOutdated()
	f.Settings.endPause(time.Now())
	return nil
}

func (f *folder) write(r record) error {
	r.Version = recordVersion
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err = safefile.Write(filepath.Join(f.dir, recordFile), append(data, '\n')); err != nil {
		f.markOutdated()
	}
	return err
}

func (f *folder) dataCache() *datacache.Cache {
	return &datacache.Cache{Dir: filepath.Join(f.dir, dataDir), Limit: f.Settings.DiskLimit(), Cores: f.Settings.here().Cores}
}

func (f *folder) savedWork() saved.Folder { return saved.Folder(filepath.Join(f.dir, savedDir)) }

func (f *folder) close() error { return f.lock.Unlock() }

// join enrolls the machine, unless it has already. With no invitation it relies on the one it was given before.
func (f *folder) join(ctx context.Context, invitation string) (err error) {
	if invitation != "" && !sameAccount(invitation, f.Identity.Invitation) {
		fresh, err := agent.NewIdentity(invitation)
		if err != nil {
			return api.Errorf(api.Unauthorized, "%v", err)
		}
		if f.joined() {
			return api.Errorf(api.Invalid, "%s holds a machine that joined with another invitation, as %s: run `capline worker leave` first, or choose another folder with --dir", f.dir, f.Identity.Owner)
		}
		f.Identity = fresh
	} else if invitation != "" {
		f.Identity.Invitation = invitation // It may name newer addresses.
	}
	if f.Identity.Invitation == "" {
		return ErrNotJoined
	}
	if f.joined() {
		return nil
	}
	// The key is saved before it is enrolled, so that a retry is the same machine.
	if err := f.write(f.record); err != nil {
		return fmt.Errorf("cannot save a new machine's key: make room in %s, or choose another folder with --dir: %w", f.dir, err)
	}
	f.Identity, err = agent.Enroll(ctx, f.Identity)
	return err
}

func sameAccount(a, b string) bool {
	first, errA := api.ParseToken(a)
	second, errB := api.ParseToken(b)
	return errA == nil && errB == nil && first.Role == second.Role && first.Secret == second.Secret && first.Cluster == second.Cluster
}
