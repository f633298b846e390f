package control

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A query reads one job at its shard's leader, which answers in the same way whether the job is live or archived.
type query struct {
	Job   ident.Job
	Shard ident.Shard
	// Archive is set if the job is archived, and then Merges is how many merges the answer must count.
	Archive *directory.Archive
	Merges  int
	// kept tells that the archive's own status has them all.
	kept bool
	// Steps are committed first, and so is what Resume calls for, if the job is live.
	Steps  []byte
	Resume *api.ResumeRequest
	// Consent is a hold of another slice of the job, which the customer has chosen to go on from.
	Consent job.Hold `json:",omitempty"`
	// Wait stops a slice from dealing, since its job is held in another.
	Wait bool `json:",omitempty"`
	// RecordBytes, if set, is the usual size of the groups that Steps store.
	RecordBytes uint64
	// Checked is a version at which the caller's token worked. The cluster's own steps need none.
	Checked uint64

	// At most one of these is set.
	Exposures  bool
	Checkpoint bool
	Results    *api.ResultsRequest
	Settled    *api.SettledRequest
	Instalment bool `json:",omitempty"`
	Records    *api.RecordsRequest
	Preview    roster.Merge
	GivenTo    []ident.Enrollment
	// WrappedSecret is answered only for a job that has not ended. The directory has dropped its own copy.
	WrappedSecret bool

	// PreviewTags are those that the owner would have. Inherited limits GivenTo to what earlier runs gave, and Own to what this one did.
	PreviewTags    job.Tags `json:",omitempty"`
	Inherited, Own bool     `json:",omitempty"`
}

type finding struct {
	// Missing tells that the shard does not hold the job, which has moved since the directory was read.
	Missing bool
	// Unchecked tells that the shard has heard of a token that ended after the version Checked.
	Unchecked bool
	// Status comes with every answer but a page.
	Status job.Status
	// A slice may await its ruling. Its Bars come with the Exposures.
	AwaitsRuling  bool       `json:",omitempty"`
	Bars          []job.Bar  `json:",omitempty"`
	Instalment    instalment `json:",omitzero"`
	Exposures     directory.Tally
	Checkpoint    []byte
	Covered       int
	Effect        job.MergeEffect
	Grants        archive.Grants `json:",omitempty"`
	WrappedSecret []byte         `json:",omitempty"`
	// The attachment is a page of records, or one of results, which More and either Next, or Reached and Starts, go with.
	rpc.Attachment
	Next    ident.Task
	Reached api.Position
	Starts  []api.InstalmentStart `json:",omitempty"`
	More    bool
}

// find looks up a job that the caller may know of. Another customer's is answered just as one that never existed.
func (c *caller) find(id ident.Job) (bound directory.Job, merges int, err error) {
	var exists bool
	c.directory.Inspect(func(state *directory.State) {
		bound, exists = state.Job(id)
		merges = state.RegisterMergeCount()
	})
	if !exists || !c.sees(&bound) {
		return directory.Job{}, 0, errNoJob(id)
	}
	return bound, merges, nil
}

func errNoJob(id ident.Job) error {
	return api.Errorf(api.NotFound, "there is no job %s: `capline jobs` lists yours", id)
}

func (c *caller) sees(j *directory.Job) bool {
	return j.Bound <= c.seen && (c.role == directory.Operator || c.role == directory.Customer && j.Customer == c.id)
}

// ask runs a query on one of the caller's jobs, wherever it is. Every read of a job comes through here.
func (c *caller) ask(ctx context.Context, id ident.Job, q query) (directory.Job, finding, error) {
	for {
		bound, err := c.aim(id, &q)
		if err != nil {
			return bound, finding{}, err
		}
		if found, answered, err := q.answerFromDirectory(&bound); answered {
			return bound, found, err
		}
		if err := c.awaitAimed(ctx, &bound, &q); err != nil {
			return bound, finding{}, err
		}
		found, err := c.sendQuery(ctx, q)
		if !found.Missing && !found.Unchecked && api.CodeOf(err) != api.Damaged {
			return bound, found, err
		}
		var now directory.Job
		if err := c.directory.Barrier(ctx, func(state *directory.State) { now, _ = state.Job(id) }); err != nil {
			return bound, finding{}, err
		}
		if found.Missing {
			err = api.Errorf(api.Damaged, "shard %d should hold job %s and does not: tell the operator", bound.Shard, id)
		}
		if now.Place == bound.Place && !found.Unchecked {
			return bound, finding{}, err
		}
	}
}

