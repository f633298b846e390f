package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/wire"
)

// A node's number may move to another host, in a higher generation. To a group that is a member which has lost its disk,
// but for one thing: the old host may return. Two rules keep entries from being committed by hosts that nobody will hear again.
//
//   - Peers neither send to an older generation nor hear it.
//   - The new host claims its generation in the store, and then unseats each group that the old one may lead. A replica that finds
//     or writes a new fence looks for such a claim before it uses that mark. So the old host commits nothing while the claim stands.
//
// model/moves.pml checks them.

// ErrMoved is why a host fails whose number another has taken.
var ErrMoved = errors.New("this ledger's number has moved to another host, so this one never serves again: " +
	"once `capline cluster status` finds the cluster whole, destroy its config and data folder")

// A Move is where a node's number has gone.
type Move struct {
	Addr       string
	Generation uint32
}

// NoteMove tells the host of a number's latest generation. That address then counts in place of the one in any group's log.
func (h *Host) NoteMove(node NodeID, move Move) {
	h.moves.Store(node, move)
	if node == h.config.Node && move.Generation > h.config.Generation {
		h.failFor(ErrMoved)
	}
}

func (h *Host) moveOf(node NodeID) Move {
	stored, _ := h.moves.Load(node)
	move, _ := stored.(Move)
	return move
}

func (h *Host) locate(member Member) Member {
	member.Addr = cmp.Or(h.moveOf(member.Node).Addr, member.Addr)
	return member
}

// readFrom checks the generation for each message, since a connection may be older than the move.
func (h *Host) readFrom(r io.Reader, g greeting) (*wire.Message, error) {
	m, err := readMessage(r, g)
	if move := h.moveOf(g.from); g.generation < move.Generation {
		return nil, fmt.Errorf("node %d has moved to %s, and this is its former host: stop it", g.from, move.Addr)
	}
	return m, err
}

// checkUnmoved follows each read and write of the head.
func (c *markCell) checkUnmoved(fence uint64) error {
	if c.host.config.CheckUnmoved == nil || c.checked && fence == c.fence {
		return nil
	}
	_, err := call(c.host, &c.calling, markTimeout, func(ctx context.Context) (none struct{}, _ error) { return none, c.host.config.CheckUnmoved(ctx) })
	if errors.Is(err, ErrMoved) {
		c.host.failFor(err)
	}
	c.checked, c.fence = err == nil, fence
	return err
}

// Unseat costs a group an election, so that no replica can write its mark before it has read it again.
// It leaves the leader of the spared term alone. It returns the mark's index.
func (m Marks) Unseat(ctx context.Context, group GroupID, spared uint64) (index uint64, _ error) {
	c := m.cell(group)
	for tries := 1; ; tries++ {
		cell, err := c.Peek(ctx)
		if err == nil && cell.Sound && cell.Fence != spared {
			_, err = c.Unseat(ctx, cell)
		}
		if !errors.Is(err, blob.ErrChanged) || tries == unseatTries {
			return cell.Index, err
		}
	}
}

// unseatTries outlasts a few hosts that unseat at once, though not a busy leader.
const unseatTries = 8
