package control

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"capline/internal/base/together"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// The directory's leader keeps the slices of each job in step: it gives them their rulings, ends them all once all are settled or one is cancelled,
// and has them wait while one is held. It remembers nothing that a promise rests on. A slice waits for its ruling by itself,
// and any leader works out one that bars all who must be, so a crash here costs only time. The kernel's comment has the argument.

// alignEvery is how soon the other slices follow one that is held, and alignSoon how soon a slice that waits is looked at again.
const alignEvery, alignSoon = 500 * time.Millisecond, 50 * time.Millisecond

// An aligner is the state of that work.
type aligner struct {
	// busy has each job that a goroutine keeps in step.
	busy sync.Map
	// waiting has, by whole job, the slices that wait for another's hold.
	waiting sync.Map
}

// waitingOn lists those of a shard.
func (a *aligner) waitingOn(shard ident.Shard) (ids []ident.Job) {
	for _, waiting := range a.waiting.Range {
		for _, slice := range *waiting.(*sliced) {
			if slice.Shard == shard {
				ids = append(ids, slice.Order.ID)
			}
		}
	}
	return ids
}

// alignSlices gives each sliced job a goroutine while this node leads, so that a shard that is down holds up only its own jobs.
func (s *Server) alignSlices(ctx context.Context, d *dirlog.Log) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	c := &caller{Server: s, directory: d, role: directory.Operator, seen: math.MaxUint64}
	for ctx.Err() == nil {
		pressing := d.View().Pressing
		d.Inspect(func(state *directory.State) {
			for j := range state.LiveJobs() {
				id := j.Order.Slice.Job
				if j.Order.Slice.IsZero() || j.AwaitsRegister() {
					continue
				}
				if _, begun := s.aligner.busy.LoadOrStore(id, true); !begun {
					s.aligner.waiting.Store(id, new(sliced(state.Slices(id)))) // An earlier leader may have had them wait for a hold.
					jobs.Go(func() { c.keepAligned(ctx, id) })
				}
			}
		})
		awaitNews(ctx, d, pressing, alignEvery)
	}
}

// awaitNews returns once the directory has pressing news after a version, or the time is up.
func awaitNews(ctx context.Context, d *dirlog.Log, after uint64, most time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	if d.Await(ctx, func(v *dirlog.View) bool { return v.Pressing > after }) != nil {
		<-ctx.Done()
	}
}

func (c *caller) keepAligned(ctx context.Context, id ident.Job) {
	defer c.aligner.busy.Delete(id)
	defer c.aligner.waiting.Delete(id)
	for failing := false; ctx.Err() == nil; {
		all, err := c.slicesOf(id)
		if err == nil && !all.isLive() {
			return
		}
		waits, merged := false, c.lastMerging()
		if err == nil && !c.directory.Closed() {
			waits, err = c.align(ctx, all)
		}
		if err != nil && !failing && ctx.Err() == nil && !lead.Deposed(err) {
			c.Logger.Warn("cannot keep a job's slices in step, and will keep trying", "job", id, "error", err)
		}
		failing = err != nil
		pause := alignEvery
		if waits {
			pause = alignSoon
		}
		c.awaitMerge(ctx, merged, pause)
	}
}

func (c *caller) lastMerging() (version uint64) {
	c.directory.Inspect(func(state *directory.State) { version = state.LastMerging() })
	return version
}

// awaitMerge returns once there is a merge after a version, or the time is up.
func (c *caller) awaitMerge(ctx context.Context, after uint64, most time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	for pressing := c.directory.View().Pressing; ctx.Err() == nil && c.lastMerging() == after; pressing = c.directory.View().Pressing {
		awaitNews(ctx, c.directory, pressing, most)
	}
}

// A record is what a slice answered.
type record struct{ finding }

// recordsOf takes a slice whose archive is lost for cancelled, unless it was told to finish. It can have ended in no other way.
func (c *caller) recordsOf(ctx context.Context, all sliced, merged uint64, q query) ([]record, error) {
	return eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (r record, err error) {
		if slice.Place == directory.Live {
			if err := c.directory.AwaitShard(ctx, slice.Shard, merged); err != nil {
				return r, err
			}
		}
		r.finding, err = c.askOnce(ctx, slice, q)
		if slice.Place == directory.Archived && api.CodeOf(err) == api.Damaged && !q.Exposures {
			if r.Status.State, err = job.Finished, nil; slice.Finishing == 0 {
				r.Status.State, r.Status.Reason = job.Cancelled, "one of the job's slices was cancelled"
			}
		}
		return r, err
	})
}

