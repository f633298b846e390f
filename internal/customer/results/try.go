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
	"capline/internal/proto/keys"
	"capline/internal/worker/function"
)

// A localRun is one group on its way through the function.
type localRun struct {
	docs     []intake.Document
	isWanted []bool
	done     chan struct{}
	records  []function.Record
	err      error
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
		r.records, r.err = runHere(ctx, program, families, r.docs)
		return
	}
	contents := jobdir.ContentsOf(r.docs)
	if function.FollowsInput(program) {
		plaintext, _ := function.AppendGroup(nil, contents) // Run finds the same fault.
		program = function.ForInput(program, keys.RecordSize(plaintext))
	}
	var result []byte
	result, r.err = program.Run(ctx, contents)
	if r.err == nil {
		r.records, r.err = program.Records(result)
	}
	if r.err == nil {
		r.err = families.mark(program, idsOf(r.docs), r.records)
	}
}

func (r *localRun) row(i int) Label {
	if why := r.docs[i].Unreadable; why != "" {
		return Label{ID: r.docs[i].ID, State: Unreadable, Why: why}
	}
	record := function.Record{Failure: function.FailureOf(r.err)}
	if r.err == nil {
		record = r.records[i]
	}
	return Label{ID: r.docs[i].ID, State: rowOf(record, Accepted, nil).state, Label: record.Label, Fields: record.Fields, Failure: record.Failure}
}

// localRuns bounds the groups in flight, each of which may use all the memory that a module is allowed.
var localRuns = min(runtime.GOMAXPROCS(0), 16)

// RunLocally runs groups side by side, and writes their rows in the input's order. They are those that volunteers would give,
// unless submit would keep on this machine the first row of their group. Only those that isWanted takes count, or all if that is nil.
func RunLocally(ctx context.Context, program function.Program, in *intake.Input, isKept, isWanted func(row uint32) bool, write func(Label) error) (function.Summary, error) {
	var records []function.Record
	families := kin(sync.OnceValues(func() (jobdir.Origin, error) { return jobdir.OriginOf(in) }))
	ctx = function.SideBySide(ctx, nil)
	queue := make(chan *localRun, function.GroupsAtOnce(ctx, program, localRuns)-1)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(queue)
		number := 0
		for docs, err := range in.All(groupCtx) {
			if err != nil {
				return err
			}
			r, descriptors := &localRun{docs: docs, done: make(chan struct{})}, in.AppendDescriptors(nil, number)
			for _, s := range descriptors {
				r.isWanted = append(r.isWanted, isWanted == nil || isWanted(s.Row))
			}
			asKept := isKept(descriptors[0].Row)
			number++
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
			<-r.done
			if groupCtx.Err() != nil {
				return groupCtx.Err()
			}
			if function.FailureOf(r.err) == exchange.Disowned { // The fault is this machine's.
				return r.err
			}
			for i, record := range r.records {
				if program.SumsUpRecords() && r.docs[i].Unreadable == "" && r.isWanted[i] {
					records = append(records, record)
				}
			}
			for i := range r.docs { // It may wait for the rest of its family.
				r.docs[i].Bytes = nil
			}
			err := order.Add(number, r, func(r *localRun, i int) error {
				if !r.isWanted[i] {
					return nil
				}
				return write(r.row(i))
			})
			if err != nil {
				return err
			}
			number++
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return function.Summary{}, err
	}
	summary, err := program.SumUp(ctx, records)
	if err != nil {
		return summary, fmt.Errorf("summing up the rows: %w", err)
	}
	return summary, nil
}
