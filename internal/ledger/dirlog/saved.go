package dirlog

import (
	"context"
	"errors"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
)

const firstSaveWithin = time.Second

// Closed reports whether the directory waits for the end of a restore.
func (d *Log) Closed() (closed bool) {
	d.Inspect(func(state *directory.State) { closed = state.Closed() })
	return closed
}

// AwaitMergesSaved comes before a customer gets a checkpoint of an archive, which may cover any merge so far.
// If a restore lost one of those, the next audit would find that history had been rewritten.
func (d *Log) AwaitMergesSaved(ctx context.Context) error {
	var merged uint64
	err := d.Barrier(ctx, func(state *directory.State) { merged = state.LastMerging() })
	if err != nil {
		return err
	}
	if saved, err := d.AwaitSaved(ctx, merged); saved || err != nil {
		return err
	}
	return api.Errorf(api.Unavailable, "the job's transcript has a merge that the blob store has yet to record: %v", d.Fault())
}

// Saving reports whether the blob store has this incarnation's log, and so each decision as it is made.
func (d *Log) Saving() (saving bool) {
	d.Inspect(func(state *directory.State) { saving = state.IsLogged() })
	return saving
}

// AwaitSaved waits a while for the blob store to have a version, which takes time only until it is Saving, or while it lacks a part of the log.
func (d *Log) AwaitSaved(ctx context.Context, version uint64) (saved bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AwaitWithin)
	defer cancel()
	if err = d.Await(ctx, func(v *View) bool { return v.Saved >= version }); lead.Deposed(err) {
		return false, err
	}
	return err == nil && d.group.AwaitWholeChain(ctx), nil
}

// AwaitFirstSave keeps the merges of a cluster that has just been upgraded from showing as pending for a moment.
func (d *Log) AwaitFirstSave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSaveWithin)
	defer cancel()
	_ = d.Await(ctx, func(v *View) bool { return v.Saved > 0 || v.LastFact == 0 }) // If it takes longer, they are pending.
}

// NoteFault records why this node, as leader, failed to open the directory or to find its log in the store.
func (d *Log) NoteFault(err error) { d.registerFault.Store(&err) }

// ClearFault forgets what NoteFault recorded.
func (d *Log) ClearFault() { d.registerFault.Store(nil) }

// Problem is that fault in words. It is empty while all is well.
func (d *Log) Problem() string {
	if fault := d.registerFault.Load(); fault != nil {
		return (*fault).Error()
	}
	return ""
}

// Fault says why a wait for the blob store was in vain. It is never nil.
func (d *Log) Fault() error {
	if fault := d.registerFault.Load(); fault != nil {
		return *fault
	}
	if hole := d.group.Status().Chain.Hole; hole != "" {
		return errors.New(hole)
	}
	return errors.New("the store has not answered yet")
}

// ErrClosed is the answer to a call while a restored directory has yet to open.
func (d *Log) ErrClosed() error {
	return api.Errorf(api.Unavailable, "the cluster was restored from a backup, and takes no call until it has seen that the old ledgers have stopped, read from the blob store what was decided since, and saved that again: %v", d.Fault())
}

// ErrUnsaved is the answer to a call whose change the blob store has yet to confirm.
func (d *Log) ErrUnsaved() error {
	return api.Errorf(api.Unavailable, "the change is in force, but a restore would forget it until the blob store confirms it: %v", d.Fault())
}
