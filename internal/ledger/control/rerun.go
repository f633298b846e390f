package control

import (
	"context"
	"errors"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/follow"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
)

const finishLocally = "`capline finish` runs them on your own machine"

// bindRerun binds a job that shares its input, and so its budget, with the runs before it.
func (c *caller) bindRerun(ctx context.Context, request api.SubmitRequest, offers []offer) error {
	inputs := make([]ident.Job, len(offers))
	for i := range inputs {
		inputs[i] = keys.JobSecret(request.Input).Slice(i).ID()
	}
	_, err := eachSlice(ctx, offers, func(ctx context.Context, o *offer) (api.None, error) {
		return api.None{}, c.followEarlierRuns(ctx, o, inputs[o.Slice.Index])
	})
	if err != nil {
		return err
	}
	for i := range offers {
		offers[i].order.RunDocuments = declaredFor(&request, i, len(offers))
	}
	return c.admit(ctx, directory.Bind{Name: request.Name, Order: offers[0].order, Later: seatsOf(offers[1:])}, request.Params, nil, keys.JobSecret(request.Secret), keys.JobSecret(request.Input))
}

// declaredFor returns the documents that a rerun runs in one of its slices, or zero if the customer has not said.
// Groups differ in size, so that does not follow from the whole job's.
func declaredFor(request *api.SubmitRequest, slice, slices int) uint64 {
	switch {
	case slices == 1:
		return request.RunDocuments
	case len(request.SliceDocuments) == slices:
		return request.SliceDocuments[slice]
	}
	return 0
}

// followEarlierRuns completes the order of one slice of a rerun. The customer has shown the secret of the job shown.
func (c *caller) followEarlierRuns(ctx context.Context, o *offer, shown ident.Job) error {
	manifest, order := o.Manifest, &o.order
	input, err := c.inputOf(ctx, shown, manifest)
	if err != nil {
		return err
	}
	var runs []directory.Job
	var whole bool
	c.directory.Inspect(func(state *directory.State) { runs, whole = state.Runs(input.ID), state.KnowsEveryRun(input.ID) })
	switch latest := &runs[len(runs)-1]; {
	case !whole:
		return api.Errorf(api.Refused, "the cluster was restored without a whole record of these documents' runs, so another could take an owner past the cap: "+finishLocally)
	case latest.Order.ID == order.ID: // An earlier try of this call waits for the register.
		order.Rerun = latest.Order.Rerun
	default:
		order.Rerun, err = c.following(ctx, latest, manifest)
		if err != nil {
			return err
		}
	}
	if err := c.Archives.SaveSpareManifest(ctx, order.ID, order.Manifest, o.stored); err != nil {
		return err
	}
	order.InputBytes = input.InputBytes
	for group := range order.Terms.Groups {
		if manifest.Skipped.Has(group) {
			order.Skipped++
		}
	}
	return nil
}

// inputOf returns the job whose documents a rerun's manifest names, if they can be run again.
func (c *caller) inputOf(ctx context.Context, shown ident.Job, manifest *pack.Manifest) (*job.Order, error) {
	bound, found, err := c.ask(ctx, manifest.Rerun.Job, query{})
	if err != nil {
		return nil, err
	}
	switch input, terms := &bound.Order, &manifest.Terms; {
	case !input.Terms.CountsDocuments():
		return nil, api.Errorf(api.Refused, "job %s was sealed by an earlier capline, in a form that cannot be run again: "+finishLocally, input.ID)
	case input.Rerun != nil || shown != input.ID || manifest.Rerun.Manifest != input.Manifest || len(manifest.Packs) > 0 ||
		terms.Groups != input.Terms.Groups || terms.Documents != input.Terms.Documents:
		return nil, api.Errorf(api.Invalid, "the rerun does not fit the documents of job %s", input.ID)
	case bound.Place == directory.Lost || job.EndedByRestore(found.Status.Reason):
		return nil, unknownCharges(input.WholeID())
	case found.Status.Stored < terms.Groups && found.Status.State.Ended():
		return nil, api.Errorf(api.Refused, "%s ended with only %d of its %d groups uploaded: "+finishLocally, nameOf(input), found.Status.Stored, terms.Groups)
	default:
		return input, nil
	}
}

func unknownCharges(run ident.Job) error {
	return api.Errorf(api.Refused, "a restore or a damaged archive has cost the cluster its record of who read what in job %s, "+
		"so another run of its documents could take an owner past the cap: "+finishLocally, run)
}

// following ties a rerun to the latest run of its input.
func (c *caller) following(ctx context.Context, latest *directory.Job, manifest *pack.Manifest) (*job.Rerun, error) {
	id, input := latest.Order.ID, manifest.Rerun.Job
	if err := c.checkEnded(ctx, latest); err != nil {
		return nil, err
	}
	after, err := c.Archives.SecureCharges(ctx, c.directory, input, id)
	if err = c.unlessOvertaken(ctx, latest, err); err == nil {
		err = c.checkReaders(ctx, latest)
	}
	if errors.Is(err, archive.ErrUnknownCharges) {
		return nil, unknownCharges(latest.Order.WholeID())
	} else if err != nil {
		return nil, err
	}
	read, err := c.Archives.ChargesFor(ctx, manifest, after, func(part []byte) error {
		if len(part) > follow.MaxPartBytes {
			return api.Errorf(api.Refused, "these documents have had more readers, over all their runs, than a ledger can take in: "+finishLocally)
		}
		return nil
	})
	return &job.Rerun{
		Input: input, After: after, Charges: read.Sum, Readers: read.Readers, Earlier: latest.Order.EarlierRuns() + 1, Completes: manifest.Completes,
	}, c.unlessOvertaken(ctx, latest, err)
}

func (c *caller) checkEnded(ctx context.Context, run *directory.Job) error {
	if run.Place != directory.Live {
		return nil
	}
	// One that waits for the register is not found.
	if _, found, err := c.ask(ctx, run.Order.ID, query{}); err != nil && api.CodeOf(err) != api.NotFound {
		return err
	} else if !found.Status.State.Ended() {
		return api.Errorf(api.Refused, "documents have one run at a time, and job %s has not ended: wait for it, or cancel it, which keeps its results", run.Order.WholeID())
	}
	return nil
}
