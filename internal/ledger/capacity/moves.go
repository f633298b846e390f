package capacity

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const askMemoryEvery = 2 * time.Second

// A footing is a ledger's word on how much memory it has, and which shards take it.
type footing struct {
	Memory int64
	Shards []ident.Shard
}

// Mount serves the other ledgers' calls.
func (r *Room) Mount(mux *http.ServeMux) {
	memoryRPC.Mount(mux, r.serveMemory)
	checkRoomRPC.Mount(mux, r.serveCheckRoom)
	reservedRPC.Mount(mux, r.serveReserved)
}

var memoryRPC = rpc.Path[api.None, footing]("/v1/control/memory")

func (r *Room) serveMemory(context.Context, api.None) (footing, error) {
	return footing{r.Memory, r.Shards.IDs()}, nil
}

func (r *Room) askMemory(ctx context.Context, node layout.Node) error {
	f, err := memoryRPC.CallAt(ctx, r.Mesh, node.Addr, api.None{})
	if err != nil {
		return fmt.Errorf("ledger %d has not said how much memory it has: %s", node.ID, err.Error())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.memory[node.ID], r.hosting[node.ID] = f.Memory, f.Shards
	return nil
}

func (r *Room) askAllMemory(ctx context.Context, nodes []layout.Node) {
	ctx, cancel := context.WithTimeout(ctx, askMemoryEvery)
	defer cancel()
	var wg sync.WaitGroup
	for _, node := range nodes {
		wg.Go(func() { _ = r.askMemory(ctx, node) }) // what it last said stands
	}
	wg.Wait()
}

// weigh runs look on the room and the directory as they are at one moment.
func (r *Room) weigh(d *dirlog.Log, look func(*directory.State)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.Inspect(func(state *directory.State) {
		r.recorded = state.LedgersMemory()
		look(state)
	})
}

// Run keeps up with how much memory each ledger has, for as long as this node leads the directory.
func (r *Room) Run(ctx context.Context, d *dirlog.Log) {
	defer r.overfull.Store(nil)
	defer r.weigh(d, func(*directory.State) { clear(r.memory) }) // The next leader's record will be newer.
	for wait := time.Duration(0); sleep.For(ctx, wait); wait = askMemoryEvery {
		r.askAllMemory(ctx, r.Mesh.Layout().Nodes)
		var overfull []string
		var news *directory.SetMemory
		r.weigh(d, func(state *directory.State) {
			news = r.unrecorded(state.Layout().Nodes)
			promised := r.promised(state, state.Layout())
			for _, node := range state.Layout().Nodes {
				if err := r.overfills(node.ID, promised[node.ID]); err != nil {
					overfull = append(overfull, err.Error()+", so no shard moves to it: give it more memory, or wait for jobs to end")
				}
			}
		})
		r.overfull.Store(&overfull)
		if news != nil {
			_, _ = d.Commit(ctx, directory.Command{Memory: news}, nil) // the next round tries again
		}
	}
}

// Overfull says which ledgers lack the memory for their shards. Only the directory's leader knows of any.
func (r *Room) Overfull() []string {
	if overfull := r.overfull.Load(); overfull != nil {
		return *overfull
	}
	return nil
}

// unrecorded returns the command that records the ledgers' memory, or nil if that is known.
func (r *Room) unrecorded(nodes []layout.Node) *directory.SetMemory {
	known := map[layout.NodeID]int64{}
	for _, node := range nodes {
		if bytes := cmp.Or(r.memory[node.ID], r.recorded[node.ID]); bytes != 0 {
			known[node.ID] = bytes
		}
	}
	if maps.Equal(known, r.recorded) {
		return nil
	}
	return &directory.SetMemory{Bytes: known}
}

// overfills reports a load that a ledger is known to lack the memory for.
func (r *Room) overfills(node layout.NodeID, l load) error {
	if limit := r.limitOf(node); cmp.Or(r.memory[node], r.recorded[node]) != 0 && l.peak() > limit {
		return fmt.Errorf("ledger %d would need %s of memory for its shards' jobs, and has %s for jobs", node, size(l.peak()), size(limit))
	}
	return nil
}

// gainers returns, in order, the ledgers to which a layout gives more jobs than they have, and their loads under it.
func (r *Room) gainers(state *directory.State, next layout.Layout) (nodes []layout.Node, after map[layout.NodeID]load) {
	before, after := r.promised(state, state.Layout()), r.promised(state, next)
	for _, node := range next.Nodes {
		if after[node.ID].sum > before[node.ID].sum {
			nodes = append(nodes, node)
		}
	}
	return nodes, after
}

func (r *Room) checkLayout(state *directory.State, next layout.Layout) error {
	nodes, after := r.gainers(state, next)
	for _, node := range nodes {
		if err := r.overfills(node.ID, after[node.ID].plusJob(r.bindingMemory())); err != nil {
			return fmt.Errorf("%w: %w. Try again when jobs have ended, or add a ledger first", mesh.ErrNoRoom, err)
		}
	}
	return nil
}

// checkLeavers refuses a layout whose moves could not be made.
func (r *Room) checkLeavers(ctx context.Context, current, next layout.Layout) error {
	for _, node := range next.Nodes {
		if before, _ := current.Node(node.ID); !node.Leaving || before.Leaving {
			continue
		}
		if err := r.Mesh.Survey(ctx).CheckLeave(node.ID); err != nil {
			return fmt.Errorf("%w: %w", mesh.ErrNoQuorum, err)
		}
	}
	return nil
}

// CheckLayout refuses, at the directory's leader, a layout that cannot be reached, or that gives a ledger more jobs than it has memory for.
// One that has not started cannot be asked, so each move asks CheckRoom too.
func (r *Room) CheckLayout(ctx context.Context, next layout.Layout) error {
	d, err := r.Directory.Leading()
	var current layout.Layout
	if err == nil {
		err = d.Barrier(ctx, func(state *directory.State) { current = state.Layout() })
	}
	if err != nil || next.Version != current.Version+1 { // The directory refuses any other version.
		return err
	}
	if err := r.checkLeavers(ctx, current, next); err != nil {
		return err
	}
	var gainers []layout.Node
	r.weigh(d, func(state *directory.State) { gainers, _ = r.gainers(state, next) })
	if len(gainers) > 0 {
		r.askAllMemory(ctx, gainers)
		r.weigh(d, func(state *directory.State) { err = r.checkLayout(state, next) })
	}
	return err
}

var checkRoomRPC = rpc.Path[layout.NodeID, api.None]("/v1/control/room")

// CheckRoom reports a ledger that has not shown the memory for all that the layout gives it.
func (r *Room) CheckRoom(ctx context.Context, node layout.NodeID) error {
	_, err := checkRoomRPC.Call(ctx, r.Mesh, layout.Directory, node)
	return err
}

func (r *Room) serveCheckRoom(ctx context.Context, id layout.NodeID) (_ api.None, err error) {
	d, err := r.Directory.Leading()
	var node layout.Node
	if err == nil {
		err = d.Barrier(ctx, func(state *directory.State) { node, _ = state.Layout().Node(id) })
	}
	if err == nil {
		err = r.askMemory(ctx, node)
	}
	if err == nil {
		r.weigh(d, func(state *directory.State) {
			err = r.overfills(id, r.promised(state, state.Layout())[id].plusJob(r.bindingMemory()))
		})
	}
	return api.None{}, err
}

var reservedRPC = rpc.Path[layout.NodeID, int64]("/v1/control/reserved")

// Reserved returns the memory that the jobs of this ledger's shards have reserved.
func (r *Room) Reserved(ctx context.Context) (int64, error) {
	return reservedRPC.Call(ctx, r.Mesh, layout.Directory, r.Node)
}

func (r *Room) serveReserved(_ context.Context, id layout.NodeID) (bytes int64, err error) {
	d, err := r.Directory.Leading()
	if err == nil {
		r.weigh(d, func(state *directory.State) { bytes = r.promised(state, state.Layout())[id].sum })
	}
	return bytes, err
}
