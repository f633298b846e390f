package control

import (
	"context"
	"encoding/json"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"capline/internal/base/headway"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	// fanOut is how many jobs one call reads at once. In a page, a job counts once more for each groupsPerSeat, since its findings grow with those.
	fanOut, groupsPerSeat = 256, 100_000
	// pageTime is how long a page goes on beginning jobs. It bounds the work that a new leader or a broken line can undo.
	pageTime = 10 * time.Second
)

// visibleJobs yields the jobs and slices that the caller sees, oldest first.
func (c *caller) visibleJobs(state *directory.State) iter.Seq[*directory.Job] {
	jobs := state.AllJobs()
	if c.role == directory.Customer {
		jobs = state.JobsBy(c.id)
	}
	return func(yield func(*directory.Job) bool) {
		jobs(func(j *directory.Job) bool { return j.AwaitsRegister() || !c.sees(j) || yield(j) })
	}
}

// eachJob visits jobs side by side. It begins no more after an error, or once ctx has ended.
func eachJob[T any](ctx context.Context, ids []ident.Job, visit func(context.Context, ident.Job) (T, error)) ([]T, error) {
	values := make([]T, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fanOut)
	for i, id := range ids {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				values[i], err = visit(ctx, id)
			}
			return err
		})
	}
	return values, group.Wait()
}

// A listed job waits for its turn in a page.
type listed struct {
	id     ident.Job
	groups uint32
}

func listedOf(j *directory.Job) listed {
	return listed{j.Order.ID, j.Order.Slice.Whole(j.Order.Terms).Groups}
}

// fillPage visits the first of some jobs side by side, and at least one. It begins no more once those that are done have a page's bytes,
// pageTime has passed or ctx has ended. Each that is done is headway.
func fillPage[T any](ctx context.Context, jobs []listed, visit func(context.Context, ident.Job) (_ T, bytes int, _ error)) ([]T, error) {
	values, begun, start := make([]T, len(jobs)), 0, time.Now()
	seats := semaphore.NewWeighted(fanOut)
	var bytes atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for i, j := range jobs {
		weight := int64(min(1+j.groups/groupsPerSeat, fanOut))
		// Those that are seated end with ctx, and so make room.
		_ = seats.Acquire(context.WithoutCancel(ctx), weight)
		if i > 0 && (ctx.Err() != nil || bytes.Load() >= api.PageBytes || time.Since(start) >= pageTime) {
			break
		}
		begun++
		group.Go(func() error {
			defer seats.Release(weight)
			value, size, err := visit(ctx, j.id)
			values[i] = value
			bytes.Add(int64(size))
			headway.Note(ctx)
			return err
		})
	}
	return values[:begun], group.Wait()
}

func (c *caller) jobs(ctx context.Context, request api.JobsRequest) (api.JobList, error) {
	// Deleted jobs keep their places in the order, so a deletion between two pages skips nothing.
	var jobs []listed
	skip, more := request.Skip, false
	c.directory.Inspect(func(state *directory.State) {
		for j := range c.visibleJobs(state) {
			switch {
			case j.Order.Slice.Index > 0:
			case skip > 0:
				skip--
			case len(jobs) < api.MaxJobsPage:
				jobs = append(jobs, listedOf(j))
			default:
				more = true
				return
			}
		}
	})
	if skip != 0 {
		return api.JobList{}, api.Errorf(api.Invalid, "there is no page of jobs at %d", request.Skip)
	}
	// Once nothing moves, the jobs in hand are listed with their problems, so that one dead shard does not hide the rest.
	ctx, cancel := headway.Within(ctx, rpc.AnswerWithin)
	defer cancel()
	statuses, err := fillPage(mesh.FollowHeadway(ctx), jobs, func(ctx context.Context, id ident.Job) (api.JobStatus, int, error) {
		status, err := c.statusAfter(ctx, id, nil)
		switch {
		case api.CodeOf(err) == api.NotFound:
			return api.JobStatus{}, 0, nil
		case err != nil && !lead.Deposed(err):
			status.Problem, err = err.Error(), nil
		}
		return status, encodedBytes(status), err
	})
	var list api.JobList
	if more || len(statuses) < len(jobs) {
		list.Next = request.Skip + len(statuses)
	}
	list.Jobs = slices.DeleteFunc(statuses, func(s api.JobStatus) bool { return s.Customer == "" })
	return list, err
}

// encodedBytes is what a status takes in a reply.
func encodedBytes(status api.JobStatus) int {
	lists := status.PackFindings(nil)
	rest, _ := json.Marshal(status) // The reply reports any error.
	return len(lists) + len(rest)
}
