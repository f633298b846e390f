package replica

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// driver carries out what a Group's replica asks for.
type driver[T any] struct{ *Group[T] }

func (d driver[T]) Send(to Member, m *wire.Message) { d.host.send(to, m) }

func (d driver[T]) SendSnapshot(to Member, m *wire.Message, file *store.SnapshotFile) {
	if !d.host.enlist() {
		_ = file.Close() // only read
		return
	}
	go func() {
		defer d.host.workers.Done()
		err := errors.Join(d.host.sendSnapshot(to, m, file), file.Close())
		d.locked(func() { d.replica.SnapshotSent(to.Node, err) })
	}()
}

func (d driver[T]) Run(lane core.Lane, job core.Job) { d.lanes[lane].add(job) }

func (d driver[T]) LeaderChanged(leader Member) {
	close(d.leadership.Swap(&leadership{leader: d.host.locate(leader), changed: make(chan struct{})}).changed)
}

func (d driver[T]) DoubtChanged(doubt Doubt) { d.doubt.Store(&doubt) }

func (d driver[T]) ChainWhole() {
	close(d.foundWhole)
	d.foundWhole = make(chan struct{})
}

func (d driver[T]) Failed(err error) { d.host.fail(err) }

func (g *Group[T]) run(lane core.Lane, job core.Job) {
	var then func()
	switch lane {
	case core.MachineLane:
		g.Inspect(func() { then = job() })
	case core.LogLane:
		g.writingSince.Store(new(time.Now()))
		then = job()
		g.writingSince.Store(nil)
	case core.SpillLane, core.ChainLane:
		then = g.runUntilStopped(job)
	default:
		then = job()
	}
	if then != nil {
		g.locked(func() { g.replica.Do(then) })
	}
}

// runUntilStopped leaves a job behind when the replica stops, since a hung mount ignores contexts.
func (g *Group[T]) runUntilStopped(job core.Job) (then func()) {
	done := make(chan func(), 1)
	g.host.storeCalls.Go(func() { done <- job() })
	select {
	case then = <-done:
	case <-g.ctx.Done():
	}
	if g.ctx.Err() != nil {
		return nil
	}
	return then
}

func (g *Group[T]) writeOverdue() bool {
	since := g.writingSince.Load()
	return since != nil && time.Since(*since) > slowWrite
}

func (g *Group[T]) leadsForAnother() bool {
	preferred := NodeID(g.preferred.Load())
	return g.IsLeader() && preferred != 0 && preferred != g.host.config.Node
}

func (g *Group[T]) tick(count int64, standing wire.Standing) (storeAils, stalled bool) {
	g.locked(func() {
		g.replica.SetStanding(standing)
		g.replica.Tick(count)
		storeAils, stalled = g.replica.StoreAils(), g.replica.Stalled()
	})
	return storeAils, stalled
}

func (g *Group[T]) receive(m *wire.Message) { g.locked(func() { g.replica.Receive(m) }) }
func (g *Group[T]) peerClosed(node NodeID)  { g.locked(func() { g.replica.PeerClosed(node) }) }

func (g *Group[T]) receiveSnapshot(m *wire.Message, stream io.Reader) error {
	if !g.receiving.TryLock() {
		return errors.New("another snapshot is arriving")
	}
	defer g.receiving.Unlock()
	var accepted bool
	g.locked(func() { accepted = g.replica.Accepts(m) })
	if !accepted {
		return errors.New("the snapshot was not meant for this boot of the replica")
	}
	snapshot, err := store.ReadSnapshot(stream)
	if err != nil {
		return err
	}
	saved, err := snapshot.Save(g.folder, "received")
	if _, ownDisk := errors.AsType[*fs.PathError](err); ownDisk {
		g.locked(func() { g.replica.Fail(err) })
	}
	if err == nil {
		g.locked(func() { g.replica.ReceiveSnapshot(m, saved) })
	}
	return err
}

func (g *Group[T]) handOver(ctx context.Context) {
	g.locked(g.replica.Retire)
	// If time runs out, the others elect a leader as after a crash.
	_ = g.pursue(ctx, func() (bool, error) { return g.replica.HandOver(), nil })
}

func (g *Group[T]) stop() error {
	g.locked(g.replica.Stop)
	g.cancel()
	g.receiving.Lock() // never unlocked: nothing more may arrive in the folder
	for _, lane := range g.lanes {
		lane.finish()
	}
	return g.replica.Close()
}
