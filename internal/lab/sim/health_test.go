package sim

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// A freezingFolder makes no file while it is frozen, so a snapshot hangs in it too.
type freezingFolder struct {
	replica.FS
	frozen *atomic.Bool
}

func (f freezingFolder) Create(name string) (replica.File, error) {
	for f.frozen.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	return f.FS.Create(name)
}

func TestALedgerWhoseDiskHangsInASnapshotGivesWayAndIsNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		var frozen atomic.Bool
		w.surround = func(h *host, around *ledger.Surroundings) {
			if mount := around.WrapFolder; h == w.ledgers[0].host {
				around.WrapFolder = func(group replica.GroupID, fs replica.FS) replica.FS {
					return freezingFolder{mount(group, fs), &frozen}
				}
			}
		}
		w.open()
		w.volunteer(2)
		w.finish(w.customer)
		time.Sleep(50*time.Second - time.Since(w.began)) // the first snapshots are due after a minute
		frozen.Store(true)
		thaw := w.raise(func(h *host) []*int { return []*int{&h.stalledDisk} })(w.ledgers[0])
		for _, idle := range []time.Duration{20 * time.Second, 2 * time.Minute} {
			time.Sleep(idle)
			w.expectProblem("ledger 1 has a disk that hangs")
			w.expectLeadsNothing(1)
			w.finish(w.customer)
		}
		frozen.Store(false)
		thaw()
		w.awaitWhole()
	})
}

func TestALedgerThatPlacersDoNotReachGivesWayAndIsNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		for cut, words := range []string{"ledger 2 is reached by only 1 of 2 placers", "ledger 2 is reached by only 0 of 2 placers"} {
			defer w.network.cut([][2]*host{{w.placers[cut].host, w.ledgers[1].host}})()
			time.Sleep(15 * time.Second)
			w.expectProblem(words)
			w.expectLeadsNothing(2)
			w.finish(w.customer) // on shard 1, which ledger 2 would lead
		}
	})
}

func TestAClusterWithNoPlacerIsNotWhole(t *testing.T) {
	play(t, 3, func(w *world) {
		w.found()
		for _, p := range w.placers {
			kill(p)
		}
		time.Sleep(20 * time.Second)
		w.expectProblem("no placer has linked")
		if health := w.health(); health.Leader(1) != 2 {
			w.failf("the lead of shard 1 has gone to ledger %d, which is no better off", health.Leader(1))
		}
	})
}

// changeLayout does what the cluster commands do.
func (w *world) changeLayout(change func(layout.Layout) (layout.Layout, error)) (layout.Layout, error) {
	ledgers := w.dialLedgers()
	next := must.Get(change(must.Get(ledgers.ReadLayout(w.ctx))))
	return next, ledgers.WriteLayout(w.ctx, next)
}

// insistOnLayout tries again if another change comes between, as the commands do.
func (w *world) insistOnLayout(change func(layout.Layout) (layout.Layout, error)) (layout.Layout, error) {
	for {
		if next, err := w.changeLayout(change); !errors.Is(err, mesh.ErrConflict) {
			return next, err
		}
	}
}

// join makes a change that brings in a ledger, which it returns, not started.
func (w *world) join(change func(l layout.Layout, addr string) (layout.Layout, error)) *program {
	p := &program{world: w, host: w.network.addHost(setup.LedgerName(layout.NodeID(len(w.ledgers)+1)), w.plan.serverDelay)}
	next, err := w.insistOnLayout(func(l layout.Layout) (layout.Layout, error) { return change(l, p.addr.String()) })
	w.demand(err, "changing the layout")
	node, _ := next.NodeAt(p.addr.String())
	folder := w.newFolder()
	w.demand(setup.WriteJoiner(folder, w.ledgers[0].config, next, node), "writing a new ledger's folder")
	p.config = must.Get(setup.LoadLedger(folder))
	p.volume = &volume{replicasim.NewDisk(w.plan.seed), w.newFolder()}
	p.boot = func(running *process) func(context.Context) error { return w.bootLedger(running, p.volume, p.config) }
	w.ledgers = append(w.ledgers, p)
	return p
}

func TestAPauseBeforeANewLedgerStartsCostsNoVote(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		added := w.join(layout.Layout.Add)
		for _, p := range w.ledgers[:3] {
			resume := w.raise(func(h *host) []*int { return []*int{&h.isolated} })(p)
			time.Sleep(6 * time.Second)
			resume()
			time.Sleep(6 * time.Second)
		}
		for _, p := range w.ledgers[:3] {
			revive := kill(p)
			w.finish(w.customer)
			revive()
			time.Sleep(6 * time.Second)
		}
		added.start()
		w.awaitWhole()
	})
}

