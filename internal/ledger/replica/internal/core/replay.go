package core

import (
	"context"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
)

// Replay loads a stored chain into a new machine, with no replica.
func Replay[T any](ctx context.Context, source stored.Source, chain stored.Chain, machine Machine[T]) error {
	a := applier[T]{machine: machine}
	restore := func(s *store.SnapshotReader) error { return a.restoreState(s, s.Index) }
	return source.Replay(ctx, chain, restore, func(run stored.Run) { a.apply(run.Entries, nil) })
}
