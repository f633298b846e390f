package results

import (
	"context"
	"fmt"
	"runtime"
	"sync"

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
	// onlyIfKept counts the records of a group whose result would have no room for them.
	onlyIfKept int
}

// runHere runs a group as this machine does, with no bound on its result.
func runHere(ctx context.Context, program function.Program, families kin, docs []intake.Document) ([]function.Record, error) {
	records, err := function.RunHere(ctx, program, jobdir.ContentsOf(docs))
	if err != nil {
		return nil, err
	}
	return records, families.mark(program, idsOf(docs), records)
}

func idsOf(docs []intake.Document) []string {
	ids := make([]string, len(docs))
	for i, doc := range docs {
		ids[i] = doc.ID
	}
	return ids
}

func (r *localRun) run(ctx context.Context, program function.Program, families kin, asKept bool) {
	if asKept {
		if r.records, r.err = runHere(ctx, program, families, r.docs); r.err == nil && !function.HaveRoom(program, r.records) {
			r.onlyIfKept = len(r.records)
		}
		return
	}
	var result []byte
	if result, r.err = program.Run(ctx, jobdir.ContentsOf(r.docs)); r.err == nil {
		r.records, r.err = program.Records(result)
	}
	if r.err == nil {
		r.err = families.mark(program, idsOf(r.docs), r.records)
	}
}

func (r *localRun) row(i int) Label {
	record := function.Record{Failure: function.FailureOf(r.err)}
	if r.err == nil {
		record = r.records[i]
	}
	return Label{ID: r.docs[i].ID, State: rowOf(record, Accepted, nil).state, Label: record.Label, Fields: record.Fields, Failure: record.Failure}
}

// localRuns bounds the groups in flight, each of which may use all the memory that a module is allowed.
var localRuns = min(runtime.GOMAXPROCS(0), 16)

// RunLocally runs groups side by side, and writes their rows in the input's order. With asKept they are those of groups that
// submit keeps on this machine, and not those that volunteers would give. It counts the rows of the groups in which those differ.
func RunLocally(ctx context.Context, program function.Program, in *intake.Input, asKept bool, write func(Label) error) (function.Summary, int, error) {
	onlyIfKept := 0
	var records []function.Record
	families := kin(sync.OnceValues(func() (jobdir.Origin, error) { return jobdir.OriginOf(in) }))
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
				group.Go(func() error { defer close(r.done); r.run(groupCtx, program, families, asKept); return nil })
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
