package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

// A Witness is a second store, which gets each group's mark after the first has it. Nothing is committed or read
// until it covers that, so replicas that went back together with the first store fall short of it, and elect nobody.
//
// To change it: seed the next with every group, give every host the setting, wait until each leader's Status has
// its number, and release the former. A group that finds its witness empty goes on under a Doubt.
type Witness struct {
	// Store is nil if the cluster has no witness.
	Store blob.Store
	// Number rises with every change.
	Number uint32
	// Forced says that the witness before could not be read. A group that has run under an earlier number goes on under a Doubt.
	Forced bool
	// Unread is the number of the latest setting whose witness could not be read when it was left, or zero.
	Unread uint32
	// Earlier has the numbers of all the settings before.
	Earlier []uint32
}

var (
	// ErrReleased reports a witness that the cluster has left for another.
	ErrReleased = stored.ErrReleased
	// ErrLostHistory reports a store that was the witness of a history which the group lacks, so that the group has gone back in time.
	ErrLostHistory = errors.New("it was the witness of entries that the log lacks")
	// ErrOtherDoubt refuses a proof that was made for another doubt than the one that stands.
	ErrOtherDoubt = core.ErrOtherDoubt

	errSettingChanged = fmt.Errorf("the setting of the witness: %w", blob.ErrChanged)
	errWitnessEmpty   = errors.New("it has no mark of this log")
)

// witness is a host's present Witness.
type witness struct {
	Witness
	trial trial
	// calling has an *atomic.Bool for each group, so that calls which hang at one witness do not hold up the next.
	calling sync.Map
}

func (w *witness) setting() stored.Setting {
	return stored.Setting{Number: w.Number, Unread: w.Unread, HasStore: w.Store != nil, Forced: w.Forced}
}

func (w *witness) callingFor(group GroupID) *atomic.Bool {
	calling, _ := w.calling.LoadOrStore(group, new(atomic.Bool))
	return calling.(*atomic.Bool)
}

// SetWitness takes up a setting, unless the host has that number or a later one. It costs each group an election.
func (h *Host) SetWitness(next Witness) {
	for {
		present := h.witness.Load()
		if present != nil && present.Number >= next.Number || h.witness.CompareAndSwap(present, &witness{Witness: next}) {
			return
		}
	}
}

func (c *markCell) loadWitness(w *witness) (stored.Cell, error) {
	cell, err := call(c.host, w.callingFor(c.head.Group), markTimeout, func(ctx context.Context) (stored.Cell, error) {
		cell, err := c.head.Witness(w.Store).LoadWitness(ctx, w.setting())
		if err != nil {
			return cell, err
		}
		return cell, c.host.suits(ctx, w.Store, &w.trial)
	})
	return cell, stored.AtWitness(err)
}

func (c *markCell) SwapWitness(version blob.Version, next wire.Mark) (stored.Cell, error) {
	w := c.host.witness.Load()
	if next.Witness != w.Number {
		return stored.Cell{}, errSettingChanged
	}
	cell, err := call(c.host, w.callingFor(c.head.Group), markTimeout, func(ctx context.Context) (stored.Cell, error) {
		return c.head.Witness(w.Store).Swap(ctx, version, next, stored.Run{})
	})
	if errors.Is(err, blob.ErrUnsuitable) {
		w.trial.judge(err)
	}
	return cell, stored.AtWitness(err)
}

// AtWitness returns the witness's marks, for Point, CheckUnretired, Retire and RetireIfStopped. There must be a witness.
func (m Marks) AtWitness() Marks {
	return Marks{Store: m.Witness.Store, Name: m.Name, Key: m.Key, Earlier: m.Earlier, atWitness: true, running: m.running}
}