// aim tells a query where one of the caller's jobs is now.
func (c *caller) aim(id ident.Job, q *query) (directory.Job, error) {
	bound, merges, err := c.find(id)
	if err != nil {
		return bound, err
	}
	q.Job, q.Shard, q.Archive, q.Merges, q.kept = id, bound.Shard, bound.Archive, merges, false
	if bound.Archive != nil && q.statusOnly() {
		var owners *directory.MergedOwners
		c.directory.Inspect(func(state *directory.State) { owners = c.mergedOwners(state) })
		q.kept = owners.KeptStatusStands(&bound)
	}
	return bound, nil
}

// awaitAimed returns once a job's shard can answer a query, which it dates by the caller's token.
func (c *caller) awaitAimed(ctx context.Context, bound *directory.Job, q *query) (err error) {
	needed := bound.Bound
	if bound.Place == directory.Live {
		c.directory.Inspect(func(state *directory.State) { needed = max(needed, state.LastInheriting()) })
	}
	if err = c.directory.AwaitShard(ctx, bound.Shard, needed); err == nil {
		q.Checked, err = c.directory.Admitted(ctx)
	}
	return err
}

// askShard commits the cluster's own steps at a live job's shard, and returns the job's status, or nil if it has left.
func (s *Server) askShard(ctx context.Context, j *directory.Job, steps kernel.Entry) (*job.Status, error) {
	found, err := s.sendQuery(ctx, query{Job: j.Order.ID, Shard: j.Shard, Steps: steps})
	if err != nil || found.Missing {
		return nil, err
	}
	return &found.Status, nil
}

const lostReason = job.RestoredFrom + " that did not have this job's results"

// answerFromDirectory answers the queries that need no shard.
func (q *query) answerFromDirectory(bound *directory.Job) (found finding, answered bool, err error) {
	switch {
	case bound.Place.Gone():
		return found, true, errDeleted(q.Job)
	case bound.Place == directory.Lost && q.statusOnly():
		return finding{Status: job.Status{State: job.Cancelled, Reason: lostReason, Terms: bound.Order.Terms}}, true, nil
	case bound.Place == directory.Lost && (q.Results != nil || q.Settled != nil || q.Instalment): // It has none, and `finish` can run every group.
		return finding{Reached: cmp.Or(q.Settled, new(api.SettledRequest)).After}, true, nil
	case bound.Place == directory.Lost:
		return found, true, api.Errorf(api.NotFound, lostReason)
	// An earlier release kept the status of a broken upload as if nobody were over its share.
	case q.statusOnly() && q.kept && q.Archive.Status.LargestExposure <= q.Archive.Status.CapInForce():
		return finding{Status: *q.Archive.Status}, true, nil
	}
	return found, false, nil
}

func (q *query) statusOnly() bool {
	return !q.Exposures && !q.Checkpoint && q.Results == nil && q.Settled == nil && !q.Instalment && q.Records == nil && q.Preview == nil && q.GivenTo == nil
}

func (s *Server) serveQuery(ctx context.Context, q query) (found finding, err error) {
	sh, err := s.shards.Leading(q.Shard)
	if err != nil {
		return found, err
	}
	if q.Checked != 0 && (q.Steps != nil || q.Resume != nil || q.Consent != "") {
		sh = s.fences.Guard(sh, q.Checked)
	}
	var transcript [][]byte
	if q.Archive != nil {
		if status, known := s.Archives.Status(q.Archive, q.Merges); known && q.statusOnly() {
			return finding{Status: status}, nil
		}
		read := s.Archives.Read
		if q.statusOnly() || q.Preview != nil || q.Exposures {
			read = s.Archives.Glance
		}
		err = read(ctx, q.Archive, q.Merges, func(j *kernel.Job) { found, transcript = q.read(j, jobstatus.Of) })
	} else if err = resume(ctx, sh, q.Resume); err == nil {
		found, transcript, err = q.readLive(ctx, sh)
	}
	switch {
	case errors.Is(err, dirlog.ErrEndedSince):
		return finding{Unchecked: true}, nil
	case err != nil || found.Missing:
	case q.Checkpoint:
		return s.signCheckpoint(ctx, q, found, transcript)
	case q.Records != nil:
		found.Attached, err = pageOfRecords(transcript, q.Records)
	}
	return found, err
}

