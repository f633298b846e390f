package ledger

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/gate"
	"capline/internal/ledger/replica"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/wire"
)

const handOverTimeout = time.Second

// A group is what the directory's replica and a shard's have in common.
type group interface {
	Status() replica.Status
	Inspect(func())
	Reach() replica.Reach
	WriteWhole(context.Context, io.Writer) error
	IsLeader() bool
	Leader() (replica.Member, <-chan struct{})
	PreferLeader(replica.NodeID)
	SetSeeds([]replica.Member)
	TransferLeadership(context.Context, replica.NodeID) error
	AddMember(context.Context, replica.Member) error
	RemoveMember(context.Context, replica.NodeID) error
}

// A hosted is one of this node's replicas, with the loops that run beside it.
type hosted struct {
	group
	id ident.Shard
	// Exactly one of these is set.
	directory *hostedDirectory
	shard     *gate.Shard
	// snapshot must be called between applies.
	snapshot func() func(io.Writer) error

	// goals carries the members that the group should have, as lately read from the directory.
	goals  chan []replica.Member
	cancel context.CancelFunc
	loops  sync.WaitGroup
}

type hostedDirectory struct {
	group *replica.Group[[]directory.Outcome]
	state *directory.State
}

// do commits the commands, which may be none, and then runs read on the apply goroutine.
func (d *hostedDirectory) do(ctx context.Context, read func(*directory.State), commands ...directory.Command) error {
	done := make(chan error, 1)
	finish := func(err error) {
		if err == nil {
			read(d.state)
		}
		done <- err
	}
	if len(commands) == 0 {
		d.group.Read(finish)
	} else {
		entry := directory.Encode(slices.Insert(slices.Clip(commands), 0, directory.Command{Epoch: dirlog.NewEpoch()})...)
		d.group.Propose(entry, func(_ replica.Applied[[]directory.Outcome], err error) { finish(err) })
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// open starts a replica, and its loops, which run until ctx ends or it is dropped.
func (n *node) open(ctx context.Context, id ident.Shard, seeds []replica.Member) error {
	h := &hosted{id: id, goals: make(chan []replica.Member)}
	var loops []func(context.Context)
	if id == layout.Directory {
		state := directory.New()
		g, err := replica.Open(n.host, replica.GroupID(id), n.watchDirectory(migrate.Directory{State: state}, state), seeds)
		if err != nil {
			return err
		}
		h.group, h.directory, h.snapshot = g, &hostedDirectory{g, state}, state.Snapshot
		loops = append(loops, func(ctx context.Context) { n.control.RunDirectory(ctx, g, state) })
	} else {
		k := new(kernel.Kernel)
		g, err := replica.Open(n.host, replica.GroupID(id), n.watchShard(migrate.Shard(k), k), seeds)
		if err != nil {
			return err
		}
		h.group, h.shard, h.snapshot = g, n.gate.Shard(id, g, k), k.Snapshot
		loops = append(loops, h.shard.Run, func(ctx context.Context) { n.control.RunShard(ctx, h.shard) }, func(ctx context.Context) { n.shedDropped(ctx, g, k) })
	}
	ctx, h.cancel = context.WithCancel(ctx)
	for _, loop := range loops {
		h.loops.Go(func() { loop(ctx) })
	}
	h.loops.Go(func() { n.spreadNews(ctx, h) })
	h.loops.Go(func() { n.pursueGoals(ctx, h) })
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosted[id] = h
	return nil
}

// stop ends a replica's loops. The replica itself belongs to the host.
func (n *node) stop(h *hosted) {
	n.mu.Lock()
	delete(n.hosted, h.id)
	n.mu.Unlock()
	h.cancel()
	h.loops.Wait()
}

// replica returns this node's replica of a group, or nil.
func (n *node) replica(id ident.Shard) *hosted {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hosted[id]
}

func (n *node) replicas() []*hosted {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.SortedFunc(maps.Values(n.hosted), func(a, b *hosted) int { return int(a.id) - int(b.id) })
}

func (n *node) statuses() (all []replica.Status) {
	for _, h := range n.replicas() {
		all = append(all, h.Status())
	}
	return all
}

// spreadNews passes each change of leader to the mesh, and the directory's to placers. The gate announces a shard's.
func (n *node) spreadNews(ctx context.Context, h *hosted) {
	var term uint64
	for ctx.Err() == nil {
		leader, changed := h.Leader()
		if leader.Node != 0 {
			n.mesh.NoteLeader(h.id, leader.Addr)
		}
		announce := h.directory != nil && h.IsLeader()
		if announce {
			term = h.Status().Term
			n.gate.Announce(wire.Bulletin{Shard: h.id, Term: term, Leading: true})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		if announce {
			n.gate.Announce(wire.Bulletin{Shard: h.id, Term: term})
		}
	}
}

// handOver passes every group that this node leads to another member, so that stopping needs no election.
func (n *node) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, h := range n.replicas() {
		wg.Go(func() {
			if heir := heirOf(h.Status()); heir != 0 {
				if err := h.TransferLeadership(ctx, heir); err != nil {
					n.log.Info("could not hand over", "group", h.id, "to", heir, "error", err)
				}
			}
		})
	}
	wg.Wait()
}

// heirOf picks a live voter that keeps up best, varying with the group so that the load spreads. It may find none.
func heirOf(status replica.Status) replica.NodeID {
	fit := slices.DeleteFunc(status.Members, func(m replica.MemberStatus) bool { return m.Node == status.Node || m.Learner || !m.Active })
	if status.Role != replica.Leader || len(fit) == 0 {
		return 0
	}
	start := int(status.Group) % len(fit)
	return slices.MinFunc(slices.Concat(fit[start:], fit[:start]), func(a, b replica.MemberStatus) int { return int(a.Handicap) - int(b.Handicap) }).Node
}
