package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// takeOver makes the config's move or resumption, if it has one that is not made yet. Until it returns nil this host
// answers nobody, so a folder whose host never starts has changed nothing.
func (n *node) takeOver(ctx context.Context) error {
	for logged := ""; ; {
		err := n.tryTakingOver(ctx)
		if err == nil || errors.Is(err, replica.ErrMoved) || errors.Is(err, replica.ErrRetired) || errors.Is(err, setup.ErrOutrun) || errors.Is(err, setup.ErrTwin) {
			return err
		}
		if err.Error() != logged {
			logged = err.Error()
			n.log.Warn("this host cannot take over yet", "because", err)
		}
		if !sleep.For(ctx, layoutEvery) {
			return ctx.Err()
		}
	}
}

func (n *node) tryTakingOver(ctx context.Context) error {
	switch {
	case n.config.Resumes != nil:
		return n.tryResuming(ctx)
	case n.config.Move == nil:
		return nil
	case !n.hasMoved():
		if err := n.tryMove(ctx); err != nil {
			return err
		}
	}
	if self, listed := n.mesh.Layout().Node(n.config.Node); listed && self.Addr != n.config.Move.Addr {
		return replica.ErrMoved // Another host was given the same generation, and started first.
	}
	return nil
}

// tryResuming does not go by the store alone, which may have lost the claims. A peer answers only once they were made.
func (n *node) tryResuming(ctx context.Context) error {
	if n.config.HasResumed() {
		return nil
	}
	err := n.config.MakeResumption(ctx, n.store, n.host.Marks())
	if errors.Is(err, replica.ErrRetired) || errors.Is(err, setup.ErrTwin) {
		return err
	}
	if err == nil || n.hearsAPeer(n.mesh.Survey(ctx)) {
		return n.config.NoteResumed()
	}
	if held, _ := replica.Groups(n.config.GroupsDir()); len(held) == 0 && errors.Is(err, setup.ErrOutrun) {
		return errors.New("its data folder is empty, and neither the blob store nor a peer shows that the restore which wrote its config took effect")
	}
	return err
}

// hasMoved is also true of a number that has been removed, which leaves as any other does.
func (n *node) hasMoved() bool {
	self, listed := n.mesh.Layout().Node(n.config.Node)
	return !listed || self.Generation >= n.config.Generation()
}

func (n *node) tryMove(ctx context.Context) error {
	n.findPeers(ctx)
	health := n.mesh.Survey(ctx)
	if n.hasMoved() { // It has lost its disk since.
		return nil
	}
	// If every disk has been lost since, only the store knows of the move, and the other ledgers wait for this one.
	if err := health.CheckMove(n.config.Node, nil); err != nil && !n.config.IsMoveMade(ctx, n.store) {
		return err
	}
	holder, err := n.config.MakeMove(ctx, n.store, n.verifyMove)
	if err != nil {
		return err
	}
	if holder.Addr != n.config.Move.Addr {
		// That host may have died before it told anybody, and until they know, every replacement is given this same generation.
		n.mesh.TellAll(ctx, movedPath, must.Get(json.Marshal(holder)))
		return replica.ErrMoved
	}
	moved := health.Layout.WithMoves(*n.config.Move)
	if err := n.config.Remember(moved); err != nil {
		return err
	}
	n.mesh.Learn(moved)
	n.log.Info("this host has taken the ledger's number over", "generation", n.config.Generation())
	return nil
}

// verifyMove follows the claim. It ends every lead that the old host may have, and then sees that others have all that is confirmed.
func (n *node) verifyMove(ctx context.Context) error {
	health := n.mesh.Survey(ctx)
	marked := make([]uint64, len(health.Layout.Groups))
	var unseating errgroup.Group
	for i, group := range health.Layout.Groups {
		if health.Needs(group, n.config.Node) {
			lead, _ := health.Replica(health.Leader(group.ID), group.ID)
			unseating.Go(func() (err error) {
				marked[i], err = n.host.Marks().Unseat(ctx, replica.GroupID(group.ID), lead.Term)
				return err
			})
		}
	}
	// The first check shows that no lead which was spared is the old host's.
	if err := cmp.Or(unseating.Wait(), health.CheckMove(n.config.Node, nil)); err != nil {
		return err
	}
	health = n.mesh.Survey(ctx)
	health.Nodes = slices.Clone(health.Nodes)
	// Two moves must not each count on the other's old host. Each looks after its own claim, so at least one sees the other's.
	for i, peer := range health.Nodes {
		if len(peer.Replicas) > 0 && n.config.CheckUnclaimed(ctx, n.store, peer.ID, peer.Generation) != nil {
			health.Nodes[i].Replicas = nil
		}
	}
	return health.CheckMove(n.config.Node, marked)
}

// followMoves gives the replicas every move that this ledger has heard of.
func (n *node) followMoves() {
	for _, node := range n.mesh.Layout().Nodes {
		if node.Generation > 0 {
			n.host.NoteMove(replica.NodeID(node.ID), replica.Move{Addr: node.Addr, Generation: node.Generation})
		}
	}
}

// recordMoves has the directory, whose layout was just read, take in the moves that it lacks.
func (n *node) recordMoves(ctx context.Context, current layout.Layout) {
	if next, moved := current.Record(n.mesh.Layout().Nodes); moved {
		n.announceMove(ctx)
		if err := n.mesh.WriteLayout(ctx, next); err != nil {
			n.log.Debug("cannot record a move yet", "error", err)
		}
	}
}

const movedPath = "/v1/node/moved"

// announceMove tells the other ledgers where this one is, for a directory that does not.
func (n *node) announceMove(ctx context.Context) {
	if n.config.Move != nil {
		n.mesh.TellAll(ctx, movedPath, must.Get(json.Marshal(n.config.Move)))
	}
}

func (n *node) serveMoved(_ context.Context, body []byte) ([]byte, error) {
	var moved layout.Node
	if err := json.Unmarshal(body, &moved); err != nil {
		return nil, err
	}
	n.mesh.Learn(n.mesh.Layout().WithMoves(moved))
	return nil, nil
}
