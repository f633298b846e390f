package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// Nothing that outlasts the ledgers may depend on a decision that a restore can lose. This file has the checks of that.

// annexAfter is how long an invitation waits for the register's next piece before it is stored by itself.
const annexAfter = time.Second

func (d *localDirectory) closed() (closed bool) {
	d.inspect(func(state *directory.State) { closed = state.Closed() })
	return closed
}

// commitInvite returns once the blob store has the accounts.
func (c *caller) commitInvite(ctx context.Context, invite directory.Invite) (directory.Outcome, error) {
	if err := c.respell(ctx, &invite); err != nil {
		return directory.Outcome{}, err
	}
	outcome, err := c.commitNumbered(ctx, invite)
	if err != nil {
		return outcome, err
	}
	var accounts []directory.Fact
	var made uint64
	c.directory.inspect(func(state *directory.State) { accounts, made = state.AccountFacts(invite.Role, outcome.IDs) })
	waiting, cancel := context.WithTimeout(ctx, annexAfter)
	defer cancel()
	if saved, err := c.directory.awaitSaved(waiting, made); saved || err != nil {
		return outcome, err
	}
	if err := c.register.Annex(ctx, accounts); err != nil {
		return outcome, api.Errorf(api.Unavailable, "the accounts are made, but a restore would forget them until the blob store confirms them: %v", err)
	}
	// A restored cluster ends this one before it reads the annexes.
	return outcome, c.directory.barrier(ctx, func(*directory.State) {})
}

// AwaitPlacersSaved returns once a restore would keep the added placers. It is for the directory's leader.
func (s *Server) AwaitPlacersSaved(ctx context.Context) error {
	d, err := s.leadingDirectory()
	if err != nil {
		return err
	}
	var changed uint64
	var begun bool
	if err := d.barrier(ctx, func(state *directory.State) { begun, changed = state.HasBegun(), state.LastPlacing() }); err != nil {
		return err
	}
	if saved, err := d.awaitSaved(ctx, changed); saved && begun || err != nil {
		return err
	}
	return d.errUnsaved()
}

// commitNumbered invites owners only under numbers that the blob store has set aside.
func (c *caller) commitNumbered(ctx context.Context, invite directory.Invite) (directory.Outcome, error) {
	if invite.Role != directory.Owner {
		return c.directory.commit(ctx, directory.Command{Invite: &invite}, nil)
	}
	for {
		if invite.Numbers = c.numbers.Load(); invite.Numbers != nil {
			if outcome, err := c.directory.commit(ctx, directory.Command{Invite: &invite}, nil); !errors.Is(err, directory.ErrOutOfNumbers) {
				return outcome, err
			}
		}
		var used int
		c.directory.inspect(func(state *directory.State) { used = len(state.Accounts(directory.Owner)) })
		numbers, err := c.register.Reserve(ctx, uint32(used), uint32(len(invite.Invitees)))
		if err != nil {
			return directory.Outcome{}, api.Errorf(api.Unavailable, "nobody was invited, since the blob store cannot record their numbers: %v", err)
		}
		c.numbers.Store(&numbers)
	}
}

// awaitArchive comes before an ended job's results are shown as its last, since a restore would lose them until then.
func (c *caller) awaitArchive(ctx context.Context, id ident.Job) error {
	if bound, _, err := c.find(id); err != nil || bound.Place != directory.Live {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, awaitWithin)
	defer cancel()
	if _, found, err := c.ask(ctx, id, query{}); err != nil || !found.Status.State.Ended() {
		return err
	}
	err := c.directory.await(waiting, func(*view) bool {
		bound, _, err := c.find(id)
		return err != nil || bound.Place != directory.Live
	})
	if err != nil && !deposed(err) {
		return api.Errorf(api.Unavailable, "job %s has ended, and a restore would lose its results until the blob store confirms their archive: "+
			"`capline cluster status` says if the store fails, and `capline results --partial` gives them meanwhile", id)
	}
	return err
}

// keepOwnersRPC returns once the directory is open, and the blob store has every owner up to a number.
var keepOwnersRPC = rpc[ident.Enrollment, api.None]("/v1/control/registered")

func (s *Server) serveKeepOwners(ctx context.Context, highest ident.Enrollment) (api.None, error) {
	d, err := s.leadingDirectory()
	if err == nil {
		err = d.barrier(ctx, func(*directory.State) {})
	}
	var unsaved []directory.Fact
	if err == nil {
		err = d.await(ctx, func(*view) (open bool) {
			d.inspect(func(state *directory.State) { open, unsaved = !state.Closed(), state.UnsavedOwners(highest) })
			return open
		})
	}
	if err == nil && len(unsaved) > 0 {
		// Waiting for the register would leave a finished job's results only in the ledgers, for a restore to lose.
		err = s.register.Annex(ctx, unsaved)
	}
	return api.None{}, err
}

// keepOwners comes before an archive is written, since a restore takes in any that it finds. An archive
// has only the numbers of its owners. Its merges need no keeping, as it has them whole.
func (s *Server) keepOwners(ctx context.Context, highest ident.Enrollment) error {
	if _, err := keepOwnersRPC.call(ctx, s.Mesh, layout.Directory, highest); err != nil {
		return fmt.Errorf("the blob store may lack the job's owners: %w", err)
	}
	return nil
}

// awaitMergesSaved comes before a customer gets a checkpoint of an archive, which may cover any merge so far.
// If a restore lost one of those, the next audit would find that history had been rewritten.
func (d *localDirectory) awaitMergesSaved(ctx context.Context) error {
	var merged uint64
	err := d.barrier(ctx, func(state *directory.State) { merged = state.LastMerging() })
	if err != nil {
		return err
	}
	if saved, err := d.awaitSaved(ctx, merged); saved || err != nil {
		return err
	}
	return api.Errorf(api.Unavailable, "the job's transcript has a merge that the blob store has yet to record: %v", d.fault())
}

// checkReaders gives errUnknownCharges if a restore has lost any owner who read a run's documents. Invited again,
// she would have a new budget. An archive of 59ac79b can have one, as can one whose annex to the register is gone.
func (c *caller) checkReaders(ctx context.Context, run *directory.Job) error {
	var knows func(ident.Enrollment) bool
	c.directory.inspect(func(state *directory.State) {
		if state.PredatesRestore(run) {
			knows = state.KnowsReaders(run)
		}
	})
	if knows == nil {
		return nil
	}
	under, err := c.keepCharges(ctx, run.Order.Input(), run.Order.ID)
	if err != nil {
		return err
	}
	var read kernel.ChargeReader
	_, err = c.readCharges(ctx, chargesOf(run.Order.Input(), under), func(part []byte) (err error) {
		read.Next(part, func(_ uint32, readers []ident.Enrollment) bool {
			if slices.ContainsFunc(readers, func(e ident.Enrollment) bool { return !knows(e) }) {
				err = errUnknownCharges
			}
			return false
		})
		return err
	})
	return err
}

// highestOwner returns the highest number in a job's record.
func highestOwner(j *kernel.Job) (highest ident.Enrollment) {
	for exposure := range j.Exposures() {
		highest = max(highest, exposure.Owner)
	}
	for _, merge := range j.Merges() {
		highest = max(highest, slices.Max(merge))
	}
	return highest
}
