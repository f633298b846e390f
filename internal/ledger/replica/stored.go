package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/stored"
)

// LogsFolder is where a store has all logs' segments and snapshots.
const LogsFolder = stored.Folder

// parallelRequests is how many of a log's pieces are read or deleted at once.
const parallelRequests = 16

// ErrNoChain reports a store that has no sound snapshot of a log, as that of an earlier release has none.
var ErrNoChain = errors.New("the store has no snapshot of its log")

// Stored describes what a store has of a log.
type Stored struct {
	// Point is the last entry of the chain that was read. Mark is the head's, or zero if that is missing or damaged.
	Point, Mark Point
	// Retired is set if the head is a tombstone.
	Retired bool
	// Doubted is set if the head says that nothing has shown it to be the latest.
	Doubted bool
	// Snapshot is the index at which the chain begins, and Entries counts those after it.
	Snapshot uint64
	Entries  int
	// Bytes is the size of the chain's pieces.
	Bytes int64
	// Damage names the pieces that had to be left out.
	Damage []string
}

// Whole reports whether the chain has all that the head covers.
func (s Stored) Whole() bool { return s.Mark.Index != 0 && !s.Point.Before(s.Mark.Position) }

// ReadStored loads into a new machine the chain that leads to a group's head, or else the sound one that goes furthest.
// It needs no ledger, and writes nothing. Of m it uses only the Name and the Key.
func ReadStored[T any](ctx context.Context, from blob.Reader, m Marks, group GroupID, machine Machine[T]) (Stored, error) {
	source, chain, found, err := m.findChain(ctx, from, group)
	if err == nil {
		err = core.Replay(ctx, source, chain, machine)
	}
	return found, err
}

// CopyStored copies the chain that ReadStored would take, and the head, to a store that has no head of that group.
// The group may be running.
func (m Marks) CopyStored(ctx context.Context, from blob.Reader, to blob.Store, group GroupID) (Stored, error) {
	source, chain, found, err := m.findChain(ctx, from, group)
	if err == nil {
		err = source.Copy(ctx, chain, to)
	}
	if err != nil || source.Head.Mark == (stored.Cell{}).Mark {
		return found, err
	}
	head := source.Head
	head.Version = ""
	if found.Retired {
		return found, source.Log.Head(to).Retire(ctx, head)
	}
	_, err = source.Log.Head(to).Swap(ctx, "", head.Mark, head.Tail)
	return found, err
}

// findChain reads each piece, so that no machine is left half way through a chain that turns out damaged.
func (m Marks) findChain(ctx context.Context, from blob.Reader, group GroupID) (source stored.Source, chain stored.Chain, found Stored, err error) {
	source = stored.Source{Log: m.log(group), From: from, Parallel: parallelRequests}
	source.Head, err = source.ReadHead(ctx)
	found.Mark, found.Retired = source.Head.Point(), errors.Is(err, ErrRetired)
	if err != nil && !found.Retired {
		return source, chain, found, err
	}
	found.Doubted = source.Head.Doubt() != Doubt{}
	pieces, err := source.List(ctx)
	for err == nil {
		if chain = pieces.Chain(found.Mark); chain.End().Index == 0 {
			return source, chain, found, fmt.Errorf("%w%s", ErrNoChain, describeDamage(found.Damage))
		}
		err = source.Replay(ctx, chain, nil, nil)
		damaged, isDamage := stored.DamagedPiece(err)
		if !isDamage {
			break
		}
		pieces, found.Damage, err = pieces.Without(damaged), append(found.Damage, err.Error()), nil
	}
	found.Point, found.Snapshot, found.Bytes = chain.End(), chain.Base.End.Index, chain.Base.Size
	found.Entries = int(found.Point.Index - found.Snapshot)
	for _, p := range chain.Runs {
		found.Bytes += p.Size
	}
	return source, chain, found, err
}

func describeDamage(damage []string) string {
	if len(damage) == 0 {
		return ""
	}
	return " that can be read: " + damage[0]
}

// StoredGroups returns, for each Name under a prefix, the groups of which a store has a snapshot or a segment, in order.
func StoredGroups(ctx context.Context, from blob.Reader, prefix string) (map[string][]GroupID, error) {
	found, err := stored.StoredGroups(ctx, from, prefix)
	groups := map[string][]GroupID{}
	for name, set := range found {
		groups[name] = slices.Sorted(maps.Keys(set))
	}
	return groups, err
}

// DeleteStored removes the snapshots and segments of all groups. Call it only once they are retired: no leader collects them then.
func (m Marks) DeleteStored(ctx context.Context) error {
	return m.Store.DeletePrefix(ctx, LogsFolder+m.Name)
}
