package control

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/escrow"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

func (c *caller) status(ctx context.Context, ref api.JobRef) (api.JobStatus, error) {
	status, err := c.statusAfter(ctx, ref.Job, nil)
	if err == nil {
		c.addOutlook(ctx, &status)
	}
	return status, err
}

func (c *caller) cancel(ctx context.Context, ref api.JobRef) (api.JobStatus, error) {
	return c.statusAfter(ctx, ref.Job, c.cancelling)
}

func (c *caller) cancelling(slice ident.Job) query {
	return query{Steps: kernel.Entry(nil).Cancel(slice, "the "+c.role.String()+" cancelled the job")}
}

func (c *caller) resume(ctx context.Context, request api.ResumeRequest) (api.JobStatus, error) {
	if all, err := c.slicesOf(request.Job); err == nil && len(all) > 1 {
		return c.resumeWhole(ctx, all, request)
	}
	return c.statusAfter(ctx, request.Job, func(ident.Job) query { return query{Resume: &request} })
}

// statusAfter returns a whole job's status. Unless ask is nil, it has what each slice does first.
func (c *caller) statusAfter(ctx context.Context, id ident.Job, ask func(slice ident.Job) query) (status api.JobStatus, _ error) {
	all, err := c.slicesOf(id)
	if err != nil {
		return c.bareStatus(all), err
	}
	if ask == nil {
		ask = onlyRead
	}
	if len(all) > 1 {
		status, _, err = c.wholeStatus(ctx, all, ask)
	} else {
		status, _, err = c.statusOfSlice(ctx, id, ask(id))
	}
	return status, err
}

