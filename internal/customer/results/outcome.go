package results

import (
	"cmp"
	"context"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// An outcome is what is known of one group.
type outcome struct {
	jobdir.Group
	// rows has one for each document. A group that has neither IDs nor a result has one in all.
	rows []row
	// beside has what was made of each document that the group names as Beside.
	beside []row
	// combined is the job's own sound result, which is what its combines were given, and records are that result's.
	combined []byte
	records  []function.Record
	// settled tells that the job's own run has accepted the group, or given it up.
	settled bool
	// lost tells that the group was sent, and that the cluster cannot say what became of it.
	lost bool
	// unreadable has the reason for each row in that state.
	unreadable map[int]string
}

// A row is what is known of one document.
type row struct {
	function.Record
	state LabelState
	// by is nil unless a function made the record.
	by *maker
	// taken is the result that the record is a copy of, if it is another document's.
	taken *jobdir.ResultOf
}

// A maker is the run, the module, the data and the parameters that made a record.
type maker struct {
	run                  ident.Job
	module, data, params ident.Hash
	// behind has the later runs that had a result for the group before this was made.
	behind []ident.Job
	// here tells that this machine made the record, and standsIn that the cluster had lost the run's results then.
	here, standsIn bool
}

func (m *maker) isSameFunction(other *maker) bool {
	return other != nil && m.module == other.module && m.data == other.data && m.params == other.params
}

// elsewhere is the state of a document whose row is in another job.
const elsewhere LabelState = "elsewhere"

// isSound reports whether a row needs no further run.
func (r row) isSound() bool {
	return r.state == Accepted || r.state == Local || r.state == elsewhere || r.state == Unreadable
}

// worth orders rows by how much they tell.
func (r row) worth() int {
	switch {
	case r.isSound():
		return 5
	case r.Apart || r.state == Unmatched:
		return 3
	case r.state == Unchecked || r.state == Disputed || r.state == Uncertain:
		return 4
	case r.by != nil:
		return 2
	case r.state == Failed:
		return 1
	}
	return 0
}

func rowOf(record function.Record, state LabelState, by *maker) row {
	if record.Failure != exchange.NoFailure {
		state = Failed
	} else if record.Apart && (state == Accepted || state == Local) {
		state = Apart
	}
	return row{Record: record, state: state, by: by}
}

// without returns the outcome of a group that has no result, for this reason if there is one.
func without(g jobdir.Group, failure exchange.Failure) outcome {
	return outcome{Group: g, rows: slices.Repeat([]row{rowOf(function.Record{Failure: failure}, Pending, nil)}, max(1, len(g.IDs)))}
}

// setBesideAside takes out the rows of the documents that have theirs in another job.
func (o *outcome) setBesideAside() {
	for _, i := range o.Beside {
		o.beside, o.rows[i] = append(o.beside, o.rows[i]), row{state: elsewhere}
	}
}

// whole has those rows again.
func (o outcome) whole() outcome {
	if len(o.beside) > 0 {
		o.rows = slices.Clone(o.rows)
		for n, i := range o.Beside {
			o.rows[i] = o.beside[n]
		}
		o.beside = nil
	}
	return o
}

// unlabelled counts the documents whose label is missing or in doubt.
func (o outcome) unlabelled() (count int) {
	for _, r := range o.rows {
		if !r.isSound() {
			count++
		}
	}
	return count
}

// join gives each document the better of its two rows. Of two sound ones it keeps that which was there first, so that
// a sound row never changes: the other, if isOlder says so.
func (o *outcome) join(others []row, isOlder func(row) bool) {
	if len(others) != len(o.rows) { // One of them has neither IDs nor a result.
		if others[0].worth() > o.rows[0].worth() {
			o.rows = others
		}
		return
	}
	for i, other := range others {
		if own := o.rows[i]; other.worth() > own.worth() || other.isSound() && other.by != nil && isOlder(other) {
			o.rows[i] = other
		}
	}
}

// eachOutcome visits the job's groups, and then those that it kept from the cluster.
func (rd *Reader) eachOutcome(ctx context.Context, j *jobdir.Job, groups iter.Seq2[jobdir.Group, error], visit func(outcome) error) error {
	program, err := j.Code().Program(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	status, err := rd.caller.Status(ctx, j.ID())
	if err := rd.doWithout(j, err); err != nil {
		return err
	}
	lost := err != nil
	next, stop := iter.Pull2(rd.opened(ctx, j, ident.GroupTask(0), program))
	defer stop()
	result, resultErr, more := next() // That fetches them all, which must come before the folder is read.
	if err := rd.doWithout(j, resultErr); err != nil {
		return err
	} else if lost = lost || resultErr != nil; lost {
		resultErr, more = nil, false
	}
	own, err := runAfter(ctx, j, status, began)
	if err != nil {
		return err
	}
	own.doubts = rd.newDoubts(ctx)
	nextEarlier, stopEarlier := rd.completed(ctx, j, groups)
	defer stopEarlier()
	show := func(g jobdir.Group, result *Result) error {
		earlier, err := nextEarlier()
		if err != nil {
			return err
		}
		o, err := own.outcome(ctx, g, result, earlier)
		if err != nil {
			return err
		}
		o.lost = lost && !g.Kept
		return visit(o)
	}
	numbers := sync.OnceValue(j.ClusterGroups)
	for g, err := range groups {
		if err := cmp.Or(err, resultErr); err != nil {
			return err
		}
		settled := more && result.Task.Index() == g.Place
		if g.Unsealed && (settled || j.Input() != j || jobdir.IsStored(status, numbers()[g.Place])) {
			return j.ErrUnsealed()
		}
		if !settled {
			err = show(g, nil)
		} else if err = show(g, &result); err == nil {
			result, resultErr, more = next()
		}
		if err != nil {
			return err
		}
	}
	for _, g := range own.kept {
		if err := show(g, nil); err != nil {
			return err
		}
	}
	return nil
}

func makerOf(j *jobdir.Job) *maker {
	return makerWith(j.ID(), j.Terms().Function, jobdir.HashOfParams(j.Record().Params))
}

func makerWith(run ident.Job, f spec.Spec, params ident.Hash) *maker {
	return &maker{run: run, module: ident.Hash(f.Module), data: ident.Hash(f.Data.SHA256), params: params}
}

// completed returns a function that gives in turn each outcome of the job that another completes, or nil if there is none.
func (rd *Reader) completed(ctx context.Context, j *jobdir.Job, groups iter.Seq2[jobdir.Group, error]) (_ func() (*outcome, error), stop func()) {
	if j.Completes() == nil {
		return func() (*outcome, error) { return nil, nil }, func() {}
	}
	var failure error
	next, stop := iter.Pull(func(yield func(outcome) bool) {
		failure = rd.eachOutcome(ctx, j.Completes(), groups, func(o outcome) error {
			if !yield(o) {
				return errEnough
			}
			return nil
		})
	})
	return func() (*outcome, error) {
		earlier, more := next()
		if !more {
			return nil, cmp.Or(failure, j.ErrUnsealed())
		}
		return &earlier, nil
	}, stop
}

// joinEarlier joins to a rerun's outcome that of the job that it completes.
func (o *outcome) joinEarlier(rerun *jobdir.Record, earlier outcome) {
	// Earlier releases showed a rerun's result for the whole group, unless it labelled fewer.
	shownWhole := rerun.Version <= jobdir.UncheckedVersion && o.unlabelled() <= earlier.unlabelled()
	o.join(earlier.rows, func(r row) bool { return !shownWhole && !slices.Contains(r.by.behind, rerun.ID) })
	if !shownWhole {
		o.doubtRivals(rerun.ID, earlier.rows)
	}
}

// eachKept visits the kept groups, with the rows that the job and those that it completes have for them. With no doubts it needs no cluster.
func eachKept(ctx context.Context, j *jobdir.Job, doubts doubts, visit func(outcome) error) error {
	own, err := runInFolder(j)
	if err != nil {
		return err
	}
	own.doubts = doubts
	show := func(g jobdir.Group, earlier *outcome) error {
		o, err := own.outcome(ctx, g, nil, earlier)
		if err != nil {
			return err
		}
		return visit(o)
	}
	if j.Completes() != nil {
		return eachKept(ctx, j.Completes(), doubts, func(earlier outcome) error { return show(earlier.Group, &earlier) })
	}
	for i := 0; i < len(own.kept) && err == nil; i++ {
		err = show(own.kept[i], nil)
	}
	return err
}

func checksumOfIDs(ids []string) uint32 { return crc32.ChecksumIEEE([]byte(strings.Join(ids, "\x00"))) }

func localRows(l jobdir.LocalResult, run ident.Job) []row {
	rows, by := make([]row, len(l.Records)), &maker{run, l.Module, l.Data, l.Params, l.Behind, true, l.StandsIn}
	for i, record := range l.Records {
		rows[i].state = Pending
		if record.Label != "" || record.Failure != exchange.NoFailure {
			rows[i] = rowOf(record, Local, by)
		}
	}
	return rows
}
