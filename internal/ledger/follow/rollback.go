package follow

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

// takeVerdict puts a shard's verdict in the directory's log, from which the feed takes it to the other shards.
func (f *Feed) takeVerdict(ctx context.Context, d *dirlog.Log) (err error) {
	if !d.RolledBack() {
		_, err = d.Commit(ctx, directory.Command{Rollback: new(struct{})}, nil)
	}
	return err
}

var musteredRPC = rpc.Path[ident.Shard, struct{}]("/v1/control/mustered")

// awaitMusters fails unless every shard soon says that its muster is over, and found nothing.
// A muster speaks only for its own shard's history, while the runs of one upload go to any shard.
func (f *Feed) awaitMusters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	var asking errgroup.Group
	for _, id := range f.Mesh.Layout().ReadyShards() {
		asking.Go(func() error {
			if _, err := musteredRPC.Call(ctx, f.Mesh, id, id); err != nil {
				return fmt.Errorf("shard %d has not shown that it lost no run: %w", id, err)
			}
			return nil
		})
	}
	return asking.Wait()
}

func (f *Feed) serveMustered(ctx context.Context, id ident.Shard) (none struct{}, err error) {
	sh, err := f.Shards.Leading(id)
	if err != nil {
		return none, err
	}
	for sh.Muster().Call() != 0 {
		if !sleep.For(ctx, rpc.RetryPause) {
			return none, ctx.Err()
		}
	}
	// The kernel is read only now, behind every entry in which the muster had a stamp judged.
	var rolledBack bool
	err = sh.Do(ctx, nil, func(k *kernel.Kernel, _ *policy.Policy) { rolledBack = k.RolledBack() })
	if err == nil && rolledBack {
		err = dirlog.ErrRolledBack()
	}
	return none, err
}
