package replica

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
)

// A group answers nobody unless its mark is in place. So a tombstone in place of the mark ends the group for good,
// wherever its replicas are and whenever they start again. An earlier release takes it for a damaged mark, and stops too.

// A group has answerWithin to show that it lives, and answerCalls times as long as the store took to pass the question on.
const answerWithin, answerCalls = 10 * time.Second, 10

var (
	// ErrRetired is why a host fails that finds a tombstone.
	ErrRetired = errors.New("the cluster has been restored since this ledger last served, so it never serves again: destroy its config and data folder")
	// ErrAlive reports a group that still elects leaders.
	ErrAlive = errors.New("its ledgers are still running")
)

// tombstone sorts after every mark.
func (c *markCell) tombstone() []byte { return c.sign([]byte{math.MaxUint8}) }

// MarkedGroups returns, for each Name under a prefix, the groups that have ever had a mark.
func MarkedGroups(ctx context.Context, store blob.Store, prefix string) (map[string][]GroupID, error) {
	groups := map[string][]GroupID{}
	for info, err := range store.List(ctx, receiptFolder+prefix) {
		if err != nil {
			return nil, err
		}
		name, digits, _ := strings.Cut(strings.TrimPrefix(info.Key, receiptFolder), receiptName)
		if group, err := strconv.ParseUint(digits, 10, 32); err == nil {
			groups[name] = append(groups[name], GroupID(group))
		}
	}
	return groups, nil
}

// CheckUnretired returns ErrRetired if a group has a tombstone.
func (m Marks) CheckUnretired(ctx context.Context, group GroupID) error {
	c := m.cell(group)
	value, _, err := m.Store.Load(ctx, c.key)
	if _, verdict := c.decode(value); err == nil && errors.Is(verdict, ErrRetired) {
		return verdict
	} else if errors.Is(err, blob.ErrNotFound) {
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
	value, version, err := m.Store.Load(ctx, c.key)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	mark, unusable := c.decode(value)
	if errors.Is(unusable, ErrRetired) {
		return nil
	}
	asking := askFirst && unusable == nil
	if asking {
		if version, err = c.unseat(ctx, mark, version); err != nil {
			return err
		}
		if err := awaitAnswer(ctx, start); err != nil {
			return err
		}
	}
	if _, err = m.Store.Swap(ctx, c.key, version, c.tombstone()); asking && errors.Is(err, blob.ErrChanged) {
		// It may as well be another asker's doing, or this very swap's.
		value, _, _ = m.Store.Load(ctx, c.key)
		if answer, unusable := c.decode(value); unusable == nil && answer.Boot != 0 {
			return ErrAlive
		}
	}
	return err
}
