package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/register"
	"capline/internal/proto/api"
)

const (
	// piecesPerWhole bounds how many pieces a restore has to read.
	piecesPerWhole  = 1000
	registerRetry   = 250 * time.Millisecond
	firstSaveWithin = time.Second
)

// keepRegister saves each new fact in the register, for as long as this node leads. Shards hear of the fact meanwhile,
// so a blob store that is down delays only its acknowledgement.
func (s *Server) keepRegister(ctx context.Context, d *localDirectory) {
	s.claimLife(ctx, d)
	var pruning sync.WaitGroup
	defer pruning.Wait()
	pruning.Go(func() { s.keepOthersEnded(ctx, d) })
	s.persist(ctx, d, func() error { return s.inherit(ctx, d) })
	d.nudgePurges()
	pruning.Go(func() { s.destroySuperseded(ctx, d) })
	if !d.saving() {
		pruning.Go(func() { s.keepSpellings(ctx, d) })
	}
	var life uint32
	var acknowledged uint64
	var own *register.Register
	d.inspect(func(state *directory.State) { life, acknowledged = state.CurrentLife(), state.LastSaved() })
	s.persist(ctx, d, func() (err error) { own, err = s.register.Begin(ctx, life); return err })
	s.persist(ctx, d, func() error { return s.register.NoteOutlived(ctx, acknowledged) })
	pruning.Go(func() { s.keepCells(ctx, d, own) })
	// Starting with a whole piece means that nothing rests on what an earlier leader, or an earlier release, saved.
	for saved, pieces := uint64(0), 0; ctx.Err() == nil; pieces++ {
		from := saved
		if pieces%piecesPerWhole == 0 {
			from = 0
		}
		if s.persist(ctx, d, func() (err error) { saved, err = d.saveFacts(ctx, own, from); return err }) && from == 0 {
			whole := saved
			pruning.Go(func() {
				if err := own.Prune(ctx, whole); err != nil && ctx.Err() == nil {
					s.Logger.Warn("cannot remove old pieces of the register", "error", err)
				}
			})
		}
		for d.await(ctx, func(v *view) bool { return v.lastFact > saved }) != nil && sleep.For(ctx, retryPause) {
		}
	}
}

// persist repeats a step until it succeeds, or until ctx ends, when it returns false.
func (s *Server) persist(ctx context.Context, d *localDirectory, step func() error) bool {
	defer d.registerFault.Store(nil)
	for ctx.Err() == nil {
		err := step()
		if err == nil {
			return true
		}
		if ctx.Err() == nil && !deposed(err) && d.registerFault.Swap(&err) == nil {
			s.Logger.Warn("cannot use the register in the blob store, and will keep trying", "error", err)
		}
		sleep.For(ctx, registerRetry)
	}
	return false
}

// saveFacts saves the facts after a version, and returns the version that the register then reaches.
func (d *localDirectory) saveFacts(ctx context.Context, own *register.Register, from uint64) (to uint64, err error) {
	var facts []directory.Fact
	d.inspect(func(state *directory.State) { facts, to = state.Facts(from), state.Version() })
	if err = own.Save(ctx, from, to, facts); err == nil {
		_, err = d.commit(ctx, directory.Command{Saved: &directory.Saved{Version: to}}, nil)
	}
	return to, err
}

// awaitSaved waits a while for the register to reach a version.
func (d *localDirectory) awaitSaved(ctx context.Context, version uint64) (saved bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, awaitWithin)
	defer cancel()
	if err = d.await(ctx, func(v *view) bool { return v.saved >= version }); deposed(err) {
		return false, err
	}
	return err == nil, nil
}

// awaitFirstSave keeps the merges of a cluster that has just been upgraded from showing as pending for a moment.
func (d *localDirectory) awaitFirstSave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSaveWithin)
	defer cancel()
	_ = d.await(ctx, func(v *view) bool { return v.saved > 0 || v.lastFact == 0 }) // If it takes longer, they are pending.
}

// RegisterProblem says why this node, as the directory's leader, cannot use the register. It is empty while all is well.
func (s *Server) RegisterProblem() string {
	if d := s.directory.Load(); d != nil {
		if fault := d.registerFault.Load(); fault != nil {
			return (*fault).Error()
		}
	}
	return ""
}

func (d *localDirectory) fault() error {
	if fault := d.registerFault.Load(); fault != nil {
		return *fault
	}
	return errors.New("the store has not answered yet")
}

func (d *localDirectory) errClosed() error {
	return api.Errorf(api.Unavailable, "the cluster was restored from a backup, and takes no call until it has seen that the old ledgers have stopped, read from the blob store what was decided since, and saved that again: %v", d.fault())
}

func (d *localDirectory) errUnsaved() error {
	return api.Errorf(api.Unavailable, "the change is in force, but a restore would forget it until the blob store confirms it: %v", d.fault())
}
