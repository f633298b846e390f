package control

import (
	"context"
	"errors"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/register"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// No number is given twice. The blob store records those that were, but it may have gone back too, and then nothing says how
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

// commitNumbered invites owners only under numbers that the blob store has set aside.
func (c *caller) commitNumbered(ctx context.Context, invite directory.Invite) (directory.Outcome, error) {
	if invite.Role != directory.Owner {
		return c.directory.Commit(ctx, directory.Command{Invite: &invite}, nil)
	}
	for gaps := c.gaps(); ; {
		var given uint32
		c.directory.Inspect(func(state *directory.State) { given = state.OwnersGiven(gaps) })
		if numbers := c.numbers.Load(); numbers != nil {
			invite.Numbers = &directory.Numbers{After: max(numbers.After, given), UpTo: numbers.UpTo}
			if outcome, err := c.directory.Commit(ctx, directory.Command{Invite: &invite}, nil); !errors.Is(err, directory.ErrOutOfNumbers) {
				return outcome, err
			}
		}
		numbers, err := c.register.Reserve(ctx, given, uint32(len(invite.Invitees)))
		if err != nil {
			return directory.Outcome{}, api.Errorf(api.Unavailable, "nobody was invited, since the blob store cannot record their numbers: %v", err)
		}
		c.numbers.Store(&numbers)
	}
}

// reserveMachine returns once no restore on this store would give a machine's number again.
func (s *Server) reserveMachine(ctx context.Context, id ident.Machine) error {
	reserved := func() bool { return uint32(id) <= max(register.FirstMachines, s.machinesReserved.Load()) }
	if reserved() {
		return nil
	}
	if err := s.reserving.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.reserving.Release(1)
	if reserved() {
		return nil
	}
	upTo, err := s.register.ReserveMachines(ctx, id)
	if err != nil {
		return api.Errorf(api.Unavailable, "the blob store cannot record the machine's number: %v", err)
	}
	s.machinesReserved.Store(uint32(upTo))
	return nil
}
