package replicasim

import (
	"encoding/binary"
	"hash/crc64"
	"io"

	"capline/internal/ledger/replica"
)

var historyTable = crc64.MakeTable(crc64.ECMA)

// checked compares what a machine applies with what any replica applied before.
// A caller is answered only after an Apply, so a lost answer shows as a difference.
type checked[T any] struct {
	replica.Machine[T]
	group    *Group[T]
	node     replica.NodeID
	progress struct{ Count, Hash uint64 }
}

func (c *checked[T]) Apply(command []byte, wanted bool) T {
	g, p := c.group, &c.progress
	p.Count, p.Hash = p.Count+1, crc64.Update(p.Hash, historyTable, command)
	if p.Count > uint64(len(g.history)) {
		g.history = append(g.history, p.Hash)
	} else if g.history[p.Count-1] != p.Hash {
		g.sim.Failf("node %d applied a different command number %d in group %d: a committed one was lost", c.node, p.Count, g.id)
	}
	return c.Machine.Apply(command, wanted)
}

func (c *checked[T]) Snapshot() func(io.Writer) error {
	progress, write := c.progress, c.Machine.Snapshot()
	return func(w io.Writer) error {
		if err := binary.Write(w, binary.LittleEndian, progress); err != nil {
			return err
		}
		return write(w)
	}
}

func (c *checked[T]) Restore(r io.Reader) error {
	if err := binary.Read(r, binary.LittleEndian, &c.progress); err != nil {
		return err
	}
	return c.Machine.Restore(r)
}
