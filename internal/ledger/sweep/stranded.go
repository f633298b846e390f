package sweep

import (
	"context"
	"errors"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/ident"
)

// An upload that a restore interrupted has its notes under an incarnation that sweeps no more. This one removes it only if
// it can claim the job, which then never opened. The list stays even so, since a store that went back has lost claims too.

// sweepStranded leaves alone the jobs with notes of this incarnation's own, which are swept by those.
func (s *Sweeper) sweepStranded(ctx context.Context, d *dirlog.Log, now clock.Span, own map[ident.Job]uploadNote) (failures error) {
	ended := endedIncarnations(d)
	for _, incarnation := range ended {
		notes, err := s.latestUploadNotes(ctx, incarnation)
		failures = errors.Join(failures, err)
		for id, note := range notes {
			_, isOwn := own[id]
			d.Inspect(func(state *directory.State) { isOwn = isOwn || state.Knows(id) })
			givenUp, err := note.isGivenUp(ctx, d, now)
			if givenUp && !isOwn {
				err = s.removeStranded(ctx, id, ended)
			}
			if err == nil && (givenUp || isOwn) {
				err = s.Blobs.DeletePrefix(ctx, uploadNotes(incarnation)+id.String())
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// removeStranded spares a job that may have opened anywhere. A better backup would bring back one that this cluster has forgotten,
// and its audit needs its manifest. Early releases made no claims, so an archive also shows that a job opened.
func (s *Sweeper) removeStranded(ctx context.Context, id ident.Job, ended []ident.Hash) error {
	for _, err := range s.Blobs.List(ctx, archive.Prefix(id)) {
		return err
	}
	if err := s.claimToAbandon(ctx, id, ended...); errors.Is(err, errClaimed) {
		return nil
	} else if err != nil {
		return err
	}
	if holder, err := s.claimant(ctx, id); err != nil || holder == s.root() {
		return err
	}
	s.Logger.Info("removing an upload that a restore interrupted", "job", id)
	return errors.Join(s.removeUpload(ctx, id), s.Blobs.DeletePrefix(ctx, archive.SparePrefix(id)), s.removeStrandedDeposit(ctx, id))
}

func endedIncarnations(d *dirlog.Log) (ended []ident.Hash) {
	d.Inspect(func(state *directory.State) {
		if !state.AwaitsRegister() {
			ended = state.SupersededIncarnations()
		}
	})
	return ended
}

// removeNotes takes those of a job that this cluster has, which may have been uploaded before a restore.
func (s *Sweeper) removeNotes(ctx context.Context, d *dirlog.Log, id ident.Job) error {
	for _, incarnation := range endedIncarnations(d) {
		if err := s.Blobs.DeletePrefix(ctx, uploadNotes(incarnation)+id.String()); err != nil {
			return err
		}
	}
	return s.closeUpload(ctx, d, id, false)
}