// readLive waits until the leader knows whether the job is held, or a new one would show a held job as running.
func (q *query) readLive(ctx context.Context, sh lead.Shard) (found finding, transcript [][]byte, err error) {
	for steps, known := q.Steps, false; !known && err == nil; steps = nil {
		err = sh.Do(ctx, steps, func(k *kernel.Kernel, p *policy.Policy) {
			p.NoteRecords(q.Job, q.RecordBytes)
			p.Consent(q.Job, q.Consent)
			if q.Wait {
				p.Wait(q.Job)
			}
			j := k.Job(q.Job)
			found.Missing, known = j == nil, j == nil || p.Knows(j.View())
			if known && j != nil {
				found, transcript = q.read(j, func(j *kernel.Job) job.Status { return jobstatus.WithBounds(p, j) })
			}
		})
	}
	return found, transcript, err
}

// resume returns once the answer is in the log, under whichever policy it came to.
func resume(ctx context.Context, sh lead.Shard, r *api.ResumeRequest) (err error) {
	var steps kernel.Entry
	for answer := policy.Repeat; r != nil && answer == policy.Repeat && err == nil; {
		err = sh.Do(ctx, nil, func(k *kernel.Kernel, p *policy.Policy) {
			if answer = p.Resume(r.Job, r.Notice, r.GiveUp); answer == policy.ForKernel {
				steps = steps.Resume(r.Job, k.Job(r.Job).Findings())
			}
		})
	}
	if err == nil && steps != nil {
		err = sh.Do(ctx, steps, nil)
	}
	return err
}

// read holds up the shard's apply goroutine, so it only copies. The transcript's records are immutable.
func (q *query) read(j *kernel.Job, status func(*kernel.Job) job.Status) (found finding, transcript [][]byte) {
	switch {
	case q.Results != nil:
		found.Attached, found.Next, found.More = j.Results(q.Results.From, q.Results.MaxBytes)
		return found, nil
	case q.Settled != nil:
		page := settledAfter(j, q.Settled)
		found.Attached, found.Reached, found.More, found.Starts = page.Page, page.Next, page.More, page.Starts
		return found, nil
	case q.Instalment:
		return finding{Instalment: instalmentOf(j)}, nil
	case q.Checkpoint && j.Ended():
		ended := status(j)
		return finding{Status: job.Status{State: ended.State, Reason: ended.Reason}}, j.Transcript()
	case q.Records != nil, q.Checkpoint:
		return found, j.Transcript()
	case q.Exposures:
		found.Exposures, found.Bars = tallyOf(j.Exposures()), slices.Clone(j.Bars())
	case q.GivenTo != nil:
		from, to := 0, j.Attempts()
		if q.Inherited {
			to = j.InheritedAttempts()
		} else if q.Own {
			from = j.InheritedAttempts()
		}
		found.Grants = archive.GrantsIn(j, from, to, func(e ident.Enrollment) bool { return isAmong(q.GivenTo, e) })
	case q.WrappedSecret && !j.Ended():
		found.WrappedSecret = slices.Clone(j.Order().WrappedSecret)
	case q.Preview != nil:
		found.Effect = j.PreviewMerge(q.Preview, q.PreviewTags)
	}
	found.Status, found.AwaitsRuling = status(j), j.AwaitsRuling()
	return found, nil
}

func pageOfRecords(transcript [][]byte, r *api.RecordsRequest) ([]byte, error) {
	if r.From < 0 || r.From > r.To || r.To > len(transcript) {
		return nil, api.Errorf(api.Invalid, "records %d to %d are not among the transcript's %d", r.From, r.To, len(transcript))
	}
	end := r.From
	for size := 0; end < r.To && size < api.PageBytes; end++ {
		size += len(transcript[end])
	}
	return api.RecordsPage{Records: transcript[r.From:end]}.MarshalBinary()
}
