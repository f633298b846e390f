package results

import (
	"context"
	"iter"
	"slices"
	"time"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

// News is where a read of new rows has ended.
type News struct {
	Cursor Cursor `json:"cursor"`
	// Ended tells that the job has, so that no row will follow.
	Ended bool `json:"ended"`
	// Cancelled tells that it ended early, so that some documents may have had no row.
	Cancelled bool `json:"cancelled,omitempty"`
	// Stale tells that the job has ended, and that the rows from Start up to here are not those that it has now: a merge,
	// Finish or a restore has changed some since they were given. Read from Start again.
	Stale bool `json:"stale,omitempty"`
}

// idsAtOnce is about how many bytes of the cluster's pages share one pass over the job's IDs.
const idsAtOnce = 16 << 20

// Since passes to visit the rows of the groups that this run has settled after a cursor, in the order in which it did, which never changes.
// Those of the documents that it kept from the cluster come first, and those that only Finish or an earlier run made come when it has ended.
// From [Start] to the end of the job each document's row comes once, as Labels gives it then. If any has changed by the end, the News is Stale.
// After an error, read from the same cursor again.
func (rd *Reader) Since(ctx context.Context, j *jobdir.Job, after Cursor, visit func(Label) error) (News, error) {
	if err := after.Check(j.ID()); err != nil {
		return News{}, err
	}
	alone, err := rd.BatchesOf(ctx, []*jobdir.Job{j})
	if err != nil {
		return News{}, err
	}
	return rd.sinceAmong(ctx, alone, j, after, visit)
}

func (rd *Reader) sinceAmong(ctx context.Context, batches *Batches, j *jobdir.Job, after Cursor, visit func(Label) error) (News, error) {
	at, err := after.bookmark(j.ID())
	if err != nil {
		return News{}, err
	}
	if err := j.Slicer().LearnCut(ctx, rd.caller); err != nil {
		return News{}, err
	}
	all := j.Slices()
	if after == Start {
		at.positions = make([]api.Position, len(all))
	} else if len(at.positions) != len(all) {
		return News{}, after.errForeign(j.ID())
	}
	f := &follower{Reader: rd, job: j, bookmark: at, visit: visit, began: time.Now(), batches: batches}
	f.show = f.batches.updating(ctx, j, f.showAsItIs)
	f.status, err = rd.caller.Status(ctx, j.ID())
	if err == nil && after == Start {
		err = eachKept(ctx, j, rd.newDoubts(ctx), f.show)
	} else if err == nil && at.isShort {
		err = f.doubtEarlierRows(ctx)
	}
	if err != nil {
		return News{}, err
	}
	idsEach := int(f.status.Terms.Documents / uint64(max(1, j.Terms().Groups))) // The folder's terms were made before the documents were counted.
	news := News{Ended: f.status.State.Ended(), Cancelled: f.status.State == job.Cancelled}
	err = inBatches(rd.settledInOrder(ctx, j, f.positions, news.Ended), idsEach, func(batch []SealedResult) error { return f.showSettled(ctx, batch) })
	if err == nil && news.Ended {
		news.Stale, err = f.end(ctx)
	}
	if err != nil {
		return News{}, err
	}
	news.Cursor = f.cursor(j.ID())
	return news, nil
}

// A follower is one read of new rows.
type follower struct {
	*Reader
	bookmark
	job     *jobdir.Job
	status  api.JobStatus
	began   time.Time
	visit   func(Label) error
	batches *Batches
	// show is showAsItIs for an outcome that a later batch may have put out of date.
	show func(outcome) error
}

// due yields the documents whose rows a follower is given. One that was sent and has no result gets none.
func (o outcome) due(yield func(int) bool) {
	for i := range o.IDs {
		if state := o.rows[i].state; state != elsewhere && (state != Pending || o.Kept) && !yield(i) {
			return
		}
	}
}

func (f *follower) showAsItIs(o outcome) error {
	for i := range o.due {
		f.given += o.trace(i, f.job.ID())
		if err := f.visit(o.label(i)); err != nil {
			return err
		}
	}
	return nil
}

// doubtEarlierRows makes the read stale if the job has rows in doubt that an earlier release gave as sound.
func (f *follower) doubtEarlierRows(ctx context.Context) error {
	if f.job.Terms().Function.IsBuiltIn() {
		return nil
	}
	return f.eachOutcome(ctx, f.job, f.job.Contents().GroupsSoFar(), func(o outcome) error {
		if slices.ContainsFunc(o.rows, func(r row) bool { return r.state == Apart || r.state == Unmatched }) {
			f.given++
		}
		return nil
	})
}

// end shows, once, the rows of the groups that the run has left unsettled. It then compares all that was given with all that there is.
func (f *follower) end(ctx context.Context) (stale bool, _ error) {
	var all uint64
	others, err := hasRowsFromElsewhere(f.job)
	if err == nil && (others || len(f.status.Dependent)+len(f.status.Disputed) > 0 || f.batches.changesRows(f.job)) {
		err = f.eachOutcome(ctx, f.job, f.job.Contents().GroupsSoFar(), f.batches.updating(ctx, f.job, func(o outcome) error {
			for i := range o.due {
				all += o.trace(i, f.job.ID())
			}
			if f.closed || o.settled || o.Kept {
				return nil
			}
			return f.showAsItIs(o)
		}))
	}
	f.closed = true
	return all != f.given || f.settled > f.status.Accepted+f.status.Failed, err
}

// resultBytes is about what a result takes in memory beside its sealed bytes, and idBytes what each of its IDs does.
const resultBytes, idBytes = 128, 32

// inBatches shows the pages' results, which have so many IDs each, about idsAtOnce bytes at a time.
func inBatches(pages iter.Seq2[[]SealedResult, error], idsEach int, show func([]SealedResult) error) error {
	var batch []SealedResult
	size := 0
	for page, err := range pages {
		for i := 0; i < len(page) && err == nil; i++ {
			size += len(page[i].Sealed) + resultBytes + idBytes*idsEach
			if batch = append(batch, page[i]); size >= idsAtOnce {
				batch, size, err = nil, 0, show(batch)
			}
		}
		if err != nil {
			return err
		}
	}
	return show(batch)
}

func (f *follower) showSettled(ctx context.Context, batch []SealedResult) error {
	if len(batch) == 0 {
		return nil
	}
	j, numbers := f.job, make([]uint32, len(batch))
	for i := range batch {
		numbers[i] = batch[i].Task.Index()
	}
	ids, err := j.Contents().DocumentIDs(numbers)
	var program function.Program
	if err == nil {
		program, err = j.Code().Program(ctx)
	}
	if err != nil {
		return err
	}
	own, err := runAfter(ctx, j, f.status, f.began)
	if err != nil {
		return err
	}
	earlier, err := f.earlierOutcomes(ctx, numbers)
	if err != nil {
		return err
	}
	whole := func(context.Context) iter.Seq2[[]SealedResult, error] {
		return func(yield func([]SealedResult, error) bool) { yield(batch, nil) }
	}
	slabs := func(ctx context.Context) iter.Seq2[[]SealedResult, error] {
		return f.withRecords(ctx, j.Slices(), fetchingBytes, whole)
	}
	for result, err := range flatten(ctx, openLarge(ctx, j, slabs, program)) {
		if err != nil {
			return err
		}
		g := jobdir.Group{Place: result.Task.Index(), IDs: ids[result.Dealt.Index()]}
		o, err := own.outcome(ctx, g, &result, earlier[g.Place])
		f.settled++
		if err == nil {
			err = f.show(o)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// earlierOutcomes returns, by their places, those of some groups in the job that this one completes.
func (f *follower) earlierOutcomes(ctx context.Context, numbers []uint32) (map[uint32]*outcome, error) {
	found := map[uint32]*outcome{}
	if f.job.Completes() == nil {
		return found, nil
	}
	for _, number := range numbers {
		found[f.job.InputGroup(number)] = nil
	}
	return found, f.eachOutcome(ctx, f.job.Completes(), f.job.Contents().GroupsSoFar(), func(o outcome) error {
		if _, wanted := found[o.Place]; wanted {
			found[o.Place] = &outcome{rows: o.rows}
		}
		return nil
	})
}
