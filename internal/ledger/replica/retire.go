package replica

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger/replica/internal/stored"
)

// A group answers nobody unless its mark is in place. So a tombstone in place of the mark ends the group for good,
// wherever its replicas are and whenever they start again. An earlier release takes it for a damaged mark, and stops too.

// A group has answerWithin to show that it lives, and answerCalls times as long as the store took to pass the question on.
const answerWithin, answerCalls = 10 * time.Second, 10

var (
	// ErrRetired is why a host fails that finds a tombstone.
	ErrRetired = stored.ErrRetired
	// ErrAlive reports a group that still elects leaders.
	ErrAlive = errors.New("its ledgers are still running")
)

// MarkedGroups returns, for each Name under a prefix, the groups that have ever had a mark.
func MarkedGroups(ctx context.Context, store blob.Store, prefix string) (map[string][]GroupID, error) {
	return stored.MarkedGroups(ctx, store, prefix)
}

// WitnessedNames returns each Name under a prefix of which a witness has a mark.
func WitnessedNames(ctx context.Context, witness blob.Store, prefix string) (map[string]bool, error) {
	return stored.WitnessedNames(ctx, witness, prefix)
}

// CheckUnretired returns ErrRetired if a group has a tombstone.
func (m Marks) CheckUnretired(ctx context.Context, group GroupID) error {
	_, err := m.cell(group).Load(ctx)
	if stored.Unusable(err) {
		return nil
	}
	return err
}

// Retire ends a group.
func (m Marks) Retire(ctx context.Context, group GroupID) error {
	for {
		if err := m.retire(ctx, group, false); !errors.Is(err, blob.ErrChanged) {
			return err
		}
	}
}

// RetireIfStopped is Retire, unless the group is running, when it costs that an election and gives ErrAlive.
func (m Marks) RetireIfStopped(ctx context.Context, group GroupID) error {
	return m.retire(ctx, group, true)
}

// Rouse returns once a group that is running has had the time to move its mark.
func (m Marks) Rouse(ctx context.Context, group GroupID) error {
	start := time.Now()
	if _, err := m.Unseat(ctx, group, 0); err != nil {
		return err
	}
	return awaitAnswer(ctx, start)
}

func awaitAnswer(ctx context.Context, askedFrom time.Time) error {
	sleep.For(ctx, answerWithin+answerCalls*time.Since(askedFrom))
	return ctx.Err()
}

func (m Marks) retire(ctx context.Context, group GroupID, askFirst bool) error {
	c, start := m.cell(group), time.Now()
	cell, err := c.Load(ctx)
	if errors.Is(err, ErrRetired) {
		return nil
	} else if err != nil && !stored.Unusable(err) {
		return err
	}
	asking := askFirst && cell.Sound
	if asking {
		if cell, err = c.Unseat(ctx, cell); err != nil {
			return err
		}
		if err := awaitAnswer(ctx, start); err != nil {
			return err
		}
	}
	if err = c.Retire(ctx, cell); asking && errors.Is(err, blob.ErrChanged) {
		// It may as well be another asker's doing, or this very swap's.
		if answer, _ := c.Load(ctx); answer.Sound && answer.Boot != 0 {
			return ErrAlive
		}
	}
	return err
}
