package stored

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/wire"
)

// ErrWitness wraps every error of the witness's store.
var ErrWitness = errors.New("the witness")

// AtWitness says that an error, if there is one, came from the witness.
func AtWitness(err error) error {
	if err == nil || errors.Is(err, ErrRetired) || errors.Is(err, ErrOutdated) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrWitness, err)
}

// A Setting is what a replica needs to know of its node's witness.
type Setting struct {
	Number, Unread   uint32
	HasStore, Forced bool
}

// A Reading is both of a group's cells, and the setting under which they were read.
type Reading struct {
	// Witness is zero if the setting has no store.
	Head, Witness Cell
	// HeadLost is set if the group has had a head, and that is missing or damaged.
	HeadLost bool
	// ChainEnd is how far the store's snapshots and segments go. It is looked for only if the head is lost.
	ChainEnd wire.Point
	Setting  Setting
}

// Check returns ErrOutdated if the cells were written under a later setting.
func (r Reading) Check() error {
	if max(r.Head.Witness, r.Witness.Witness) > r.Setting.Number {
		return ErrOutdated
	}
	return nil
}

// LoadWitness is Load for a replica. To a later setting than the one that released it, a witness is empty.
func (s Slot) LoadWitness(ctx context.Context, setting Setting) (Cell, error) {
	cell, err := s.Load(ctx)
	if errors.Is(err, ErrReleased) && cell.Witness < setting.Number {
		return cell, nil
	}
	return cell, err
}

// A receipt is a blob that is written once the head exists. It lies in another folder, so that a lost head
// cannot pass for one that was never made, even with disks that are too old to know.
const receiptFolder, receiptName = "clusters/", "/marked-"

// A HeadSlot is a replica's way to the head. It is not safe for concurrent use.
type HeadSlot struct {
	Slot
	receipted bool
}

func (s *HeadSlot) receipt() string { return fmt.Sprint(receiptFolder, s.Name, receiptName, s.Group) }

// LoadHead is Load, and also reports whether the head is lost.
func (s *HeadSlot) LoadHead(ctx context.Context) (_ Cell, lost bool, _ error) {
	cell, err := s.Load(ctx)
	if err == nil && cell.Version == "" {
		if _, err := s.Store.Stat(ctx, s.receipt()); errors.Is(err, blob.ErrNotFound) {
			s.receipted = false
			return cell, false, nil
		} else if err != nil {
			return cell, false, err
		}
		cell, err = s.Load(ctx) // Both may have been written since the first look.
	}
	if err != nil || !cell.Sound {
		return cell, true, err
	}
	return cell, false, s.writeReceipt(ctx)
}

// Read is LoadHead for a replica. One whose disk says that there was a head gives a lost receipt back, so that replicas with no disk know too.
func (s *HeadSlot) Read(ctx context.Context, hadHead bool) (r Reading, err error) {
	r.Head, r.HeadLost, err = s.LoadHead(ctx)
	if err == nil && hadHead && !r.Head.Sound && !r.HeadLost {
		r.HeadLost, err = true, s.writeReceipt(ctx)
	}
	if err != nil || !r.HeadLost {
		return r, err
	}
	pieces, err := Source{Log: s.Log, From: s.Store}.List(ctx)
	r.ChainEnd = pieces.Chain(wire.Point{}).End()
	return r, err
}

// SwapHead is Swap, and sees that the head has a receipt.
func (s *HeadSlot) SwapHead(ctx context.Context, version blob.Version, next wire.Mark, tail Run) (Cell, error) {
	cell, err := s.Swap(ctx, version, next, tail)
	if err != nil {
		return cell, err
	}
	return cell, s.writeReceipt(ctx)
}

func (s *HeadSlot) writeReceipt(ctx context.Context) error {
	if s.receipted {
		return nil
	}
	_, err := s.Store.Stat(ctx, s.receipt())
	if errors.Is(err, blob.ErrNotFound) {
		text := "There is a mark at " + s.Path + ".\n"
		err = s.Store.Put(ctx, s.receipt(), strings.NewReader(text), int64(len(text)))
	}
	s.receipted = err == nil
	return err
}

// MarkedGroups returns, for each Name under a prefix, the groups that have ever had a head.
func MarkedGroups(ctx context.Context, store blob.Reader, prefix string) (map[string][]wire.GroupID, error) {
	groups := map[string][]wire.GroupID{}
	for info, err := range store.List(ctx, receiptFolder+prefix) {
		if err != nil {
			return nil, err
		}
		name, digits, _ := strings.Cut(strings.TrimPrefix(info.Key, receiptFolder), receiptName)
		if group, err := strconv.ParseUint(digits, 10, 32); err == nil {
			groups[name] = append(groups[name], wire.GroupID(group))
		}
	}
	return groups, nil
}

// WitnessedNames returns each Name under a prefix of which a witness has a mark. It has no receipts.
func WitnessedNames(ctx context.Context, witness blob.Reader, prefix string) (map[string]bool, error) {
	names := map[string]bool{}
	for info, err := range witness.List(ctx, marksFolder+prefix) {
		if err != nil {
			return nil, err
		}
		if name, _, found := strings.Cut(strings.TrimPrefix(info.Key, marksFolder), witnessName); found {
			names[name] = true
		}
	}
	return names, nil
}