// withMemory gives the ledgers that start during boot so much memory.
func withMemory(bytes int64, boot func()) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(bytes))
	boot()
	time.Sleep(time.Millisecond)
}

func TestNoChangeOfLayoutGivesALedgerMoreJobsThanItsMemoryHolds(t *testing.T) {
	play(t, 4, func(w *world) {
		withMemory(24<<20, w.found)
		w.awaitWhole()
		jobs := w.fill()
		_, err := w.changeLayout(func(l layout.Layout) (layout.Layout, error) { return l.Remove(4) })
		if !errors.Is(err, mesh.ErrNoRoom) {
			w.failf("removing one of four full ledgers gave %v", err)
		}

		small := w.join(func(l layout.Layout, addr string) (layout.Layout, error) { return l.Replace(4, addr) })
		withMemory(12<<20, small.start)
		time.Sleep(20 * time.Second)
		w.expectProblem("ledger 5 would need")
		for _, r := range w.health().Nodes[4].Replicas {
			if r.Group != layout.Directory && r.Applied > 0 {
				w.failf("the small ledger has been sent shard %d", r.Group)
			}
		}
		for _, j := range jobs {
			must.Get(w.customer.Cancel(w.ctx, j.ID()))
		}
		w.awaitWhole()
	})
}

func TestASmallerMachineAtALedgersAddressCopiesNoShardUntilItsJobsFit(t *testing.T) {
	play(t, 3, func(w *world) {
		withMemory(24<<20, w.found)
		w.awaitWhole()
		jobs, small := w.fill(), w.ledgers[2]
		withMemory(8<<20, w.wipe(small))
		expectNoShard := func() {
			time.Sleep(20 * time.Second)
			w.expectProblem("ledger 3 would need")
			if replicas := w.health().Nodes[2].Replicas; len(replicas) != 1 {
				w.failf("the small ledger has %d replicas, and not just the directory's", len(replicas))
			}
		}
		expectNoShard()
		revivals := []func(){kill(w.ledgers[0]), kill(w.ledgers[1])} // Nobody can be asked now.
		time.Sleep(20 * time.Second)
		withMemory(24<<20, inTurn(revivals...))
		expectNoShard()
		for _, j := range jobs {
			must.Get(w.customer.Cancel(w.ctx, j.ID()))
		}
		w.awaitWhole()
	})
}

// fill submits jobs until one is refused.
func (w *world) fill() (jobs []*client.Job) {
	for {
		j, err := w.submit(w.ctx, w.customer)
		if client.CodeOf(err) == client.Refused {
			return jobs
		}
		jobs = append(jobs, j)
	}
}

func TestARestoredClusterIsNotWholeUntilItOpens(t *testing.T) {
	play(t, 3, func(w *world) {
		var slow atomic.Bool
		w.bucket.watch(func(_ *host, a access) {
			for slow.Load() && !a.writes && strings.HasPrefix(a.key, "logs/") {
				time.Sleep(100 * time.Millisecond)
			}
		})
		w.open()
		w.backUp()
		var revivals []func()
		for _, p := range w.ledgers {
			revivals = append(revivals, kill(p))
		}
		w.install(w.backups[0])
		slow.Store(true)
		inTurn(revivals...)()
		time.Sleep(10 * time.Second)
		w.expectProblem("takes no call until")
		slow.Store(false)
		w.awaitWhole()
	})
}

func TestALedgerCatchesUpFromADiskThatNamesNoPresentPeer(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		first := w.ledgers[0]
		old := w.copyVolume(first.volume)
		for _, node := range []layout.NodeID{2, 3} {
			w.join(func(l layout.Layout, addr string) (layout.Layout, error) { return l.Replace(node, addr) }).start()
			w.awaitWhole()
		}
		time.Sleep(5 * time.Second)
		revive := w.swapVolume(first, old)
		time.Sleep(5 * time.Second)
		revive()
		time.Sleep(20 * time.Second)
		if problems := w.health().Problems(); len(problems) > 0 {
			w.failf("it has not caught up: %q", problems)
		}
	})
}

