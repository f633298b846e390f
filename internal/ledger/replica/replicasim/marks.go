package replicasim

import (
	"errors"
	"strconv"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/wire"
)

var errStore = errors.New("simulated store fault")

// markCell is a group's mark in the blob store.
type markCell struct {
	mark    wire.Mark
	version string
	writes  int
}

// markLine is one node's line to a markCell, and its core.MarkStore.
type markLine struct {
	sim  *Sim
	node *node
	cell *markCell
}

// CutFromStore keeps a node from the blob store, until Heal.
func (s *Sim) CutFromStore(id replica.NodeID) {
	s.note("cut from the store", "node", id)
	s.node(id).storeless = true
}

func (l markLine) Load() (wire.Mark, string, error) {
	if l.node.storeless || l.sim.chance(l.sim.Conditions.StoreFailures) {
		return wire.Mark{}, "", errStore
	}
	if l.sim.options.Bug == OldDiskVotes {
		return wire.Mark{}, "hidden", nil
	}
	return l.cell.mark, l.cell.version, nil
}

// Swap may fail and still take effect, even after later calls.
func (l markLine) Swap(version string, next wire.Mark) (string, error) {
	switch s := l.sim; {
	case l.node.storeless:
		return "", errStore
	case s.chance(s.Conditions.StoreFailures):
		s.After(s.upTo(s.upTo(300*time.Millisecond)), func() { _, _ = l.swap(version, next) })
		return "", errStore
	}
	return l.swap(version, next)
}

func (l markLine) swap(version string, next wire.Mark) (string, error) {
	c := l.cell
	if bug := l.sim.options.Bug; version != c.version && bug != UnconditionalSwap && bug != OldDiskVotes {
		return "", core.ErrMarkMoved
	}
	// That plant hides the mark, and must be caught by what it loses.
	if l.sim.options.Bug != OldDiskVotes && (next.Fence < c.mark.Fence || next.Index < c.mark.Index) {
		l.sim.Failf("node %d took the mark back from term %d and entry %d to %d and %d", l.node.id, c.mark.Fence, c.mark.Index, next.Fence, next.Index)
	}
	c.writes++
	c.mark, c.version = next, strconv.Itoa(c.writes)
	return c.version, nil
}
