package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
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

var memoryRPC = rpc[api.None, footing]("/v1/control/memory")

func (s *Server) serveMemory(context.Context, api.None) (footing, error) {
	f := footing{Memory: s.Memory}
	for id := range s.shards.Range {
		f.Shards = append(f.Shards, id.(ident.Shard))
	}
	return f, nil
}

func (s *Server) askMemory(ctx context.Context, node layout.Node) error {
	f, err := memoryRPC.callAt(ctx, s.Mesh, node.Addr, api.None{})
	if err != nil {
		return fmt.Errorf("ledger %d has not said how much memory it has: %s", node.ID, err.Error())
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.room.memory[node.ID], s.room.hosting[node.ID] = f.Memory, f.Shards
	return nil
}

func (s *Server) askAllMemory(ctx context.Context, nodes []layout.Node) {
	ctx, cancel := context.WithTimeout(ctx, askMemoryEvery)
	defer cancel()
	var wg sync.WaitGroup
	for _, node := range nodes {
		wg.Go(func() { _ = s.askMemory(ctx, node) }) // what it last said stands
	}
	wg.Wait()
}

// weigh runs look on the room and the directory as they are at one moment.
func (r *room) weigh(d *localDirectory, look func(*directory.State)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.inspect(func(state *directory.State) {
		r.recorded = state.LedgersMemory()
		look(state)
	})
}

// learnMemory keeps up with how much memory each ledger has, for as long as this node leads the directory.
func (s *Server) learnMemory(ctx context.Context, d *localDirectory) {
	defer d.overfull.Store(nil)
	defer s.room.weigh(d, func(*directory.State) { clear(s.room.memory) }) // The next leader's record will be newer.
	for wait := time.Duration(0); sleep.For(ctx, wait); wait = askMemoryEvery {
		s.askAllMemory(ctx, s.Mesh.Layout().Nodes)
		var overfull []string
		var news *directory.SetMemory
		s.room.weigh(d, func(state *directory.State) {
			news = s.room.unrecorded(state.Layout().Nodes)
			promised := s.room.promised(state, state.Layout())
			for _, node := range state.Layout().Nodes {
				if err := s.room.overfills(node.ID, promised[node.ID]); err != nil {
					overfull = append(overfull, err.Error()+", so no shard moves to it: give it more memory, or wait for jobs to end")
				}
			}
		})
		if d.overfull.Store(&overfull); news != nil {
			_, _ = d.commit(ctx, directory.Command{Memory: news}, nil) // the next round tries again
		}
	}
}

// unrecorded returns the command that records the ledgers' memory, or nil if that is known.
func (r *room) unrecorded(nodes []layout.Node) *directory.SetMemory {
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
func (r *room) overfills(node layout.NodeID, l load) error {
	if limit := r.limitOf(node); cmp.Or(r.memory[node], r.recorded[node]) != 0 && l.peak() > limit {
		return fmt.Errorf("ledger %d would need %s of memory for its shards' jobs, and has %s for jobs", node, size(l.peak()), size(limit))
	}
	return nil
}

// gainers returns, in order, the ledgers to which a layout gives more jobs than they have, and their loads under it.
func (r *room) gainers(state *directory.State, next layout.Layout) (nodes []layout.Node, after map[layout.NodeID]load) {
	before, after := r.promised(state, state.Layout()), r.promised(state, next)
	for _, node := range next.Nodes {
		if after[node.ID].sum > before[node.ID].sum {
			nodes = append(nodes, node)
		}
	}
	return nodes, after
}

func (r *room) checkLayout(state *directory.State, next layout.Layout) error {
	nodes, after := r.gainers(state, next)
	for _, node := range nodes {
		if err := r.overfills(node.ID, after[node.ID].plusJob(r.bindingMemory())); err != nil {
			return fmt.Errorf("%w: %w. Try again when jobs have ended, or add a ledger first", mesh.ErrNoRoom, err)
		}
	}
	return nil
}

// checkLeavers refuses a layout whose moves could not be made.
func (s *Server) checkLeavers(ctx context.Context, current, next layout.Layout) error {
	for _, node := range next.Nodes {
		if before, _ := current.Node(node.ID); !node.Leaving || before.Leaving {
			continue
		}
		if err := s.Mesh.Survey(ctx).CheckLeave(node.ID); err != nil {
			return fmt.Errorf("%w: %w", mesh.ErrNoQuorum, err)
		}
	}
	return nil
}

// CheckLayout refuses, at the directory's leader, a layout that cannot be reached, or that gives a ledger more jobs than it has memory for.
// One that has not started cannot be asked, so each move asks CheckRoom too.
func (s *Server) CheckLayout(ctx context.Context, next layout.Layout) error {
	d, err := s.leadingDirectory()
	var current layout.Layout
	if err == nil {
		err = d.barrier(ctx, func(state *directory.State) { current = state.Layout() })
	}
	if err != nil || next.Version != current.Version+1 { // The directory refuses any other version.
		return err
	}
	if err := s.checkLeavers(ctx, current, next); err != nil {
		return err
	}
	var gainers []layout.Node
	s.room.weigh(d, func(state *directory.State) { gainers, _ = s.room.gainers(state, next) })
	if len(gainers) > 0 {
		s.askAllMemory(ctx, gainers)
		s.room.weigh(d, func(state *directory.State) { err = s.room.checkLayout(state, next) })
	}
	return err
}

var checkRoomRPC = rpc[layout.NodeID, api.None]("/v1/control/room")

// CheckRoom reports a ledger that has not shown the memory for all that the layout gives it.
func (s *Server) CheckRoom(ctx context.Context, node layout.NodeID) error {
	_, err := checkRoomRPC.call(ctx, s.Mesh, layout.Directory, node)
	return err
}

func (s *Server) serveCheckRoom(ctx context.Context, id layout.NodeID) (_ api.None, err error) {
	d, err := s.leadingDirectory()
	var node layout.Node
	if err == nil {
		err = d.barrier(ctx, func(state *directory.State) { node, _ = state.Layout().Node(id) })
	}
	if err == nil {
		err = s.askMemory(ctx, node)
	}
	if err == nil {
		s.room.weigh(d, func(state *directory.State) {
			err = s.room.overfills(id, s.room.promised(state, state.Layout())[id].plusJob(s.room.bindingMemory()))
		})
	}
	return api.None{}, err
}

var reservedRPC = rpc[layout.NodeID, int64]("/v1/control/reserved")

// Reserved returns the memory that the jobs of this ledger's shards have reserved.
func (s *Server) Reserved(ctx context.Context) (int64, error) {
	return reservedRPC.call(ctx, s.Mesh, layout.Directory, s.Node)
}

func (s *Server) serveReserved(_ context.Context, id layout.NodeID) (bytes int64, err error) {
	d, err := s.leadingDirectory()
	if err == nil {
		s.room.weigh(d, func(state *directory.State) { bytes = s.room.promised(state, state.Layout())[id].sum })
	}
	return bytes, err
}
