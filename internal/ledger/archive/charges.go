package archive

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A run's charges are a blob of their own, so that they outlast its archive. They go when the documents do.
// The blob is sealed as an archive is. It has a chargesHead, and then the parts of kernel.Job.Charges.
//
// Only a run that ended with all its charges on record ever gets one, so any that is found is the whole truth.
type chargesHead struct {
	// Run is the run whose blob has the parts. It is an earlier one if this run ended before it could deal.
	Run ident.Job
}

// ChargesPrefix is where the charges of an upload's runs are stored.
func ChargesPrefix(input ident.Job) string { return "archives/charges/" + input.String() }

// ChargesOf names the blob of one run's charges.
func ChargesOf(input, run ident.Job) *directory.Archive {
	return &directory.Archive{Job: run, Key: ChargesPrefix(input) + "/" + run.String()}
}

// ErrUnknownCharges tells that a restore or a deletion has cut a run's record short.
var ErrUnknownCharges = errors.New("there is no whole record of who read what")

// KeepCharges makes sure that the blob store has all that was given out by the end of a run, and returns the run that it is under.
func (s *Store) KeepCharges(ctx context.Context, d *dirlog.Log, input, id ident.Job) (under ident.Job, err error) {
	stored := ChargesOf(input, id)
	if _, err = s.Blobs.Stat(ctx, stored.Key); errors.Is(err, blob.ErrNotFound) {
		err = s.askToSave(ctx, d, id, saveChargesRPC)
	}
	if err == nil {
		under, err = s.ReadCharges(ctx, stored, nil)
	}
	if api.CodeOf(err) == api.Damaged && s.askToSave(ctx, d, id, saveChargesRPC) == nil {
		under, err = s.ReadCharges(ctx, stored, nil)
	}
	if err != nil || under == id {
		return under, err
	}
	return s.KeepCharges(ctx, d, input, under)
}

// SecureCharges is KeepCharges for a decision that rests on them. They then outlast the store's losing its last writes.
func (s *Store) SecureCharges(ctx context.Context, d *dirlog.Log, input, id ident.Job) (under ident.Job, err error) {
	if under, err = s.KeepCharges(ctx, d, input, id); err == nil {
		err = s.Escrow.Adopt(ctx, ChargesOf(input, id).Key) // An earlier run's were secured before this one began.
	}
	return under, err
}

// askToSave waits for an ended run's archive, since going through a live job's attempts would hold up its shard.
func (s *Store) askToSave(ctx context.Context, d *dirlog.Log, id ident.Job, save rpc.Path[directory.Archive, bool]) error {
	var run directory.Job
	err := d.Await(ctx, func(*dirlog.View) bool {
		d.Inspect(func(state *directory.State) { run, _ = state.Job(id) })
		return run.Place != directory.Live
	})
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("job %s has ended, but is not in the blob store yet", id)
	case err != nil:
		return err
	case run.Archive == nil:
		return ErrUnknownCharges
	}
	known, err := save.Call(ctx, s.Mesh, run.Shard, *run.Archive)
	if err == nil && !known {
		return ErrUnknownCharges
	}
	return err
}

// saveChargesRPC has the ledger that reads an archive save its job's charges, and tells whether they are known.
var saveChargesRPC = rpc.Path[directory.Archive, bool]("/v1/control/save-charges")

func (s *Store) serveSaveCharges(ctx context.Context, archive directory.Archive) (known bool, err error) {
	// It goes on if the caller hangs up, so that a retry finds it done.
	ctx = context.WithoutCancel(ctx)
	var found *charges
	if err = s.Read(ctx, &archive, archive.Merges, func(j *kernel.Job) { found = chargesIn(j) }); err != nil || found == nil {
		return false, err
	}
	err = s.saveUnlessDeleted(ctx, archive, found.order, func(ctx context.Context) error { return s.saveCharges(ctx, found) })
	if err == nil {
		s.discardEarlierCharges(ctx, found)
	}
	return true, err
}

// charges are those of an ended run.
type charges struct {
	order *job.Order
	// inherited is false if it ended before it could deal. It then has no parts.
	inherited bool
	parts     [][]byte
	handout   *Handout
}

// chargesIn returns nil for a run whose record a restore cut short.
func chargesIn(j *kernel.Job) *charges {
	if _, reason := j.Cancelled(); job.EndedByRestore(reason) {
		return nil
	}
	found := &charges{order: j.Order(), inherited: j.Inherited(), handout: handoutIn(j)}
	if found.inherited {
		found.parts, _ = j.Charges(func(uint32) bool { return false })
	}
	return found
}

func (s *Store) discardEarlierCharges(ctx context.Context, saved *charges) {
	if saved.inherited && saved.order.Rerun != nil {
		s.discard(ctx, ChargesOf(saved.order.Input(), saved.order.Rerun.After)) // The saved ones include them.
	}
}

func (s *Store) saveCharges(ctx context.Context, c *charges) error {
	if err := s.saveHandout(ctx, c.order, c.handout); err != nil {
		return err
	}
	under := c.order.ID
	if !c.inherited {
		under = c.order.Rerun.After
	}
	return s.WriteCharges(ctx, ChargesOf(c.order.Input(), c.order.ID), under, c.parts)
}

// WriteCharges stores a blob of charges, which names the run that has the parts.
func (s *Store) WriteCharges(ctx context.Context, stored *directory.Archive, under ident.Job, parts [][]byte) error {
	return s.writeArchive(ctx, stored, func(w io.Writer) error {
		out := gob.NewEncoder(w)
		err := out.Encode(chargesHead{under})
		for i := 0; i < len(parts) && err == nil; i++ {
			err = out.Encode(parts[i])
		}
		return err
	})
}

// ReadCharges returns the run that a blob of charges names, and shows each of its parts to visit, if that is not nil.
func (s *Store) ReadCharges(ctx context.Context, stored *directory.Archive, visit func(part []byte) error) (ident.Job, error) {
	var head chargesHead
	var stopped error
	err := s.streamArchive(ctx, stored, func(r io.Reader) error {
		in := gob.NewDecoder(r)
		err := in.Decode(&head)
		for err == nil && visit != nil && stopped == nil {
			var part []byte
			if err = in.Decode(&part); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				stopped = visit(part)
			}
		}
		return err
	})
	if stopped != nil {
		err = stopped
	}
	return head.Run, err
}

// ChargesFor shows visit each part of what a rerun inherits from a run.
func (s *Store) ChargesFor(ctx context.Context, manifest *pack.Manifest, after ident.Job, visit func(part []byte) error) (read ChargeReader, err error) {
	_, err = s.ReadCharges(ctx, ChargesOf(manifest.Rerun.Job, after), func(part []byte) error {
		return visit(read.Next(part, func(group uint32, _ []ident.Enrollment) bool { return manifest.Skipped.Has(group) }))
	})
	return read, err
}
