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
//   - The new host raises its generation in the store, and then unseats each group. A replica that finds a mark
//     with a new fence looks for a later generation of its own before it uses that mark. So the old host never writes one again.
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

// checkUnmoved follows each read of the mark.
func (c *markCell) checkUnmoved(fence uint64) error {
	if c.host.config.CheckUnmoved == nil || c.checked && fence == c.fence {
		return nil
	}
	err := c.call(func(ctx context.Context) storedMark { return storedMark{err: c.host.config.CheckUnmoved(ctx)} }).err
	if errors.Is(err, ErrMoved) {
		c.host.failFor(err)
	}
	c.checked, c.fence = err == nil, fence
	return err
}

// Unseat costs a group an election, so that no replica can write its mark before it has read it again.
func (m Marks) Unseat(ctx context.Context, group GroupID) error {
	c := m.cell(group)
	mark, version, err := c.peek(ctx)
	if err == nil && version != "" {
		_, err = c.unseat(ctx, mark, version)
	}
	return err
}

// unseat writes what a candidate leaves that dies as it wins. A group that lives must elect again, which moves the mark.
func (c *markCell) unseat(ctx context.Context, mark wire.Mark, version blob.Version) (blob.Version, error) {
	mark.Fence, mark.Boot = mark.Fence+1, 0
	return c.Store.Swap(ctx, c.key, version, c.encode(mark))
}
