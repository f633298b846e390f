package replicasim

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

var errStore = errors.New("simulated store fault")

// never is the context of every call to a bucket, which takes no time.
var never = context.Background()

func logOf(group replica.GroupID) stored.Log { return stored.Log{Name: "sim", Group: group} }

// markLine is one replica's core.MarkStore.
type markLine struct {
	sim  *Sim
	node *node
	head stored.HeadSlot
}

func (s *Sim) newMarkLine(n *node, group replica.GroupID) *markLine {
	return &markLine{s, n, stored.HeadSlot{Slot: logOf(group).Head(s.store)}}
}

// CutFromStore keeps a node from the blob store, until Heal.
func (s *Sim) CutFromStore(id replica.NodeID) {
	s.note("cut from the store", "node", id)
	s.node(id).storeless = true
}

// CutFromWitness keeps a node from the witness, until Heal.
func (s *Sim) CutFromWitness(id replica.NodeID) {
	s.note("cut from the witness", "node", id)
	s.node(id).witnessless = true
}

func (l *markLine) Load(hadHead bool) (r stored.Reading, err error) {
	s := l.sim
	if l.node.storeless || s.chance(s.Conditions.StoreFailures) {
		return r, errStore
	}
	if s.options.Bug == OldDiskVotes {
		return stored.Reading{Head: stored.Cell{Version: "hidden", Sound: true}}, nil
	}
	r, err = l.head.Read(never, hadHead)
	r.Setting = s.setting
	if err != nil || !r.Setting.HasStore {
		return r, err
	}
	if l.node.witnessless {
		return r, stored.AtWitness(errStore)
	}
	r.Witness, err = l.head.Witness(s.witness).LoadWitness(never, r.Setting)
	if s.options.Bug == UnheededWitness && r.Head.Before(r.Witness.Position) {
		r.Witness.Position, r.Witness.Digest = r.Head.Position, r.Head.Digest
	}
	return r, stored.AtWitness(err)
}

func (l *markLine) SwapHead(version blob.Version, next wire.Mark, tail stored.Run) (stored.Cell, error) {
	if l.sim.options.Bug == UnkeptDoubts {
		next.Raised = wire.Doubt{}
	}
	return l.swap(l.node.storeless, l.head.Slot, version, next, func(from blob.Version) (stored.Cell, error) {
		return l.head.SwapHead(never, from, next, tail)
	})
}

func (l *markLine) SwapWitness(version blob.Version, next wire.Mark) (stored.Cell, error) {
	slot := l.head.Witness(l.sim.witness)
	cell, err := l.swap(l.node.witnessless, slot, version, next, func(from blob.Version) (stored.Cell, error) {
		return slot.Swap(never, from, next, stored.Run{})
	})
	return cell, stored.AtWitness(err)
}

// swap may fail and still take effect, even after later calls.
func (l *markLine) swap(cut bool, slot stored.Slot, version blob.Version, next wire.Mark, write func(blob.Version) (stored.Cell, error)) (stored.Cell, error) {
	s := l.sim
	land := func() (stored.Cell, error) {
		present, _ := slot.Load(never)
		bug := s.options.Bug
		if bug == UnconditionalSwap || bug == OldDiskVotes {
			version = present.Version
		}
		// Those plants hide a mark, and must be caught by what that loses.
		hidden := bug == OldDiskVotes || bug == UnheededWitness
		if version == present.Version && !hidden && (next.Fence < present.Fence || next.Index < present.Index) {
			s.Failf("node %d took %s back from term %d and entry %d to %d and %d", l.node.id, slot.Path, present.Fence, present.Index, next.Fence, next.Index)
		}
		return write(version)
	}
	switch {
	case next.Witness != s.setting.Number:
		return stored.Cell{}, blob.ErrChanged
	case cut:
		return stored.Cell{}, errStore
	case s.chance(s.Conditions.StoreFailures):
		s.After(s.upTo(s.upTo(300*time.Millisecond)), func() { _, _ = land() })
		return stored.Cell{}, errStore
	}
	return land()
}
