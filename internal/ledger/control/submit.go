package control

import (
	"context"
	"errors"
	"sync"

	"capline/internal/base/together"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

func (c *caller) plan(_ context.Context, request api.PlanRequest) (job.Plan, error) {
	terms := request.Terms
	if err := terms.Validate(); err != nil {
		return job.Plan{}, api.Errorf(api.Invalid, "%v", err)
	}
	if err := c.checkKnown(terms.Readers); err != nil {
		return job.Plan{}, err
	}
	owners, left, shutOut := c.ownersFor(terms, request.InputBytes)
	plan := terms.Plan(left.LeftOf(owners.Seen))
	// Some of those may be left out already, so it errs toward fewer online.
	plan.OwnersOffline, plan.OwnersShutOut = min(owners.Seen-owners.Reachable, plan.Owners), shutOut
	plan.OwnersOutdated, plan.OwnersTooSmall, plan.OwnersUntried = len(left.Outdated), len(left.Small), left.Untried
	if plan.OwnersMissing == 0 { // No suspension raises a limit: see job.Outlook.
		plan.Limit = terms.Plan(plan.Owners + owners.Suspended).Limit
	}
	if terms.Function.Needs&spec.Workspace != 0 {
		plan.GPUs = c.Presence.GPUsOnline(terms.Readers)
	}
	if request.Cores && plan.OwnersMissing == 0 && plan.Refusal == "" {
		plan.Cores = terms.BusyCores(c.Presence.CoresFor(c.directory, terms), plan.Limit)
	}
	return plan, nil
}

// bindingOf finds the job of a secret. Whoever shows the secret has more than this lookup could reveal.
func (c *caller) bindingOf(secret api.Secret) (id ident.Job, bound *directory.Job, err error) {
	if secret == (api.Secret{}) {
		return id, nil, api.Errorf(api.Invalid, "the call has no job secret")
	}
	id = keys.JobSecret(secret).ID()
	c.directory.Inspect(func(state *directory.State) {
		if j, exists := state.Job(id); exists {
			bound = &j
		}
	})
	return id, bound, nil
}

func (c *caller) prepare(ctx context.Context, request api.PrepareRequest) (api.Prepared, error) {
	id, bound, err := c.bindingOf(request.Secret)
	if err != nil {
		return api.Prepared{}, err
	}
	prepared := api.Prepared{Job: id, Incarnation: c.Vault.Incarnation(), News: c.news()}
	if bound != nil {
		prepared.Submitted = bound.Order.Manifest
		if err := bound.Reusable(c.id); err != nil || bound.Place != directory.Live {
			return prepared, err
		}
	} else if err := c.sweeper.CheckUnclaimed(ctx, id); err != nil {
		return api.Prepared{}, err
	}
	now, err := c.Clock.Agreed(ctx)
	if err == nil {
		err = c.sweeper.NoteUpload(ctx, c.directory, c.id, id, now.Latest)
	}
	if err == nil {
		_, err = c.directory.Admitted(ctx)
	}
	if err != nil {
		return api.Prepared{}, err
	}
	prepared.Ticket = ticket.Issue(c.Vault.TicketKey(), ticket.Claim{Job: id, Manifest: prepared.Submitted, Token: dirlog.TokenOf(ctx)}, now.Latest)
	return prepared, nil
}

func (c *caller) submit(ctx context.Context, request api.SubmitRequest) (api.JobStatus, error) {
	id, bound, err := c.bindingOf(request.Secret)
	switch {
	case err != nil:
	case bound != nil:
		if err = bound.Repeats(c.id, request.Manifest); err == nil {
			err = c.mendKeys(ctx, id, request)
		}
	default:
		err = c.bind(ctx, id, request)
		c.directory.Inspect(func(state *directory.State) {
			if api.CodeOf(rpc.Coded(err)) == api.Incomplete && state.Knows(id) { // Nothing can be added to it now.
				err = api.Errorf(api.Unavailable, "an earlier call has had the job admitted, and it is about to open")
			}
		})
	}
	if err != nil {
		return api.JobStatus{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	return c.status(ctx, api.JobRef{Job: id})
}

func (c *caller) bind(ctx context.Context, id ident.Job, request api.SubmitRequest) error {
	if request.Name != "" {
		if err := directory.CheckName(request.Name); err != nil {
			return err
		}
	}
	offers, reopen, err := c.takeOffers(ctx, id, request)
	defer reopen()
	if err != nil {
		return err
	}
	if offers[0].Rerun != nil {
		return c.bindRerun(ctx, request, offers)
	}
	return c.bindUpload(ctx, request, offers[0].order, seatsOf(offers[1:])...)
}

// An offer is a job, or one slice of it, whose header is in the store.
type offer struct {
	heldManifest
	order job.Order
	// data is where the store has the function's.
	data pack.DataHome
}

// seatsOf leaves their shards to be chosen.
func seatsOf(offers []offer) (seats []directory.Seat) {
	for _, o := range offers {
		seats = append(seats, directory.Seat{Order: o.order})
	}
	return seats
}

// takeOffers checks a job's slices. None may add to its header until reopen is called, which is never nil.
func (c *caller) takeOffers(ctx context.Context, id ident.Job, request api.SubmitRequest) (_ []offer, reopen func(), _ error) {
	var reopens sync.Map
	reopen = func() {
		for _, own := range reopens.Range {
			own.(func())()
		}
	}
	take := func(ctx context.Context, source *pack.Source) (offer, error) {
		manifest, err := c.checkUpload(ctx, source.Job, source.Manifest)
		if errors.Is(err, pack.ErrInvalid) {
			return offer{}, api.Errorf(api.Incomplete, "%v", err)
		} else if err != nil {
			return offer{}, err
		}
		defer manifest.giveRoom()
		coming, reopenOwn := c.headers.close(source.Job)
		reopens.Store(source.Job, reopenOwn)
		return c.takeOffer(ctx, manifest, source.Manifest, coming)
	}
	first, err := take(ctx, &pack.Source{Job: id, Manifest: request.Manifest})
	if err != nil || first.Slice.IsZero() {
		return []offer{first}, reopen, err
	}
	for i, source := range first.Later { // Whoever lacks a slice's secret must not get it claimed.
		if keys.JobSecret(request.Secret).Slice(i+1).ID() != source.Job {
			return nil, reopen, api.Errorf(api.Invalid, "slice %d does not have the ID that the job's secret gives it", i+1)
		}
	}
	later, err := eachSlice(ctx, first.Later, take)
	if err != nil {
		return nil, reopen, err
	}
	offers, manifests := []offer{first}, []*pack.Manifest{first.Manifest}
	for _, o := range later {
		if o.data.IsShared() && o.data.Copy == first.data.Copy { // It is stored once, and so counts once.
			o.order.HeaderBytes -= min(o.order.HeaderBytes, o.Terms.Function.Data.Bytes)
		}
		offers, manifests = append(offers, o), append(manifests, o.Manifest)
	}
	if err := pack.CheckSlices(manifests); err != nil {
		return nil, reopen, api.Errorf(api.Invalid, "%v", err)
	}
	return offers, reopen, nil
}

// takeOffer claims one slice, and counts its header. coming has the blobs of that which may be on their way.
func (c *caller) takeOffer(ctx context.Context, manifest heldManifest, hash ident.Hash, coming map[string]int64) (offer, error) {
	id := manifest.Job
	seed, _ := c.signer.Seed(hash)
	o := offer{heldManifest: manifest, order: job.Order{ID: id, Terms: manifest.Terms, Slice: manifest.Slice, Manifest: hash, Seed: seed, InputBytes: manifest.InputBytes()}}
	// Each of these waits for the store, and none needs another.
	err := together.Do(
		func() error { return c.sweeper.ClaimToOpen(ctx, id) },
		func() error {
			if manifest.Rerun != nil { // Its spare waits for its checks, since deleting the documents finds no rerun that was refused.
				return nil
			}
			return c.Archives.SaveSpareManifest(ctx, id, hash, manifest.stored)
		},
		func() error {
			if manifest.Slice.Index > 0 { // The list is the whole job's.
				return nil
			}
			return c.checkListed(ctx, manifest.Manifest)
		},
		func() (err error) {
			o.order.HeaderBytes, err = c.headerBytes(ctx, id, manifest.Terms.Function.Data, coming)
			if err == nil && !manifest.Slice.IsZero() && !manifest.Terms.Function.Data.IsZero() {
				o.data, err = pack.FindData(ctx, c.Blobs, id)
			}
			return err
		},
	)
	return o, err
}

func (c *caller) checkUpload(ctx context.Context, id ident.Job, hash ident.Hash) (heldManifest, error) {
	manifest, err := c.holdManifest(ctx, c.Blobs, id, hash)
	if err != nil {
		return manifest, err
	}
	if err = c.checkManifest(ctx, manifest.Manifest); err != nil {
		manifest.giveRoom()
	}
	return manifest, err
}

func (c *caller) checkManifest(ctx context.Context, manifest *pack.Manifest) error {
	if manifest.Incarnation != c.Vault.Incarnation() {
		return api.Errorf(api.Conflict, "the job was sealed before the cluster was restored from a backup, and may already have been read up to its cap")
	}
	if manifest.ListsHashes() || manifest.Terms.Function.Format < spec.Current {
		return api.Errorf(api.Invalid, "the job was sealed by an earlier version of capline: upgrade it, and submit the documents again")
	}
	if reason := manifest.Terms.Refusal(); reason != "" {
		return api.Errorf(api.Refused, "%s", reason)
	}
	if err := c.checkKnown(manifest.Terms.Readers); err != nil {
		return err
	}
	if err := manifest.CheckModule(ctx, c.Blobs); err != nil {
		return err
	}
	if err := manifest.CheckData(ctx, c.Blobs); err != nil {
		return err
	}
	return nil
}
