package restore

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// A restore that is started beside a running cluster never opens. Its snapshots have jobs' results, which no `delete` would reach.

// unopenedLasts leaves the operator time to read in that restore's status why it does not open.
const unopenedLasts = 10 * time.Minute

// strangers has when a leader first saw each incarnation that its directory has not ended.
type strangers struct{ firstSeen sync.Map }

// hasOutstayed reports whether an incarnation has been one of those for unopenedLasts.
// A directory that is still inheriting has yet to say which it ended.
func (s *strangers) hasOutstayed(d *dirlog.Log, other replica.Marks) bool {
	var stranger bool
	d.Inspect(func(state *directory.State) {
		isIt := func(id ident.Hash) bool { return id.String() == path.Base(other.Name) }
		stranger = !state.Closed() && !slices.ContainsFunc(state.EndedIncarnations(), isIt)
	})
	if !stranger {
		return false
	}
	since, _ := s.firstSeen.LoadOrStore(other.Name, time.Now())
	return time.Since(since.(time.Time)) >= unopenedLasts
}

// deleteIfUnopened ends such a restore, and deletes its logs only on a second call, once it has read the log behind its tombstone: the restore may be opening just now.
func (k *Keeper) deleteIfUnopened(ctx context.Context, d *dirlog.Log, other replica.Marks, groups []replica.GroupID) error {
	log, err := readDirectory(ctx, k.Blobs, other)
	switch {
	case errors.Is(err, replica.ErrNoChain) && log.Stored.Retired: // A deletion was cut short, or an upload came after it.
	case err != nil || log.HasBegun() || !log.Stored.Whole():
		return err
	}
	// One that has begun has ended this one first, so this is a second check, and does not rest on the other's log.
	if err := d.Barrier(ctx, func(*directory.State) {}); err != nil {
		return err
	}
	if !log.Stored.Retired {
		k.Logger.Warn("ending a restore that was started beside this cluster, and never opened", "incarnation", path.Base(other.Name))
		return other.Retire(ctx, directoryGroup)
	}
	if err := k.keepEnded(ctx, other, groups); err != nil {
		return err
	}
	return other.DeleteStored(ctx)
}
