package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// judge puts in the directory's log a shard's verdict, or a version that the shard has and the directory seems to lack.
// The feed takes a verdict to the other shards. It reports whether the shard has followed another history.
func (f *Feed) judge(ctx context.Context, d *dirlog.Log, poll poll) (strayed bool, err error) {
	var stopped bool
	look := func(state *directory.State) { strayed, stopped = state.Lacks(poll.Progress), state.IsRolledBack() }
	d.Inspect(look)
	if stopped || !strayed && !poll.RolledBack {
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

// stopsWithin is longer than a shard goes on dealing without news from the directory, and all news has the verdict.
const stopsWithin = 15 * time.Second

// Unstopped is for the leader of a directory that has the verdict on a rollback. It lists the shards that may still be dealing.
func (f *Feed) Unstopped() []ident.Shard {
	f.stoppingSince.CompareAndSwap(nil, new(time.Now()))
	if time.Since(*f.stoppingSince.Load()) >= stopsWithin {
		return nil
	}
	return slices.DeleteFunc(f.Mesh.Layout().ReadyShards(), func(shard ident.Shard) bool {
		stopped, _ := f.stopped.Load(shard)
		return stopped == true
	})
}

var secondHistoryRPC = rpc.Path[layout.Node, struct{}]("/v1/control/second-history")

// ReportSecondHistory tells the directory of this ledger's proof that a group has committed two histories.
func (f *Feed) ReportSecondHistory(ctx context.Context, generation uint32) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	_, err := secondHistoryRPC.Call(ctx, f.Mesh, layout.Directory, layout.Node{ID: f.Node, Generation: generation})
	return err
}

// serveSecondHistory does not hear a host that has been shut out, whose log the others may rightly have left.
func (f *Feed) serveSecondHistory(ctx context.Context, from layout.Node) (none struct{}, _ error) {
	d, err := f.Directory.Leading()
	if listed, _ := f.Mesh.Layout().Node(from.ID); err == nil && !d.RolledBack() && listed.ID == from.ID && listed.Generation <= from.Generation {
		f.Logger.Error("the cluster stops, since a ledger has proof that it was rolled back: see `capline cluster status`", "ledger", from.ID)
		_, err = d.Commit(ctx, directory.Command{Rollback: new(struct{})}, nil)
	}
	return none, err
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

// musteredRPC answers with the version that raised a doubt or a proof for which uploads still wait, or zero.
var musteredRPC = rpc.Path[musterQuery, uint64]("/v1/control/mustered")

// endMusters ends each muster of a shard that this node leads, once every shard's has heard enough.
func (f *Feed) endMusters(ctx context.Context, sh lead.Shard) {
	var warnedOf uint64
	// The call is read before any shard is asked, so that no answer ends a later one.
	for call := sh.Muster().AwaitHeard(ctx); call != 0; call = sh.Muster().AwaitHeard(ctx) {
		switch err := f.awaitMusters(ctx, sh, afterColdStart); {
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
// If one was only excused, the shard that asks must have heard which jobs are still to wait.
func (f *Feed) awaitMusters(ctx context.Context, sh lead.Shard, cold bool) error {
	if sh.Muster().Orders().Waived { // The witness vouches for the directory, which knows of every run.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	var asking errgroup.Group
	for _, id := range f.Mesh.Layout().ReadyShards() {
		asking.Go(func() error {
			doubt, err := musteredRPC.Call(ctx, f.Mesh, id, musterQuery{id, cold})
			if err != nil {
				return fmt.Errorf("shard %d has not shown that it lost no run: %w", id, err)
			}
			return awaitVersion(ctx, sh, doubt)
		})
	}
	return asking.Wait()
}

func awaitVersion(ctx context.Context, sh lead.Shard, version uint64) (err error) {
	for applied := uint64(0); err == nil && applied < version; {
		if err = sh.Do(ctx, nil, func(k *kernel.Kernel, _ *policy.Policy) { applied = k.Version() }); applied < version {
			sleep.For(ctx, rpc.RetryPause)
			err = cmp.Or(err, ctx.Err())
		}
	}
	return err
}

func (f *Feed) serveMustered(ctx context.Context, query musterQuery) (doubt uint64, err error) {
	sh, err := f.Shards.Leading(query.Shard)
	if err != nil {
		return 0, err
	}
	if query.Cold && !sh.ConfirmMuster(ctx) {
		return 0, errors.New("its leader hears from no placer")
	}
	rolledBack, err := sh.AwaitMuster(ctx)
	if err == nil && rolledBack {
		err = dirlog.ErrRolledBack()
	} else if err == nil {
		err = f.submitWatermarks(ctx)
	}
	return max(sh.Muster().Roll.Doubt(), sh.Muster().Orders().Proof), err
}
