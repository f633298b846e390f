package control

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// RolledBackWords say what RolledBack means, and what to do.
const RolledBackWords = "the cluster was rolled back, ledgers and blob store together: a machine has proved that they lack what they once confirmed. " +
	"If you have their latest disks and store, put those back. Otherwise run `capline backup` with --config, stop the ledgers and run `capline restore`, " +
	"which ends the running jobs. Then repeat the merges, suspensions, revocations and deletions that were lost, and tell customers"

// RolledBack reports whether this node's replica of the directory, if it has one, has that verdict.
func (s *Server) RolledBack() (rolledBack bool) {
	if d := s.directory.Load(); d != nil {
		d.inspect(func(state *directory.State) { rolledBack = state.IsRolledBack() })
	}
	return rolledBack
}

// takeVerdict puts a shard's verdict in the directory's log, from which the feed takes it to the other shards.
func (s *Server) takeVerdict(ctx context.Context, d *localDirectory) (err error) {
	if !s.RolledBack() {
		_, err = d.commit(ctx, directory.Command{Rollback: new(struct{})}, nil)
	}
	return err
}

var musteredRPC = rpc[ident.Shard, struct{}]("/v1/control/mustered")

// awaitMusters fails unless every shard soon says that its muster is over, and found nothing.
// A muster speaks only for its own shard's history, while the runs of one upload go to any shard.
func (s *Server) awaitMusters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var asking errgroup.Group
	for _, id := range s.Mesh.Layout().ReadyShards() {
		asking.Go(func() error {
			if _, err := musteredRPC.call(ctx, s.Mesh, id, id); err != nil {
				return fmt.Errorf("shard %d has not shown that it lost no run: %w", id, err)
			}
			return nil
		})
	}
	return asking.Wait()
}

func (s *Server) serveMustered(ctx context.Context, id ident.Shard) (none struct{}, err error) {
	sh, err := s.leadingShard(id)
	if err != nil {
		return none, err
	}
	for sh.Muster().Call() != 0 {
		if !sleep.For(ctx, retryPause) {
			return none, ctx.Err()
		}
	}
	// The kernel is read only now, behind every entry in which the muster had a stamp judged.
	var rolledBack bool
	err = sh.Do(ctx, nil, func(k *kernel.Kernel, _ *policy.Policy) { rolledBack = k.RolledBack() })
	if err == nil && rolledBack {
		err = errRolledBack()
	}
	return none, err
}

func errRolledBack() error {
	return api.Errorf(api.RolledBack, "the cluster has stopped, to be safe, until its operator acts: it was rolled back, "+
		"and a machine has proved that it lacks what it once confirmed. `capline cluster status` tells the operator what to do")
}
