package control

import (
	"context"
	"errors"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// No number is given twice. The stored log has those that were, but it may have gone back too, and then nothing says how
// many a lost history gave. Machines must enroll before they can show that, so until then new numbers follow a gap.
// Tables are indexed by these numbers, which is why the gap after a mere restart is the smaller.
const gapAfterColdStart, gapAfterRestore = 2000, 30_000

// A lost history may have left a gap from the same number. So each is longer by some numbers for each second of a cycle.
const gapPerSecond, gapCycleSeconds = 16, 509

func (c *caller) gaps() (gaps directory.Gaps) {
	now, _ := c.Clock.Now()
	more := uint32(now.Latest.Unix()) % gapCycleSeconds * gapPerSecond
	c.directory.Inspect(func(state *directory.State) {
		if state.StoreMayBeOld() {
			gaps = append(gaps, directory.Gap{Since: state.LastInheriting(), Size: gapAfterRestore + more})
		}
		if since, unsure := c.feed.Unsure(c.directory, state); unsure {
			gaps = append(gaps, directory.Gap{Since: since, Size: gapAfterColdStart + more})
		}
	})
	return gaps
}

// commitNumbered invites owners after any gap that is due.
func (c *caller) commitNumbered(ctx context.Context, invite directory.Invite) (directory.Outcome, error) {
	if invite.Role == directory.Owner {
		gaps := c.gaps()
		invite.Numbers = &directory.Numbers{UpTo: uint32(ident.MaxEnrollment)}
		c.directory.Inspect(func(state *directory.State) { invite.Numbers.After = state.OwnersGiven(gaps) })
	}
	outcome, err := c.directory.Commit(ctx, directory.Command{Invite: &invite}, nil)
	if errors.Is(err, directory.ErrOutOfNumbers) {
		err = api.Errorf(api.Invalid, "nobody was invited, since a cluster has only %d numbers for owners", ident.MaxEnrollment)
	}
	return outcome, err
}
