package results

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/roll"
	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// A localRun is one group on its way through the function.
type localRun struct {
	docs    []intake.Document
	done    chan struct{}
	records []function.Record
	err     error
	// onlyIfKept counts the records that found no room in the group's result, and were labelled alone.
	onlyIfKept int
}

func (r *localRun) run(ctx context.Context, program function.Program, asKept bool) {
	var result []byte
	if result, r.err = program.Run(ctx, jobdir.ContentsOf(r.docs)); r.err == nil {
		r.records, r.err = program.Records(result)
	}
	if asKept && r.err == nil {
		r.err = function.MakeRoom(r.records, func(i int) ([]function.Record, error) {
			alone := localRun{docs: r.docs[i : i+1]}
			if alone.run(ctx, program, false); alone.err != nil && function.FailureOf(alone.err) != exchange.Disowned {
				return []function.Record{{Failure: function.FailureOf(alone.err)}}, nil
			}
			if alone.err == nil && alone.records[0].Failure == exchange.NoFailure {
				r.onlyIfKept++
			}
			return alone.records, alone.err
		})
	}
}

func (r *localRun) row(i int) Label {
	record := function.Record{Failure: function.FailureOf(r.err)}
	if r.err == nil {
		record = r.records[i]
	}
	if record.Failure != exchange.NoFailure {
		return Label{ID: r.docs[i].ID, State: Failed, Failure: record.Failure}
	}
	return Label{ID: r.docs[i].ID, State: Accepted, Label: record.Label, Fields: record.Fields}
}

// localRuns bounds the groups in flight, each of which may use all the memory that a module is allowed.
var localRuns = min(runtime.GOMAXPROCS(0), 16)

// RunLocally runs groups side by side, and writes their rows in the input's order. With asKept they are those of groups that
// submit keeps on this machine, and not those that volunteers would give. It counts the rows in which those differ.
func RunLocally(ctx context.Context, program function.Program, in *intake.Input, asKept bool, write func(Label) error) (function.Summary, int, error) {
	onlyIfKept := 0
	var records []function.Record
	queue := make(chan *localRun, localRuns-1)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(queue)
		for docs, err := range in.All(groupCtx) {
			if err != nil {
				return err
			}
			r := &localRun{docs: docs, done: make(chan struct{})}
			select {
			case queue <- r:
				group.Go(func() error { defer close(r.done); r.run(groupCtx, program, asKept); return nil })
			case <-groupCtx.Done():
				return groupCtx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		order, number := roll.NewOrder[*localRun](in, 0, in.Groups), 0
		for r := range queue {
			if <-r.done; groupCtx.Err() != nil {
				return groupCtx.Err()
			}
			if function.FailureOf(r.err) == exchange.Disowned { // The fault is this machine's.
				return r.err
			}
			onlyIfKept += r.onlyIfKept
			if program.SumsUpRecords() {
				records = append(records, r.records...)
			}
			for i := range r.docs { // It may wait for the rest of its family.
				r.docs[i].Bytes = nil
			}
			if err := order.Add(number, r, func(r *localRun, i int) error { return write(r.row(i)) }); err != nil {
				return err
			}
			number++
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return function.Summary{}, 0, err
	}
	summary, err := program.SumUp(ctx, records)
	if err != nil {
		return summary, 0, fmt.Errorf("summing up the rows: %w", err)
	}
	return summary, onlyIfKept, nil
}
