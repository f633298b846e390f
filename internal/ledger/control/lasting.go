package control

import (
	"context"
	"slices"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Nothing that outlasts the ledgers may depend on a decision that a restore can lose. This file has the checks of that.

// commitInvite returns once the blob store has the accounts.
func (c *caller) commitInvite(ctx context.Context, invite directory.Invite) (directory.Outcome, error) {
	if err := c.Restore.Respell(ctx, c.directory, &invite); err != nil {
		return directory.Outcome{}, err
	}
	outcome, err := c.commitNumbered(ctx, invite)
	if err != nil {
		return outcome, err
	}
	var made uint64
	c.directory.Inspect(func(state *directory.State) { made = state.LastFact() })
	if saved, err := c.directory.AwaitSaved(ctx, made); saved || err != nil {
		return outcome, err
	}
	return outcome, api.Errorf(api.Unavailable, "the accounts are made, but a restore would forget them until the blob store confirms them: %v", c.directory.Fault())
}

// AwaitPlacersSaved returns once a restore would keep the added placers. It is for the directory's leader.
func (s *Server) AwaitPlacersSaved(ctx context.Context) error {
	d, err := s.hosted.Leading()
	if err != nil {
		return err
	}
	var changed uint64
	var begun bool
	if err := d.Barrier(ctx, func(state *directory.State) { begun, changed = state.HasBegun(), state.LastPlacing() }); err != nil {
		return err
	}
	if saved, err := d.AwaitSaved(ctx, changed); saved && begun || err != nil {
		return err
	}
	return d.ErrUnsaved()
}

// awaitArchive comes before an ended job's results are shown as its last, since a restore would lose them until then.
func (c *caller) awaitArchive(ctx context.Context, id ident.Job) error {
	if bound, _, err := c.find(id); err != nil || bound.Place != directory.Live {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, rpc.AwaitWithin)
	defer cancel()
	if _, found, err := c.ask(ctx, id, query{}); err != nil || !found.Status.State.Ended() {
		return err
	}
	err := c.directory.Await(waiting, func(*dirlog.View) bool {
		bound, _, err := c.find(id)
		return err != nil || bound.Place != directory.Live
	})
	if err != nil && !lead.Deposed(err) {
		return api.Errorf(api.Unavailable, "job %s has ended, and a restore would lose its results until the blob store confirms their archive: "+
			"`capline cluster status` says if the store fails, and `capline results --partial` gives them meanwhile", id)
	}
	return err
}

// checkReaders gives ErrUnknownCharges if a restore has lost any owner who read a run's documents. Invited again,
// she would have a new budget. An archive of 59ac79b can have one, as can one whose annex to the register is gone.
func (c *caller) checkReaders(ctx context.Context, run *directory.Job) error {
	var knows func(ident.Enrollment) bool
	c.directory.Inspect(func(state *directory.State) {
		if state.PredatesRestore(run) {
			knows = state.KnowsReaders(run)
		}
	})
	if knows == nil {
		return nil
	}
	var unknown bool
	_, err := c.readCharges(ctx, run, func(_ uint32, readers []ident.Enrollment) {
		unknown = unknown || slices.ContainsFunc(readers, func(e ident.Enrollment) bool { return !knows(e) })
	})
	if unknown {
		return archive.ErrUnknownCharges
	}
	return err
}
