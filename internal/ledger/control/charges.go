package control

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A run's charges are a blob of their own, so that they outlast its archive. They go when the documents do.
// The blob is sealed as an archive is. It has a chargesHead, and then the parts of kernel.Job.Charges.
//
// Only a run that ended with all its charges on record ever gets one, so any that is found is the whole truth.
type chargesHead struct {
	// Run is the run whose blob has the parts. It is an earlier one if this run ended before it could deal.
	Run ident.Job
}

func chargesPrefix(input ident.Job) string { return "archives/charges/" + input.String() }

func chargesOf(input, run ident.Job) *directory.Archive {
	return &directory.Archive{Job: run, Key: chargesPrefix(input) + "/" + run.String()}
}

var errUnknownCharges = errors.New("there is no whole record of who read what")

// keepCharges makes sure that the blob store has all that was given out by the end of a run, and returns the run that it is under.
func (c *caller) keepCharges(ctx context.Context, input, id ident.Job) (under ident.Job, err error) {
	stored := chargesOf(input, id)
	if _, err = c.Blobs.Stat(ctx, stored.Key); errors.Is(err, blob.ErrNotFound) {
		err = c.askToSaveCharges(ctx, id)
	}
	if err == nil {
		under, err = c.readCharges(ctx, stored, nil)
	}
	if err != nil || under == id {
		return under, err
	}
	return c.keepCharges(ctx, input, under)
}

// askToSaveCharges waits for an ended run's archive, since going through a live job's attempts would hold up its shard.
func (c *caller) askToSaveCharges(ctx context.Context, id ident.Job) error {
	var run directory.Job
	err := c.directory.await(ctx, func(*view) bool {
		c.directory.inspect(func(state *directory.State) { run, _ = state.Job(id) })
		return run.Place != directory.Live
	})
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("job %s has ended, but is not in the blob store yet", id)
	case err != nil:
		return err
	case run.Archive == nil:
		return errUnknownCharges
	}
	known, err := saveChargesRPC.call(ctx, c.Mesh, run.Shard, *run.Archive)
	if err == nil && !known {
		return errUnknownCharges
	}
	return err
}

// saveChargesRPC has the ledger that reads an archive save its job's charges, and tells whether they are known.
var saveChargesRPC = rpc[directory.Archive, bool]("/v1/control/save-charges")

func (s *Server) serveSaveCharges(ctx context.Context, archive directory.Archive) (known bool, err error) {
	// It goes on if the caller hangs up, so that a retry finds it done.
	ctx = context.WithoutCancel(ctx)
	var found *charges
	if err = s.readArchive(ctx, &archive, archive.Merges, func(j *kernel.Job) { found = chargesIn(j) }); err != nil || found == nil {
		return false, err
	}
	ctx, done := s.noteArchiving(ctx, archive.Job)
	defer done()
	if err = s.checkUndeleted(ctx, archive); err == nil {
		err = s.saveCharges(ctx, found)
	}
	if err == nil {
		s.discardEarlierCharges(ctx, found)
	}
	return true, err
}

// charges are those of an ended run. They have no parts if it ended before it could deal.
type charges struct {
	order *job.Order
	parts [][]byte
}

// chargesIn returns nil for a run whose record a restore cut short.
func chargesIn(j *kernel.Job) *charges {
	if _, reason := j.Cancelled(); job.EndedByRestore(reason) {
		return nil
	}
	found := &charges{order: j.Order()}
	if j.Inherited() {
		found.parts, _ = j.Charges(func(uint32) bool { return false })
	}
	return found
}

func (s *Server) discardEarlierCharges(ctx context.Context, saved *charges) {
	if saved.parts != nil && saved.order.Rerun != nil {
		s.discard(ctx, chargesOf(saved.order.Input(), saved.order.Rerun.After)) // The saved ones include them.
	}
}

func (s *Server) saveCharges(ctx context.Context, c *charges) error {
	head := chargesHead{c.order.ID}
	if c.parts == nil {
		head.Run = c.order.Rerun.After
	}
	return s.writeCharges(ctx, chargesOf(c.order.Input(), c.order.ID), head, c.parts)
}

func (s *Server) writeCharges(ctx context.Context, stored *directory.Archive, head chargesHead, parts [][]byte) error {
	return s.writeArchive(ctx, stored, func(w io.Writer) error {
		out := gob.NewEncoder(w)
		err := out.Encode(head)
		for i := 0; i < len(parts) && err == nil; i++ {
			err = out.Encode(parts[i])
		}
		return err
	})
}

// readCharges returns the run that a blob of charges names, and shows each of its parts to visit, if that is not nil.
func (s *Server) readCharges(ctx context.Context, stored *directory.Archive, visit func(part []byte) error) (ident.Job, error) {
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

// outliveDeletion ends an input's latest rerun, and saves its charges, so that deleting it gives no owner a new budget.
func (c *caller) outliveDeletion(ctx context.Context, j *directory.Job) (err error) {
	var runs []directory.Job
	c.directory.inspect(func(state *directory.State) { runs, err = state.Runs(j.Order.Input()), state.CheckUnneeded(j) })
	if err != nil || j.Order.Rerun == nil || j.Place.Gone() || runs[len(runs)-1].Order.ID != j.Order.ID {
		return err
	}
	if _, err = c.cancel(ctx, api.JobRef{Job: j.Order.ID}); err == nil {
		_, err = c.keepCharges(ctx, j.Order.Input(), j.Order.ID)
	}
	if errors.Is(err, errUnknownCharges) || api.CodeOf(err) == api.Damaged {
		return nil // Nothing can follow the run, whether it is deleted or not.
	} else if code := api.CodeOf(err); err != nil && (code == "" || code == api.Unavailable) {
		return fmt.Errorf("the rerun is not deleted until the blob store has its record of who read what, or job %s is deleted --with-reruns: %w", j.Order.Input(), err)
	}
	return err
}
