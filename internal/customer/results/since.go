package results

import (
	"context"
	"fmt"
	"iter"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

// A Cursor marks how far a job's rows have been read. It is text, to be saved between runs of a program.
type Cursor string

// Start is the cursor before any job's first row.
const Start Cursor = "start"

const cursorFormat = "%.8s-%d-%d"

func cursorAt(id ident.Job, at api.Position) Cursor {
	return Cursor(fmt.Sprintf(cursorFormat, id, at.Record, at.Events))
}

// Check refuses a cursor that is malformed, or another job's.
func (c Cursor) Check(id ident.Job) error {
	_, err := c.position(id)
	return err
}

func (c Cursor) position(id ident.Job) (at api.Position, err error) {
	if c == Start {
		return at, nil
	}
	if _, err := fmt.Sscanf(string(c), "%8s-%d-%d", new(string), &at.Record, &at.Events); err != nil || cursorAt(id, at) != c {
		return at, api.Errorf(api.Invalid, "%.40q is no cursor of job %.8s: give the one that the last read ended with, or %q", c, id, Start)
	}
	return at, nil
}

// News is where a read of new rows has ended.
type News struct {
	Cursor Cursor `json:"cursor"`
	// Ended tells that the job has, so that no row will follow.
	Ended bool `json:"ended"`
	// Cancelled tells that it ended early, so that some documents may have had no row.
	Cancelled bool `json:"cancelled,omitempty"`
}

// idsAtOnce is about how many bytes of the cluster's pages share one pass over the job's IDs.
const idsAtOnce = 16 << 20

// Since passes to visit the rows of the groups that this run has settled after a cursor, in the order in which it did.
// From [Start] to the end of the job that gives each such row once, after those of the documents that it kept from the cluster.
// It gives none that Finish or another run made for a document that was sent, and none again whose state a merge has changed.
// After an error, read from the same cursor again.
func (rd *Reader) Since(ctx context.Context, j *jobdir.Job, after Cursor, visit func(Label) error) (News, error) {
	at, err := after.position(j.ID())
	if err != nil {
		return News{}, err
	}
	status, err := rd.caller.Status(ctx, j.ID())
	if err == nil && after == Start && j.Input() == j {
		err = showKept(j, visit)
	}
	if err != nil {
		return News{}, err
	}
	idsEach := int(status.Terms.Documents / uint64(j.Terms().Groups)) // The folder's terms were made before the documents were counted.
	unchecked := uncheckedPlaces(j, status.Dependent)
	show := func(batch []SealedResult) error { return rd.showRows(ctx, j, batch, unchecked, visit) }
	if err := inBatches(rd.settledPages(ctx, j, &at), idsEach, show); err != nil {
		return News{}, err
	}
	return News{cursorAt(j.ID(), at), status.State.Ended(), status.State == job.Cancelled}, nil
}

func showKept(j *jobdir.Job, visit func(Label) error) error {
	return eachKept(j, func(o outcome) (err error) {
		for i := 0; i < len(o.IDs) && err == nil; i++ {
			if o.rows[i].state != elsewhere {
				err = visit(o.label(i))
			}
		}
		return err
	})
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

func (rd *Reader) showRows(ctx context.Context, j *jobdir.Job, batch []SealedResult, unchecked map[uint32]bool, visit func(Label) error) error {
	if len(batch) == 0 {
		return nil
	}
	numbers := make([]uint32, len(batch))
	for i := range batch {
		numbers[i] = batch[i].Task.Index()
	}
	ids, err := j.DocumentIDs(numbers)
	var program function.Program
	if err == nil {
		program, err = j.Program(ctx)
	}
	if err != nil {
		return err
	}
	own, whole := makerOf(j), func(context.Context) iter.Seq2[[]SealedResult, error] {
		return func(yield func([]SealedResult, error) bool) { yield(batch, nil) }
	}
	slabs := func(ctx context.Context) iter.Seq2[[]SealedResult, error] { return rd.withRecords(ctx, j.ID(), whole) }
	for result, err := range flatten(ctx, openLarge(ctx, j, slabs, program)) {
		if err != nil {
			return err
		}
		g := jobdir.Group{Place: result.Task.Index(), IDs: ids[result.Dealt.Index()]}
		o := judge(g, result, unchecked[g.Place], own)
		for i := range g.IDs {
			if err := visit(o.label(i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// settledPages yields the groups that were settled after a position, and moves that along.
func (rd *Reader) settledPages(ctx context.Context, j *jobdir.Job, at *api.Position) iter.Seq2[[]SealedResult, error] {
	return func(yield func([]SealedResult, error) bool) {
		for more := true; more; {
			reply, err := api.Settled.Call(ctx, rd.caller, api.SettledRequest{Job: j.ID(), After: *at, Partial: isPartial(ctx)})
			var page []SealedResult
			if err == nil {
				page, err = appendPage(nil, reply.Page)
			}
			for i := 0; i < len(page) && err == nil; i++ {
				err = checkIsGroup(j, page[i].Task)
			}
			if !yield(page, err) || err != nil {
				return
			}
			*at, more = reply.Next, reply.More
		}
	}
}