// align does once what a job's slices need, and reports whether one still waits for its ruling.
func (c *caller) align(ctx context.Context, all sliced) (waits bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.SlowAnswerWithin)
	defer cancel()
	var merges []roster.Merge
	var merged uint64
	var owners *directory.MergedOwners
	c.directory.Inspect(func(state *directory.State) {
		merges, merged, owners = state.Merges(), state.LastMerging(), c.mergedOwners(state)
	})
	noted, _ := c.aligner.waiting.Load(all[0].Order.ID)
	records, err := c.recordsOf(ctx, all, merged, query{})
	if err != nil {
		return false, err
	}
	if at := slices.IndexFunc(records, func(r record) bool { return r.Status.State == job.Cancelled }); at >= 0 {
		return false, c.tellRunning(ctx, all, records, func(id ident.Job) kernel.Entry { return kernel.Entry(nil).Cancel(id, records[at].Status.Reason) })
	}
	c.aligner.waiting.CompareAndSwap(all[0].Order.ID, noted, waitingFor(all, records)) // A status may have seen a later hold.
	if !slices.ContainsFunc(records, func(r record) bool { return r.AwaitsRuling }) {
		return c.finishIfSettled(ctx, all, records, len(merges))
	}
	for i, r := range records {
		if order := &all[i].Order; order.Rerun != nil && r.Status.Stored < order.Terms.Groups {
			return true, nil
		}
	}
	bars, err := c.ruling(ctx, all, records, owners, len(merges), merged)
	if errors.Is(err, errMergedSince) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return false, c.tellRunning(ctx, all, records, func(id ident.Job) kernel.Entry { return kernel.Entry(nil).Rule(id, len(merges), bars) })
}

// finishIfSettled takes records that have had so many merges, and reports whether the slices must be looked at again, since there has been another.
func (c *caller) finishIfSettled(ctx context.Context, all sliced, records []record, merges int) (again bool, _ error) {
	if slices.ContainsFunc(records, func(r record) bool { return !r.Status.Settled }) {
		return false, nil
	}
	_, err := c.directory.Commit(ctx, directory.Command{Finish: &directory.Finish{Job: all[0].Order.ID, Merges: merges}}, nil)
	if errors.Is(err, directory.ErrConflict) {
		return true, nil
	}
	return false, err
}

var errMergedSince = errors.New("there has been another merge")

// ruling reads the exposures only if the statuses show that someone may be barred, which takes a merge.
// Every slice has had the merges before it was read,
// and the directory has had no more after that, so all answered for the same owners.
func (c *caller) ruling(ctx context.Context, all sliced, records []record, owners *directory.MergedOwners, merges int, merged uint64) (_ []job.Bar, err error) {
	var ruling job.Ruling
	mayBar := func(r record) bool {
		return r.Status.LargestExposure > min(r.Status.Limit, r.Status.Terms.Cap) || len(r.Status.Overruns) > 0
	}
	if merges > 0 && slices.ContainsFunc(records, mayBar) {
		if records, err = c.recordsOf(ctx, all, merged, query{Exposures: true}); err != nil {
			return nil, err
		}
		for i, r := range records {
			ruling.Add(all[i].Order.Terms.Cap, exposuresIn(r.Exposures), r.Status.Overruns)
			var runs []directory.Job
			c.directory.Inspect(func(state *directory.State) { runs = state.Runs(all[i].Order.Input()) })
			keepLimit(&ruling, &r.finding, runs, owners)
		}
	}
	stands := false
	err = c.directory.Barrier(ctx, func(state *directory.State) { stands = len(state.Merges()) == merges })
	if err == nil && !stands {
		err = errMergedSince
	}
	bars := ruling.Bars()
	if err == nil {
		err = c.widenBars(ctx, all[0].Order.ID, bars, owners.Roster().Members)
	}
	return bars, err
}

// keepLimit bars those whom a merge has put over a slice's part of the limit. runs are all of that slice's.
// It was no merge that put an owner there if it has had none since the upload, or if an earlier run dealt so much to single owners.
func keepLimit(ruling *job.Ruling, slice *finding, runs []directory.Job, owners *directory.MergedOwners) {
	part, merged := slice.Status.Limit, owners.MergedSince(&runs[0])
	for _, run := range runs {
		if run.Archive != nil && run.Archive.Status != nil {
			part = max(part, run.Archive.Status.Limit)
		}
	}
	ruling.KeepLimit(part, exposuresIn(slice.Exposures), func(e ident.Enrollment) bool { return merged[owners.Roster().Owner(e)] })
}

// widenBars counts a forbidden reader's groups as the job's status does, so that a merge which adds to them holds the job again.
func (c *caller) widenBars(ctx context.Context, run ident.Job, bars []job.Bar, members func(ident.Enrollment) []ident.Enrollment) error {
	for i, bar := range bars {
		if bar.Forbidden {
			groups, err := c.givenUnderTags(ctx, run, members(bar.Owner))
			if err != nil {
				return err
			}
			bars[i].Groups = max(bar.Groups, uint32(len(groups)))
		}
	}
	return nil
}

// tellRunning commits steps at each slice that has not ended.
func (c *caller) tellRunning(ctx context.Context, all sliced, records []record, steps func(ident.Job) kernel.Entry) error {
	var tellings []func() error
	for i, r := range records {
		if !r.Status.State.Ended() {
			tellings = append(tellings, func() error {
				_, err := c.askShard(ctx, &all[i], steps(all[i].Order.ID))
				return err
			})
		}
	}
	return together.Do(tellings...)
}

// waitingFor leaves out the slices that are held themselves, so that each goes on looking whether it still must be.
func waitingFor(all sliced, records []record) *sliced {
	var waiting sliced
	if slices.ContainsFunc(records, func(r record) bool { return jobstatus.StopsOthers(&r.Status) }) {
		for i, r := range records {
			if r.Status.State == job.Running {
				waiting = append(waiting, all[i])
			}
		}
	}
	return &waiting
}