// nameLostManifest adds to the reasons why an upload stands still.
func (c *caller) nameLostManifest(ctx context.Context, status *api.JobStatus) {
	if !status.Stalled || status.Rerun != nil || status.Stored == status.Terms.Groups {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if info, err := c.Blobs.Stat(ctx, pack.Manifests.Key(status.ID, status.Manifest)); errors.Is(err, blob.ErrNotFound) || err == nil && info.Size == 0 {
		status.ManifestLost = true
		status.Reason = strings.TrimSuffix("the blob store has lost the job's manifest, which the same submit sends again; "+status.Reason, "; ")
	}
}

// statusOfSlice returns the status of one slice, or of a job in one piece.
func (c *caller) statusOfSlice(ctx context.Context, id ident.Job, q query) (api.JobStatus, finding, error) {
	bound, found, err := c.ask(ctx, id, q)
	if bound.Customer == 0 {
		return api.JobStatus{}, found, err
	}
	status := api.JobStatus{
		ID: id, Name: bound.Name, Shard: bound.Shard, Manifest: bound.Order.Manifest,
		Archived: bound.Place == directory.Archived, Status: found.Status, Rerun: bound.Order.Rerun,
	}
	if bound.Archive != nil {
		status.ArchivedMs = bound.Archive.AtMs
	}
	if err == nil {
		var all count
		all, err = c.countAllRuns(ctx, &bound, query{}, found)
		all.show(&status)
		if bound.Order.Slice.IsZero() {
			c.addProspects(ctx, &bound, &status)
		}
		c.nameLostManifest(ctx, &status)
	}
	c.addNames(&bound, &status)
	return status, found, err
}

// addNames adds what the directory knows of a job's customer, owners and other runs.
func (c *caller) addNames(bound *directory.Job, status *api.JobStatus) {
	var named []ident.Enrollment
	if c.role == directory.Operator { // A customer can exclude any numbers, and would so learn every volunteer's name.
		named = bound.Order.Terms.Readers.Exclude.List()
	}
	for _, o := range status.Overruns {
		named = append(named, o.Enrollments...)
	}
	c.directory.Inspect(func(state *directory.State) {
		status.Customer, status.Names = state.Account(directory.Customer, bound.Customer).Name, namesOf(state, named)
		status.Released = status.State.Ended() && status.Reads == 0 && state.Released(bound.Order.Input())
		if runs := state.Runs(bound.Order.Input()); runs[len(runs)-1].Order.ID != status.ID {
			status.LatestRun, status.LatestReaders = runs[len(runs)-1].Order.ID, runs[len(runs)-1].Order.Terms.Readers
		}
	})
}

func namesOf(state *directory.State, enrollments []ident.Enrollment) map[ident.Enrollment]string {
	names := map[ident.Enrollment]string{}
	for i, name := range state.Names(enrollments) {
		names[enrollments[i]] = name
	}
	return names
}

func (c *caller) exposures(ctx context.Context, request api.ExposuresRequest) (api.ExposureList, error) {
	status, all, err := c.exposuresOf(ctx, request.Job)
	if err != nil {
		return api.ExposureList{}, err
	}
	slices.SortFunc(all, func(a, b job.Exposure) int {
		return cmp.Or(cmp.Compare(b.Groups, a.Groups), cmp.Compare(a.Owner, b.Owner))
	})
	list := api.ExposureList{Cap: status.CapInForce(), Limit: status.Limit, Owners: len(all), Exposures: all}
	if request.Top > 0 {
		list.Exposures = all[:min(request.Top, len(all))]
	}
	if c.role == directory.Operator {
		owners := make([]ident.Enrollment, min(len(list.Exposures), api.MaxPage))
		for i := range owners {
			owners[i] = all[i].Owner
		}
		c.directory.Inspect(func(state *directory.State) { list.Names = namesOf(state, owners) })
	}
	return list, nil
}

func (c *caller) results(ctx context.Context, request api.ResultsRequest) (api.ResultsPage, error) {
	return askForPage(ctx, c, request, (*caller).resultsQuery, resultsPage)
}

func (c *caller) resultsQuery(ctx context.Context, request api.ResultsRequest) (_ query, err error) {
	if request.MaxBytes <= 0 || request.MaxBytes > api.PageBytes {
		request.MaxBytes = api.PageBytes
	}
	if !request.Partial {
		err = c.awaitArchive(ctx, request.Job)
	}
	return query{Job: request.Job, Results: &request}, err
}

func resultsPage(found finding) (api.ResultsPage, error) {
	return api.ResultsPage{Page: found.Attached, Next: found.Next, More: found.More}, nil
}

func (c *caller) transcript(ctx context.Context, ref api.JobRef) (api.TranscriptHead, error) {
	if err := c.checkPass(ctx, ref.Pass); err != nil {
		return api.TranscriptHead{}, err
	}
	q := query{Steps: kernel.Entry(nil).Checkpoint(ref.Job), Checkpoint: true}
	bound, found, err := c.ask(ctx, ref.Job, q)
	if err == nil && bound.Archive != nil {
		err = c.directory.AwaitMergesSaved(ctx)
	}
	if err != nil {
		return api.TranscriptHead{}, err
	}
	give, err := c.roomForManifest(ctx, ref.Job, bound.Order.Manifest)
	if err != nil {
		return api.TranscriptHead{}, err
	}
	c.sealed = append(c.sealed, give)
	manifest, err := c.readManifest(ctx, ref.Job, bound.Order.Manifest)
	if escrow.IsLost(err) || err == nil && sha256.Sum256(manifest) != bound.Order.Manifest {
		err = c.unlessOvertaken(ctx, &bound, api.Errorf(api.Damaged, "the blob store has lost or damaged the manifest of job %s: tell the operator", ref.Job))
	}
	proof := c.signer.Prove(bound.Order.Manifest, bound.Order.Seed)
	return api.TranscriptHead{Checkpoint: found.Checkpoint, Records: found.Covered, Proof: proof, Manifest: manifest, Attest: c.attested}, err
}

func (c *caller) records(ctx context.Context, request api.RecordsRequest) (api.RecordsPage, error) {
	return askForPage(ctx, c, request, (*caller).recordsQuery, recordsPage)
}

func (c *caller) recordsQuery(ctx context.Context, request api.RecordsRequest) (query, error) {
	return query{Job: request.Job, Records: &request}, c.checkPass(ctx, request.Pass)
}

func recordsPage(found finding) (page api.RecordsPage, err error) {
	err = page.UnmarshalBinary(found.Attached)
	return page, err
}
