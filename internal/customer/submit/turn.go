package submit

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/base/safefile"
)

// takeTurn lets one submit of a profile at a time look at the record, and find or make its job's folder.
func (s *submission) takeTurn(ctx context.Context) (end func(), _ error) {
	dir := s.engine.bookDir(s.Root)
	if err := safefile.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "submit-lock"))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		s.emit(Waiting{})
		_, err = lock.TryLockContext(ctx, 20*time.Millisecond)
	}
	if err != nil {
		return nil, fmt.Errorf("locking the record of sent documents: %w", err)
	}
	return func() { _ = lock.Close() }, nil // Exiting drops the lock too.
}