// ConsultWitness returns ErrLostHistory if a store, which may once have been the witness, proves that a group has gone back in time.
// The marks' positions cannot tell, since a log that runs without that witness soon passes the end of the history that it lost.
func (m Marks) ConsultWitness(ctx context.Context, group GroupID, store blob.Store) error {
	former := m.log(group)
	former.TrustEarlier = true // It may have been left before a rotation.
	shown, err := former.Witness(store).Load(ctx)
	if err != nil && !errors.Is(err, ErrReleased) {
		return err
	}
	head, err := m.cell(group).Load(ctx) // It is read last, since it gets each mark first.
	setting := m.Witness
	switch {
	case err != nil:
		return err
	case head.Witness > setting.Number:
		return stored.ErrOutdated
	case shown.Witness != 0 && shown.Witness != setting.Number && !slices.Contains(setting.Earlier, shown.Witness):
		return ErrLostHistory
	case setting.Unread != 0 && shown.Witness <= setting.Unread && head.Witness > setting.Unread && shown.Index > head.Left:
		return ErrLostHistory
	}
	return nil
}

// SeedWitness gives next a group's mark, so that the group takes it up without a Doubt. It never lowers a mark that next has.
// It may replace what ConsultWitness goes by, so that comes first.
// If next has no store, it only checks that the mark can be read. That is the present witness's, or else the head's.
func (m Marks) SeedWitness(ctx context.Context, group GroupID, next Witness) error {
	mark, err := m.markToSeed(ctx, group)
	if err != nil || next.Store == nil || mark == (wire.Mark{}) {
		return err
	}
	mark.Witness = m.Witness.Number // Only a leader writes the next number, so a seed is never taken for a choice that was made.
	slot := m.log(group).Witness(next.Store)
	for {
		present, err := slot.Load(ctx)
		switch {
		case err != nil && !errors.Is(err, ErrReleased):
			return err
		case present.Sound && !present.Before(mark.Position):
			return nil
		case present.Witness > m.Witness.Number:
			return stored.ErrOutdated
		case mark.Before(present.Position):
			mark.Position, mark.Digest = present.Position, present.Digest
		}
		if _, err := slot.Swap(ctx, present.Version, mark, stored.Run{}); !errors.Is(err, blob.ErrChanged) {
			return err
		}
	}
}

// markToSeed is zero for a group that has yet to elect its first leader.
func (m Marks) markToSeed(ctx context.Context, group GroupID) (wire.Mark, error) {
	if m.Witness.Store != nil {
		if cell, err := m.AtWitness().cell(group).Load(ctx); err != nil || cell.Sound {
			return cell.Mark, stored.AtWitness(err)
		}
	}
	head, lost, err := (&stored.HeadSlot{Slot: m.cell(group)}).LoadHead(ctx)
	switch {
	case err != nil:
		return wire.Mark{}, err
	case m.Witness.Store != nil && (lost || head.Index != 0):
		return wire.Mark{}, stored.AtWitness(errWitnessEmpty)
	case lost:
		return wire.Mark{}, ErrMarkLost
	}
	return head.Mark, nil
}

// ReleaseWitness tells m's witness that a group has left it, so that replicas which go back to before the change stop.
// It leaves alone a mark that was written under a later setting, which then names the same store.
func (m Marks) ReleaseWitness(ctx context.Context, group GroupID) error {
	if m.Witness.Store == nil {
		return nil
	}
	slot := m.AtWitness().cell(group)
	for {
		cell, err := slot.Load(ctx)
		if errors.Is(err, ErrReleased) || err == nil && cell.Witness > m.Witness.Number {
			return nil
		} else if err != nil {
			return err
		}
		cell.Witness = m.Witness.Number
		if err := slot.Release(ctx, cell); !errors.Is(err, blob.ErrChanged) {
			return err
		}
	}
}

// Doubt returns why the group's history is unproven, or zero. On a leader it is right from the moment that IsLeader is true.
//
// An unproven group commits and reads as any other. It is for the caller to hold back what must not leave.
func (g *Group[T]) Doubt() Doubt { return *g.doubt.Load() }

// Prove, on the leader, settles a doubt, and returns once that is durable. The errors are *NotLeaderError and ErrOtherDoubt.
func (g *Group[T]) Prove(ctx context.Context, doubt Doubt) error {
	return g.pursue(ctx, func() (bool, error) { return g.replica.Prove(doubt) })
}
