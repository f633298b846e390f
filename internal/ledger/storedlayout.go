package ledger

import (
	"context"
	"slices"
	"time"

	"capline/internal/base/headway"
	"capline/internal/ledger/replica"
	"capline/internal/migrate"
	"capline/internal/proto/layout"
)

// A group catches up from the store only once all its members have answered. Ledgers whose disks are all old or empty
// go by old layouts, and so would wait for ever for one that has been removed since. The store's log has the removal.

const (
	rereadLayoutAfter = 10 * time.Second
	readLogPatience   = time.Minute
)

// A storedLayout belongs to the goroutine that follows the layout.
type storedLayout struct {
	retryAt time.Time
	// readFor has the ledgers that the store listed when its log was last read whole.
	readFor []layout.Node
}

// learnStoredLayout replays the directory's log, if the store lists other ledgers than this one knows of, and no disk has that log.
// The list is only a hint, since anyone who can write to the store could forge it.
func (n *node) learnStoredLayout(ctx context.Context, known layout.Health) {
	s := &n.storedLayout
	if time.Now().Before(s.retryAt) || !n.mayCatchUp() || hasDirectory(known) {
		return
	}
	posted, err := n.store.PostedLedgers(ctx)
	if err != nil || slices.Equal(posted, n.mesh.Layout().Nodes) || len(posted) > 0 && slices.Equal(posted, s.readFor) {
		return
	}
	state, marks := migrate.NewDirectory(), n.host.Marks()
	var stored replica.Stored
	err = headway.Await(ctx, readLogPatience, func(ctx context.Context) (err error) {
		stored, err = replica.ReadStored(ctx, n.store, marks, replica.GroupID(layout.Directory), state)
		return err
	})
	if s.retryAt = time.Now().Add(rereadLayoutAfter); err != nil {
		n.log.Debug("cannot read the layout from the blob store", "error", err)
	} else if stored.Whole() && !stored.Retired {
		s.readFor = posted
		n.mesh.Learn(state.Layout())
	}
}

// mayCatchUp reports whether this ledger has no log, or one that is known to fall short of its mark.
func (n *node) mayCatchUp() bool {
	statuses := n.statuses()
	return len(statuses) == 0 || slices.ContainsFunc(statuses, func(s replica.Status) bool {
		return s.MarkIndex > 0 && !s.HoldsMark && (s.Halt == "" || s.Halt == replica.BehindMark)
	})
}

// hasDirectory is also true of disks that a rollback has stranded, whose layout the store's must not replace.
func hasDirectory(known layout.Health) bool {
	return slices.ContainsFunc(known.Nodes, func(node layout.NodeHealth) bool {
		r, _ := known.Replica(node.ID, layout.Directory)
		return r.HoldsMark || r.Halt == layout.RolledBack
	})
}