func TestANewShardIsMadeThoughItsFirstCreationFailed(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		added := w.join(layout.Layout.Add)
		var revivals []func()
		for _, p := range w.ledgers[:3] {
			revivals = append(revivals, kill(p))
			for _, shard := range []string{"group-7", "group-8"} {
				config := p.config
				config.Data = p.volume.dir
				w.demand(os.MkdirAll(filepath.Join(config.GroupsDir(), shard), 0o700), "leaving an empty folder")
			}
		}
		inTurn(revivals...)()
		added.start()
		time.Sleep(30 * time.Second)
		if problems := w.health().Problems(); len(problems) > 0 {
			w.failf("the change has not finished: %q", problems)
		}
	})
}

func TestAShardThatCannotFollowTheDirectoryIsNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		var until atomic.Int64
		w.surround = lagging(func() (from, to *host) { return w.ledgers[1].host, w.ledgers[0].host }, &until)
		w.open()
		until.Store(time.Now().Add(time.Minute).UnixNano())
		time.Sleep(15 * time.Second)
		w.expectProblem("shard 1 has not been able to follow the directory")
		w.awaitWhole()
	})
}

func TestAShardIsSnapshottedWhenItHasDroppedMuch(t *testing.T) {
	play(t, 3, func(w *world) {
		var snapshots atomic.Int64
		w.surround = func(_ *host, around *ledger.Surroundings) {
			mount := around.WrapFolder
			around.WrapFolder = func(group replica.GroupID, fs replica.FS) replica.FS {
				return countingFolder{mount(group, fs), &snapshots}
			}
		}
		withMemory(100<<20, w.found)
		w.awaitWhole()
		w.volunteer(2)
		w.finish(w.customer)
		if time.Sleep(3 * time.Second); snapshots.Load() != 3 {
			w.failf("the job's three replicas have taken %d snapshots", snapshots.Load())
		}
	})
}

type countingFolder struct {
	replica.FS
	snapshots *atomic.Int64
}

func (f countingFolder) Rename(from, to string) error {
	if strings.HasPrefix(to, "snapshot-") {
		f.snapshots.Add(1)
	}
	return f.FS.Rename(from, to)
}

func TestAReplacedLedgerThatBootsAgainMisleadsNobody(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		mend := kill(w.ledgers[1])
		for _, node := range []layout.NodeID{2, 3} {
			w.join(func(l layout.Layout, addr string) (layout.Layout, error) { return l.Replace(node, addr) }).start()
			w.awaitWhole()
		}
		time.Sleep(5 * time.Second)
		inTurn(mend, w.wipe(w.ledgers[0]))()
		time.Sleep(30 * time.Second)
		ledgers := w.dialLedgers()
		ledgers.Ask(w.ctx, layout.Node{ID: 4, Addr: w.ledgers[3].addr.String()})
		if problems := ledgers.Survey(w.ctx).Problems(); len(problems) > 0 || !w.ledgers[1].process.isDead() {
			w.failf("the replaced ledger still runs, or: %q", problems)
		}
	})
}

func TestANewLeaderKnowsTheMemoryOfALedgerThatIsDown(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		withMemory(2<<20, kill(w.ledgers[2]))
		time.Sleep(10 * time.Second)
		kill(w.ledgers[2])
		inTurn(kill(w.ledgers[0]), kill(w.ledgers[1]))()
		time.Sleep(10 * time.Second)
		if _, err := w.submit(w.ctx, w.customer); client.CodeOf(err) != client.Refused {
			w.failf("a job that the absent ledger has no memory for gave %v", err)
		}
	})
}

func TestAChangeOfLedgersByAProgramThatKnowsNoAddedPlacersKeepsThem(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		must.Get(w.changeLayout(func(l layout.Layout) (layout.Layout, error) { return l.AddPlacer("placer.invalid:1") }))
		// That program would not see them in the answer either.
		_, _ = w.changeLayout(func(l layout.Layout) (layout.Layout, error) {
			l.AddedPlacers = nil
			return l.Add("ledger.invalid:1")
		})
		if l := must.Get(w.dialLedgers().ReadLayout(w.ctx)); len(l.Nodes) != 4 || len(l.AddedPlacers) != 1 {
			w.failf("the layout is %+v", l)
		}
	})
}

func TestLedgersThatEachLackAnotherPlacerAreNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		first, second := w.placers[0].host, w.placers[1].host
		w.network.cut([][2]*host{{second, w.ledgers[0].host}, {first, w.ledgers[1].host}, {first, w.ledgers[2].host}})
		time.Sleep(15 * time.Second)
		for _, node := range []string{"1", "2", "3"} {
			w.expectProblem("ledger " + node + " is reached by only 1 of 2 placers")
		}
	})
}
