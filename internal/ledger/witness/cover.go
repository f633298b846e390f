package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

// A log that has gone back elects nobody. But the directory may have had nothing to lose in the lost time, and would then go on
// taking calls. So it opens only once the blob store has, of every log, all that the witness shows. That takes no shard's leader.

const coverLookEvery = 20 * time.Millisecond

var errShort = errors.New("the witness shows confirmed entries that the blob store lacks")

// Covered reports whether this ledger's directory may take calls.
func (k *Keeper) Covered() bool {
	witness := k.host.Marks().Witness
	return witness.Store == nil || witness.Number == k.covered.Load()
}

func (k *Keeper) checkCover(ctx context.Context) {
	for pause := coverLookEvery; sleep.For(ctx, pause); {
		if k.Covered() {
			pause = lookEvery
			continue
		}
		marks := k.host.Marks()
		err := k.eachGroup(ctx, func(ctx context.Context, group replica.GroupID) error { return covers(ctx, marks, group) })
		if pause = min(2*pause, lookEvery); err == nil {
			k.covered.Store(marks.Witness.Number)
		}
	}
}

// covers reads the witness first, since a mark comes there last. An empty witness shows nothing, and its group is unproven instead.
func covers(ctx context.Context, marks replica.Marks, group replica.GroupID) error {
	shown, err := marks.AtWitness().Point(ctx, group)
	if errors.Is(err, replica.ErrMarkLost) {
		return nil
	} else if err != nil {
		return err
	}
	stored, err := marks.Point(ctx, group)
	if err != nil && !errors.Is(err, replica.ErrMarkLost) {
		return err
	}
	if stored.Before(shown.Position) || stored.Position == shown.Position && stored.Digest != shown.Digest {
		return errShort
	}
	return nil
}

// eachGroup does some work in the stores for every group at once, and joins the errors.
func (k *Keeper) eachGroup(ctx context.Context, work func(context.Context, replica.GroupID) error) error {
	groups := k.Mesh.Layout().Groups
	errs := make([]error, len(groups))
	var wg sync.WaitGroup
	for i, group := range groups {
		wg.Go(func() {
			if err := within(ctx, answerWithin, func(ctx context.Context) error { return work(ctx, replica.GroupID(group.ID)) }); err != nil {
				errs[i] = fmt.Errorf("%s: %w", layout.GroupName(group.ID), err)
			}
		})
	}
	wg.Wait()
	return errors.Join(errs...)
}
