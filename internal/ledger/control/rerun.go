package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"capline/internal/base/headway"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
)

const (
	// inheritBytes closes an entry of charges, and maxPartBytes leaves room in it for the machines' turns.
	inheritBytes = 512 << 10
	maxPartBytes = replica.MaxCommand / 2

	finishLocally = "`capline finish` runs them on your own machine"
)

// bindRerun binds a job that shares its input, and so its budget, with the runs before it.
func (c *caller) bindRerun(ctx context.Context, request api.SubmitRequest, manifest *pack.Manifest, order job.Order) error {
	input, err := c.inputOf(ctx, request, manifest)
	if err != nil {
		return err
	}
	var runs []directory.Job
	var whole bool
	c.directory.inspect(func(state *directory.State) { runs, whole = state.Runs(input.ID), state.KnowsEveryRun(input.ID) })
	switch latest := &runs[len(runs)-1]; {
	case !whole:
		return api.Errorf(api.Refused, "the cluster was restored without a whole record of these documents' runs, so another could take an owner past the cap: "+finishLocally)
	case latest.Order.ID == order.ID: // An earlier try of this call waits for the register.
		order.Rerun = latest.Order.Rerun
	default:
		if order.Rerun, err = c.following(ctx, latest, manifest); err != nil {
			return err
		}
	}
	order.InputBytes = input.InputBytes
	return c.admit(ctx, directory.Bind{Name: request.Name, Order: order}, keys.JobSecret(request.Secret), keys.JobSecret(request.Input))
}

// inputOf returns the job whose documents a rerun's manifest names, if they can be run again.
func (c *caller) inputOf(ctx context.Context, request api.SubmitRequest, manifest *pack.Manifest) (*job.Order, error) {
	bound, found, err := c.ask(ctx, manifest.Rerun.Job, query{})
	if err != nil {
		return nil, err
	}
	switch input, terms := &bound.Order, &manifest.Terms; {
	case input.Terms.Documents == 0:
		return nil, api.Errorf(api.Refused, "job %s was sealed by an earlier capline, in a form that cannot be run again: "+finishLocally, input.ID)
	case input.Rerun != nil || keys.JobSecret(request.Input).ID() != input.ID || manifest.Rerun.Manifest != input.Manifest || len(manifest.Packs) > 0 ||
		terms.Groups != input.Terms.Groups || terms.Documents != input.Terms.Documents:
		return nil, api.Errorf(api.Invalid, "the rerun does not fit the documents of job %s", input.ID)
	case bound.Place == directory.Lost || job.EndedByRestore(found.Status.Reason):
		return nil, unknownCharges(input.ID)
	case found.Status.Stored < terms.Groups && found.Status.State.Ended():
		return nil, api.Errorf(api.Refused, "job %s ended with only %d of its %d groups uploaded: "+finishLocally, input.ID, found.Status.Stored, terms.Groups)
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
	after, err := c.keepCharges(ctx, input, id)
	if err == nil {
		err = c.checkReaders(ctx, latest)
	}
	if errors.Is(err, errUnknownCharges) {
		return nil, unknownCharges(id)
	} else if err != nil {
		return nil, err
	}
	read, err := c.chargesFor(ctx, manifest, after, func(part []byte) error {
		if len(part) > maxPartBytes {
			return api.Errorf(api.Refused, "these documents have had more readers, over all their runs, than a ledger can take in: "+finishLocally)
		}
		return nil
	})
	return &job.Rerun{
		Input: input, After: after, Charges: read.Sum, Readers: read.Readers, Earlier: latest.Order.EarlierRuns() + 1, Completes: manifest.Completes,
	}, err
}

func (c *caller) checkEnded(ctx context.Context, run *directory.Job) error {
	if run.Place != directory.Live {
		return nil
	}
	// One that waits for the register is not found.
	if _, found, err := c.ask(ctx, run.Order.ID, query{}); err != nil && api.CodeOf(err) != api.NotFound {
		return err
	} else if !found.Status.State.Ended() {
		return api.Errorf(api.Refused, "documents have one run at a time, and job %s has not ended: wait for it, or cancel it, which keeps its results", run.Order.ID)
	}
	return nil
}

// chargesFor shows visit each part of what a rerun inherits from a run.
func (s *Server) chargesFor(ctx context.Context, manifest *pack.Manifest, after ident.Job, visit func(part []byte) error) (read kernel.ChargeReader, err error) {
	_, err = s.readCharges(ctx, chargesOf(manifest.Rerun.Job, after), func(part []byte) error {
		return visit(read.Next(part, func(group uint32, _ []ident.Enrollment) bool { return manifest.Skipped.Has(group) }))
	})
	return read, err
}

func awaitsCharges(j *kernel.Job) bool { return !j.Ended() && !j.Inherited() }

// feedCharges gives a shard's reruns the charges of the runs before them, while this node leads it.
// Each also gets the size of its records, as do the jobs that an earlier leader left without.
func (s *Server) feedCharges(ctx context.Context, sh Shard, waiting <-chan struct{}) {
	var sizing sync.WaitGroup
	defer sizing.Wait()
	sizing.Go(func() { s.sizeEarlierRecords(ctx, sh) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-waiting:
		}
		ids, _ := jobsThat(ctx, sh, awaitsCharges) // The signal comes again.
		// A rerun deals nothing until it has its charges, and those are whole only if no shard has lost a later run.
		mustered := sync.OnceValue(func() error { return s.awaitMusters(ctx) })
		chore{}.doEach(ctx, ids, func(ctx context.Context, id ident.Job) error {
			if err := mustered(); err != nil {
				return err
			}
			return s.feed(ctx, sh, id)
		}, s.Logger, "cannot give a rerun the charges of its earlier runs, and will keep trying")
	}
}

// feedTimeout is how long a try may make no headway. One that fails may leave the next less to do: the kernel passes over the parts that it has.
const feedTimeout = 2 * time.Minute

func (s *Server) feed(ctx context.Context, sh Shard, id ident.Job) error {
	ctx, cancel := headway.Within(ctx, feedTimeout)
	defer cancel()
	var order *job.Order // nil once the job needs no more
	look := func(k *kernel.Kernel, _ *policy.Policy) {
		order = nil
		if j := k.Job(id); j != nil && awaitsCharges(j) {
			order = j.Order()
		}
	}
	if err := sh.Do(ctx, nil, look); err != nil || order == nil {
		return err
	}
	manifest, err := pack.LoadManifest(ctx, withSpare{s.Blobs, spareKey(id, order.Manifest)}, id, order.Manifest)
	if err != nil {
		return err
	}
	if err := s.sizeRecords(ctx, sh, order); err != nil {
		s.Logger.Warn("cannot tell the size of a rerun's groups, so it takes machines with room for them uncompressed", "job", id, "error", err)
	}
	var steps kernel.Entry
	var parts uint32
	_, err = s.chargesFor(ctx, manifest, order.Rerun.After, func(part []byte) (err error) {
		if steps, parts = steps.Inherit(id, parts, part), parts+1; len(steps) >= inheritBytes {
			steps, err = nil, sh.Do(ctx, steps, nil)
		}
		return err
	})
	if err == nil {
		err = sh.Do(ctx, steps, look)
	}
	if err == nil && order != nil {
		err = errors.New("they do not match the digest in its order")
	}
	return err
}
