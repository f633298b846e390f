package results

import (
	"context"
	"time"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// A run is what one job's status and folder add to its results. Every way of reading gets its rows from [run.outcome].
type run struct {
	job *jobdir.Job
	// program is nil if the run is given no results.
	program    function.Program
	own        *maker
	kin        kin
	local      jobdir.LocalResults
	kept       []jobdir.Group
	unchecked  map[uint32]bool
	unreadable map[uint32][]jobdir.Unreadable
	// doubts may be nil.
	doubts doubts
}

// runInFolder knows nothing of the cluster. It refuses a folder that lacks the kept groups, before any row is shown.
func runInFolder(j *jobdir.Job) (r *run, err error) {
	r = &run{job: j, own: makerOf(j), kin: kinOf(j), unchecked: map[uint32]bool{}}
	r.local, err = j.Local().LocalResults()
	if err == nil {
		r.kept, err = j.Contents().KeptGroups(r.local)
	}
	if err == nil {
		r.unreadable, err = j.Reading().Unreadables()
	}
	return r, err
}

// runAfter must follow the fetching of the results that it will be given, which began at some time.
func runAfter(ctx context.Context, j *jobdir.Job, status api.JobStatus, began time.Time) (*run, error) {
	if err := j.AwaitSaving(ctx, began); err != nil {
		return nil, err
	}
	r, err := runInFolder(j)
	if err == nil {
		r.program, err = j.Code().Program(ctx)
	}
	for _, task := range status.Dependent {
		if !task.IsCombine() {
			r.unchecked[j.InputGroup(task.Index())] = true
		}
	}
	return r, err
}

// outcome works out a group's rows from the run's result, the outcome in the job that it completes, and what was made
// on this machine. Either of the first two may be nil.
func (r *run) outcome(ctx context.Context, g jobdir.Group, result *Result, earlier *outcome) (o outcome, err error) {
	if result == nil {
		o = without(g, exchange.NoFailure)
	} else if o, err = r.judge(ctx, g, result); err != nil {
		return o, err
	}
	o.settled = result != nil
	if earlier != nil {
		o.joinEarlier(r.job.Record(), earlier.whole())
	}
	err = r.addLocal(ctx, &o)
	o.markUnreadable(r.unreadable[g.Place])
	o.setBesideAside()
	return o, err
}

func (r *run) judge(ctx context.Context, g jobdir.Group, result *Result) (outcome, error) {
	if result.Failure != exchange.NoFailure {
		return without(g, result.Failure), nil
	}
	records, state := result.records, Accepted
	switch {
	case len(records) == 0 || g.IDs != nil && len(records) != len(g.IDs):
		return without(g, exchange.BadOutput), nil
	case result.Disputed:
		state = Disputed
	case r.unchecked[g.Place]:
		state = Unchecked
	}
	if unmatched, err := function.IsUnmatched(ctx, r.program, result.Plain); err != nil {
		return outcome{}, err
	} else if unmatched {
		state = Unmatched
	}
	o, err := outcome{Group: g, rows: make([]row, len(records)), combined: result.Plain, records: records}, r.kin.mark(r.program, g.IDs, records)
	for i, record := range records {
		o.rows[i] = rowOf(record, state, r.own)
	}
	return o, err
}

// addLocal lets a sound local row stand, since it was saved only while its document had no other.
func (r *run) addLocal(ctx context.Context, o *outcome) error {
	for _, saved := range r.local[o.Place] {
		result, err := saved.Read()
		if err != nil {
			return err
		} else if len(result.Records) != len(o.IDs) || result.IDs != 0 && result.IDs != checksumOfIDs(o.IDs) {
			continue
		}
		if !result.Marked {
			if err := r.markEarlier(ctx, o.IDs, result); err != nil {
				return err
			}
		}
		rows := localRows(result, r.job.ID())
		for i, from := range result.Taken {
			rows[i].taken = &from
			if r.doubts != nil {
				rows[i].state, err = r.doubts(from)
				if err != nil {
					return err
				}
			}
		}
		o.join(rows, func(r row) bool { return !r.by.standsIn })
	}
	return nil
}

// markEarlier takes what an earlier release saved. Nothing can be told of another module's records.
func (r *run) markEarlier(ctx context.Context, ids []string, result jobdir.LocalResult) error {
	if result.Module != r.own.module || result.Module == (ident.Hash{}) {
		return nil
	}
	program, err := r.job.Code().Program(ctx)
	if err != nil {
		return err
	}
	function.MarkIfApart(program, result.Records)
	return r.kin.mark(program, ids, result.Records)
}
