package client

import (
	"context"
	"crypto/sha256"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

const followEvery = 250 * time.Millisecond

// Plan says whether the owners seen in the last day are enough for a job of so many groups. It changes nothing.
func (c *Client) Plan(ctx context.Context, groups int, options jobdir.Options) (Plan, error) {
	return c.PlanSized(ctx, groups, 0, options)
}

// PlanSized is Plan for documents of so many bytes in all, since a machine needs memory for a group beside the function's.
func (c *Client) PlanSized(ctx context.Context, groups int, bytes int64, options jobdir.Options) (Plan, error) {
	terms, err := options.Terms(groups)
	if err != nil {
		return Plan{}, err
	}
	return api.Plan.Call(ctx, c.caller, api.PlanRequest{Terms: terms, InputBytes: uint64(max(0, bytes)), Cores: true})
}

// Jobs lists the customer's jobs, oldest first. For an operator it lists everyone's.
func (c *Client) Jobs(ctx context.Context) ([]JobStatus, error) {
	return c.caller.Jobs(ctx)
}

// Status returns where a job stands.
func (c *Client) Status(ctx context.Context, id JobID) (JobStatus, error) {
	return c.caller.Status(ctx, id)
}

// Exposures returns the top owners by how much of a job they could read, or all of them if top is zero.
func (c *Client) Exposures(ctx context.Context, id JobID, top int) (ExposureList, error) {
	return api.Exposures.Call(ctx, c.caller, api.ExposuresRequest{Job: id, Top: top})
}

// Follow yields a job's status a few times a second, until the job has ended or after an error.
func (c *Client) Follow(ctx context.Context, id JobID) iter.Seq2[JobStatus, error] {
	return func(yield func(JobStatus, error) bool) {
		for {
			status, err := c.Status(ctx, id)
			if !yield(status, err) || err != nil || status.State.Ended() {
				return
			}
			if !sleep.For(ctx, followEvery) {
				yield(status, ctx.Err())
				return
			}
		}
	}
}

// Wait returns once a job has ended, or is held until the customer resumes or cancels it.
// It waits out a lack of owners, since that hold lifts by itself.
func (c *Client) Wait(ctx context.Context, id JobID) (status JobStatus, err error) {
	for status, err = range c.Follow(ctx, id) {
		if status.State == Held && status.Hold != job.HoldOwners {
			break
		}
	}
	return status, err
}

// Cancel ends a job and keeps the results so far. It leaves a job that has already ended as it is.
func (c *Client) Cancel(ctx context.Context, id JobID) (JobStatus, error) {
	return api.Cancel.Call(ctx, c.caller, api.JobRef{Job: id})
}

// Resume answers the hold of a status that had this Notice, and no later one. It never raises the cap.
func (c *Client) Resume(ctx context.Context, id JobID, notice uint32) (JobStatus, error) {
	return api.Resume.Call(ctx, c.caller, api.ResumeRequest{Job: id, Notice: notice})
}

// GiveUp is Resume for a job that is held for its parked tasks. They end with no result, and [Client.Finish] can run them.
func (c *Client) GiveUp(ctx context.Context, id JobID, notice uint32) (JobStatus, error) {
	return api.Resume.Call(ctx, c.caller, api.ResumeRequest{Job: id, Notice: notice, GiveUp: true})
}

// recordStreams is how many pages of a transcript travel at once, since each is copied and sealed at several servers in turn.
const recordStreams = 4

// A Transcript is the record of a job's draws, charges, verdicts and merges, as far as its checkpoint covers it.
type Transcript struct {
	Head    TranscriptHead
	Records [][]byte
	// Later has the other slices of a job that the cluster has cut into some. Head and Records are then the first slice's.
	Later []Transcript
}

// Transcript fetches all that an audit of a job needs. It checks only that the keys are those that the token pins.
// A reissued token needs the customer's key too, which is in a [Client.SharedLogin] and in [Options.SentDir].
func (c *Client) Transcript(ctx context.Context, id JobID) (Transcript, error) {
	return withPass(ctx, c, func(pass ident.Hash) (Transcript, error) { return c.transcript(ctx, id, pass) })
}

func (c *Client) transcript(ctx context.Context, id JobID, pass ident.Hash) (Transcript, error) {
	head, err := api.Transcript.Call(ctx, c.caller, api.JobRef{Job: id, Pass: pass})
	if err != nil {
		return Transcript{}, err
	}
	if api.AttestPin(head.Attest) != c.caller.Token().Cluster.Attest {
		return Transcript{}, api.Errorf(Damaged, "the transcript is signed with other keys than the token names: do not rely on it, and tell the operator")
	}
	var shares [recordStreams][][]byte
	streams, ctx := errgroup.WithContext(ctx)
	for i := range shares {
		streams.Go(func() (err error) {
			shares[i], err = c.records(ctx, id, pass, head.Records*i/recordStreams, head.Records*(i+1)/recordStreams)
			return err
		})
	}
	named := laterSlices(id, head.Manifest)
	later := append([]Transcript(nil), make([]Transcript, len(named))...)
	for i, slice := range named {
		streams.Go(func() (err error) {
			later[i], err = c.transcript(ctx, slice.Job, pass)
			return err
		})
	}
	if err := streams.Wait(); err != nil {
		return Transcript{}, err
	}
	return Transcript{Head: head, Records: slices.Concat(shares[:]...), Later: later}, nil
}

// laterSlices leaves it to the audit to find a manifest malformed, or another job's.
func laterSlices(id JobID, manifest []byte) []pack.Source {
	if m, err := pack.DecodeManifest(manifest, sha256.Sum256(manifest)); err == nil && m.Job == id {
		return m.Later
	}
	return nil
}

func (c *Client) records(ctx context.Context, id JobID, pass ident.Hash, from, to int) (records [][]byte, err error) {
	for from < to {
		page, err := api.Records.Call(ctx, c.caller, api.RecordsRequest{Job: id, From: from, To: to, Pass: pass})
		if err != nil {
			return nil, err
		}
		if len(page.Records) == 0 {
			return nil, api.Errorf(Damaged, "the cluster signed record %d of the transcript, but does not have it", from+1)
		}
		records, from = append(records, page.Records...), from+len(page.Records)
	}
	return records, nil
}

// A Given is what one owner was given of a job's documents.
type Given = api.Given

// GivenTo returns the groups that an owner, by its name or number, was given in any run of a job's documents.
// Digits that are one owner's name and another's number are Invalid, and "number:17" is always a number.
// [Job.DocumentIDs] names their documents.
func (c *Client) GivenTo(ctx context.Context, id JobID, owner string) (Given, error) {
	return withPass(ctx, c, func(pass ident.Hash) (Given, error) {
		return api.GivenTo.Call(ctx, c.caller, api.GivenRequest{Job: id, Owner: owner, Pass: pass})
	})
}

// Reruns returns the jobs that need one, since they run its documents again or complete its results, latest first.
func (c *Client) Reruns(ctx context.Context, id JobID) (needing []JobID, _ error) {
	jobs, err := c.Jobs(ctx)
	for _, j := range jobs {
		if j.Rerun != nil && (j.Rerun.Input == id || j.Rerun.Completes == id || slices.Contains(needing, j.Rerun.Completes)) {
			needing = slices.Insert(needing, 0, j.ID)
		}
	}
	return needing, err
}

// withPass makes a call, and makes it again with the pass if the cluster asks for that.
func withPass[R any](ctx context.Context, c *Client, call func(pass ident.Hash) (R, error)) (R, error) {
	reply, err := call(ident.Hash{})
	if api.CodeOf(err) != api.NeedsPass {
		return reply, err
	}
	pass, err := c.engine.Pass(ctx)
	if err != nil {
		return reply, err
	}
	return call(pass)
}
