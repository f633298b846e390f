package follow

import (
	"context"

	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/layout"
)

// A stamp proves only what a shard has lost, and only a machine that had a reply has one. But every machine that is online
// gets watermarks, and one of this life that the directory lacks proves that a job or a decision was lost.

var watermarksRPC = rpc.Path[custody.Shown, struct{}]("/v1/control/watermarks")

// submitWatermarks returns nil once the directory has found no loss in any that this ledger was shown so far.
func (f *Feed) submitWatermarks(ctx context.Context) error {
	shown := f.Vault.Unjudged()
	if len(shown) == 0 {
		return nil
	}
	_, err := watermarksRPC.Call(ctx, f.Mesh, layout.Directory, shown)
	if err == nil {
		f.Vault.NoteJudged(shown)
	}
	return err
}

func (f *Feed) serveWatermarks(ctx context.Context, shown custody.Shown) (none struct{}, _ error) {
	d, err := f.Directory.Leading()
	if err == nil {
		err = f.judgeWatermarks(ctx, d, shown)
	}
	if err == nil && d.RolledBack() {
		err = dirlog.ErrRolledBack()
	}
	return none, err
}

// judgeWatermarks puts in the log each that the directory seems to lack. Those of other lives are for an inquest.
func (f *Feed) judgeWatermarks(ctx context.Context, d *dirlog.Log, shown custody.Shown) error {
	for epoch, version := range shown {
		at, lacked := directory.Progress{Version: version, Epoch: epoch}, false
		d.Inspect(func(state *directory.State) {
			lacked = state.HasBegun() && !state.Closed() && !state.IsRolledBack() && state.CurrentLife() == directory.LifeOf(version) && state.Lacks(at)
		})
		if lacked {
			f.Logger.Warn("a machine shows a watermark that this replica of the directory lacks", "version", version)
			if _, err := d.Commit(ctx, directory.Command{Confront: &at}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// judgePolled takes those of a poll, and those of heartbeats, for which this ledger may have no shard to poll.
func (f *Feed) judgePolled(ctx context.Context, d *dirlog.Log, polled custody.Shown) error {
	own := f.Vault.Unjudged()
	err := f.judgeWatermarks(ctx, d, polled)
	if err == nil {
		err = f.judgeWatermarks(ctx, d, own)
	}
	if err == nil && len(own) > 0 && !d.RolledBack() {
		f.Vault.NoteJudged(own)
	}
	return err
}

// A Footing is how sure the cluster is that it has lost nothing.
type Footing struct {
	// Serving is false through a muster, and after a verdict.
	Serving bool
	Inquest bool
	Doubt   directory.Doubt
}

// Footing is for the directory's leader, and as of the last poll that it answered.
func (f *Feed) Footing() Footing {
	footing, _ := f.footing.Load().(Footing)
	return footing
}

func (f *Feed) noteFooting(d *dirlog.Log, state *directory.State) {
	_, cold := f.musters.allCold(d, state)
	f.footing.Store(Footing{!cold && !state.IsRolledBack() && !state.Closed(), state.Inquest().AwaitsMachines(), state.Doubt()})
}
