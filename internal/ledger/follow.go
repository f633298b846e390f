package ledger

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	layoutEvery   = 500 * time.Millisecond
	layoutTimeout = 2 * time.Second
)

var errRemoved = errors.New("this ledger has been removed from the cluster: its config and data folder can be destroyed")

// followLayout keeps this node's replicas in step with the directory's layout, until ctx ends.
func (n *node) followLayout(ctx context.Context) error {
	defer func() {
		for _, h := range n.replicas() {
			n.stop(h)
		}
	}()
	n.yieldToRivals(ctx)
	n.followMoves()
	if err := n.reopen(ctx); err != nil {
		return err
	}
	for remembered, recalled := (layout.Layout{}), false; ctx.Err() == nil; {
		// Any layout is good enough to find peers by. Only one just read may create a group or change its members.
		current, err := n.readLayout(ctx)
		if err != nil {
			n.log.Debug("cannot read the layout", "error", err)
			n.announceMove(ctx)
			n.findLayout(ctx)
			err = n.openAssigned(ctx, n.mesh.Layout(), false)
		} else {
			n.recordMoves(ctx, current)
			err = n.follow(ctx, current.WithMoves(n.mesh.Layout().Nodes...))
		}
		n.followMoves()
		if err == nil && !recalled {
			recalled, err = n.recall(ctx)
		}
		known := n.mesh.Layout()
		for _, h := range n.replicas() {
			h.SetSeeds(setup.Members(known, h.id))
		}
		if err == nil && (known.Version > remembered.Version || !slices.Equal(known.Nodes, remembered.Nodes)) {
			remembered, err = known, n.config.Remember(known)
		}
		if err != nil {
			return err
		}
		sleep.For(ctx, layoutEvery)
	}
	return nil
}

// reopen starts the replicas that are on the disk, and those that should be.
func (n *node) reopen(ctx context.Context) error {
	onDisk, err := replica.Groups(n.config.GroupsDir())
	if err != nil {
		return err
	}
	if len(onDisk) == 0 {
		n.log.Info("the data folder is empty, so this ledger will copy its replicas from its peers")
		for !n.findLayout(ctx) && sleep.For(ctx, layoutEvery) { // The config's layout may be years old.
		}
	}
	known := n.mesh.Layout()
	var opening errgroup.Group // Each loads a snapshot, and after a power cut the whole fleet waits for the last.
	opening.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range onDisk {
		if !replica.HoldsState(n.config.GroupsDir(), id) {
			continue // Its creation may have failed, and only the layout can tell that from a loss.
		}
		opening.Go(func() error { return n.open(ctx, ident.Shard(id), setup.Members(known, ident.Shard(id))) })
	}
	if err := opening.Wait(); err != nil {
		return err
	}
	return n.openAssigned(ctx, known, false)
}

func (n *node) readLayout(ctx context.Context) (layout.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	return n.mesh.ReadLayout(ctx)
}

func (n *node) openAssigned(ctx context.Context, l layout.Layout, mayCreate bool) error {
	lacksMemory := sync.OnceValue(func() bool { return n.lacksMemory(ctx) })
	for _, group := range l.Groups {
		if !slices.Contains(group.Members, n.config.Node) || group.Creating && !mayCreate {
			continue
		}
		members := setup.Members(l, group.ID)
		if n.replica(group.ID) == nil {
			if group.Creating {
				err := replica.Create(n.config.GroupsDir(), replica.GroupID(group.ID), members, nil)
				if err != nil && !errors.Is(err, replica.ErrExists) {
					return err
				}
			} else if group.ID != layout.Directory && lacksMemory() {
				continue
			}
			if err := n.open(ctx, group.ID, members); err != nil {
				return err
			}
		}
		n.replica(group.ID).PreferLeader(replica.NodeID(group.Members[0]))
	}
	return nil
}

// lacksMemory reports whether the shards that this ledger has yet to copy could get it killed, as when a smaller machine
// has taken a ledger's place. While the directory cannot be asked, its last answer stands, so no recovery waits for one.
func (n *node) lacksMemory(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	if reserved, err := n.control.Room.Reserved(ctx); err == nil && n.tooSmall != (reserved > n.control.Memory) {
		n.tooSmall = !n.tooSmall
		if n.tooSmall {
			n.log.Warn("this ledger copies no shard until it has the memory for their jobs", "reserved", reserved, "memory", n.control.Memory)
		}
	}
	return n.tooSmall
}

// follow takes one step towards a layout that was just read from the directory.
func (n *node) follow(ctx context.Context, l layout.Layout) error {
	if err := n.openAssigned(ctx, l, true); err != nil {
		return err
	}
	var unassigned []*hosted
	for _, h := range n.replicas() {
		members := setup.Members(l, h.id)
		select {
		case h.goals <- members:
		default: // it is still working on the last
		}
		if !slices.ContainsFunc(members, func(m replica.Member) bool { return m.Node == replica.NodeID(n.config.Node) }) {
			h.PreferLeader(0)
			unassigned = append(unassigned, h)
		}
	}
	_, listed := l.Node(n.config.Node)
	directory := n.replica(layout.Directory)
	if finishing := directory != nil && directory.IsLeader() && l.Changing(); finishing || len(unassigned) > 0 {
		health := n.mesh.Survey(ctx)
		if next, changed := health.Advance(); changed && finishing {
			if err := n.mesh.WriteLayout(ctx, next); err != nil {
				n.log.Debug("cannot finish a change of layout yet", "error", err)
			}
		}
		if err := n.dropMoved(health, unassigned); err != nil {
			return err
		}
	}
	if !listed && len(n.replicas()) == 0 {
		return n.leave(ctx)
	}
	return nil
}

// dropMoved deletes the replicas of groups that have finished moving off this node.
func (n *node) dropMoved(health layout.Health, unassigned []*hosted) error {
	for _, h := range unassigned {
		if !health.MayDelete(n.config.Node, h.id) {
			continue
		}
		n.log.Info("deleting a replica that has moved", "group", h.id)
		n.stop(h)
		if err := n.host.Remove(replica.GroupID(h.id)); err != nil {
			return err
		}
	}
	return nil
}
