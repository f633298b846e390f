package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
)

// judge puts in the directory's log a shard's verdict, or a version that the shard has and the directory seems to lack.
// The feed takes a verdict to the other shards. It reports whether the shard has followed another history.
func (f *Feed) judge(ctx context.Context, d *dirlog.Log, poll poll) (strayed bool, err error) {
	var stopped bool
	look := func(state *directory.State) { strayed, stopped = state.Lacks(poll.Progress), state.IsRolledBack() }
	if d.Inspect(look); stopped || !strayed && !poll.RolledBack {
		return strayed, nil
	}
	command := directory.Command{Confront: &poll.Progress}
	if poll.RolledBack {
		command = directory.Command{Rollback: new(struct{})}
	}
	if _, err = d.Commit(ctx, command, func(state *directory.State, _ directory.Outcome) { look(state) }); err == nil && strayed {
		f.Logger.Error("the cluster has stopped, since a shard has applied what the directory has lost: see `capline cluster status`", "shard", poll.Shard, "version", poll.Version)
	}
	return strayed, err
}

// askAgainAfter spares a cluster that has stopped, whose shards refuse at once.
const askAgainAfter = time.Second

// A musterQuery asks a shard's leader what its muster found.
type musterQuery struct {
	Shard ident.Shard
	// Cold tells that the asker has had a cold start, which a ledger that resumed from a snapshot may not have noticed yet.
	Cold bool
}

const afterColdStart, whileWarm = true, false

var musteredRPC = rpc.Path[musterQuery, struct{}]("/v1/control/mustered")

// endMusters ends each muster of a shard that this node leads, once every shard's has heard enough.
func (f *Feed) endMusters(ctx context.Context, sh lead.Shard) {
	var warnedOf uint64
	// The call is read before any shard is asked, so that no answer ends a later one.
	for call := sh.Muster().AwaitHeard(ctx); call != 0; call = sh.Muster().AwaitHeard(ctx) {
		switch err := f.awaitMusters(ctx, afterColdStart); {
		case err == nil:
			sh.Muster().End(call)
		case ctx.Err() != nil:
		case call != warnedOf:
			warnedOf = call
			f.Logger.Warn("the shard deals nothing after a cold start until every shard has been mustered", "shard", sh.ID(), "error", err)
		default:
			sleep.For(ctx, askAgainAfter)
		}
	}
}

// awaitMusters fails unless every shard soon says that its muster has heard enough, and found nothing.
// A muster speaks only for its own shard's history, while the runs of one upload go to any shard.
func (f *Feed) awaitMusters(ctx context.Context, cold bool) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	var asking errgroup.Group
	for _, id := range f.Mesh.Layout().ReadyShards() {
		asking.Go(func() error {
			if _, err := musteredRPC.Call(ctx, f.Mesh, id, musterQuery{id, cold}); err != nil {
				return fmt.Errorf("shard %d has not shown that it lost no run: %w", id, err)
			}
			return nil
		})
	}
	return asking.Wait()
}

func (f *Feed) serveMustered(ctx context.Context, query musterQuery) (none struct{}, err error) {
	sh, err := f.Shards.Leading(query.Shard)
	if err != nil {
		return none, err
	}
	if query.Cold && !sh.ConfirmMuster(ctx) {
		return none, errors.New("its leader hears from no placer")
	}
	rolledBack, err := sh.AwaitMuster(ctx)
	if err == nil && rolledBack {
		err = dirlog.ErrRolledBack()
	}
	return none, err
}
