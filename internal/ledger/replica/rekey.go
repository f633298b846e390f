package replica

import (
	"context"
	"errors"
	"math/rand/v2"

	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

var (
	// ErrLaterKey reports a log that a later release wrote, or that is under a later key than the Marks have.
	ErrLaterKey = stored.ErrLaterRelease
	// ErrOtherKey reports a log that another Rekey has given its own key.
	ErrOtherKey = stored.ErrOtherKey
)

// Rekey takes a group's mark from an earlier key to the present one, after which hosts that lack that commit and answer nothing.
// If doubted, the group goes on under a Doubt. It is safe to repeat, and beside a group that runs.
// It reports whether the group has a sound mark, and whether a doubt stands.
func (m Marks) Rekey(ctx context.Context, group GroupID, doubted bool) (sound, doubt bool, _ error) {
	cell, err := m.cell(group).Rekey(ctx, func(mark wire.Mark) wire.Mark {
		if doubted { // The next leader's term is at least this one.
			mark.Raised = wire.Doubt{Term: mark.Fence + 1, Nonce: rand.Uint32(), Why: wire.Rekeyed | mark.Doubt().Why}
		}
		return mark
	})
	return cell.Sound, cell.Doubt() != Doubt{}, err
}

// CheckSetting fails if a group's mark was written under a later witness than m has.
func (m Marks) CheckSetting(ctx context.Context, group GroupID) error {
	cell, err := m.cell(group).Load(ctx)
	if err == nil && cell.Witness > m.Witness.Number {
		return stored.ErrOutdated
	}
	return err
}

// Reseal follows Rekey, and puts the group's chain under the present key. Replicas would store a snapshot in place of one that they cannot read,
// but until then their disks would be the only copy.
func (m Marks) Reseal(ctx context.Context, group GroupID) error {
	source, chain, _, err := m.findChain(ctx, m.Store, group)
	if errors.Is(err, ErrNoChain) {
		return nil
	} else if err != nil {
		return err
	}
	return source.Reseal(ctx, chain, m.Store)
}
