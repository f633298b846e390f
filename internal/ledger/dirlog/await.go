package dirlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
)

// AwaitShard waits until a shard has applied a version.
func (d *Log) AwaitShard(ctx context.Context, id ident.Shard, version uint64) error {
	err := d.Await(ctx, func(v *View) bool { return v.Followers.Has(id, version) })
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("shard %d has not caught up with the directory: see `capline cluster status`", id)
	}
	return err
}

// A Lag is what keeps a merge or a change of standing from being acknowledged.
type Lag struct {
	// Shards have not applied it.
	Shards []ident.Shard
	// Unsaved is set while the blob store lacks it.
	Unsaved bool
}

// Acknowledged reports whether what was decided at a version is in force on every shard, and would outlast a restore.
func Acknowledged(state *directory.State, version uint64) bool {
	return state.Acknowledged(version) && state.LastSaved() >= version
}

// AwaitAcknowledged waits a while for a version to be acknowledged, and returns nil if it is.
func (d *Log) AwaitAcknowledged(ctx context.Context, version uint64) (behind *Lag, err error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin-time.Second)
	defer cancel()
	if err := d.Await(ctx, func(v *View) bool { return min(v.Followers.Acknowledged, v.Saved) >= version }); lead.Deposed(err) {
		return nil, err
	}
	whole := d.group.AwaitWholeChain(ctx)
	d.Inspect(func(state *directory.State) {
		if !whole || !Acknowledged(state, version) {
			behind = &Lag{state.Following().Pending(state.Layout().ReadyShards(), version), !whole || state.LastSaved() < version}
		}
	})
	return behind, nil
}
