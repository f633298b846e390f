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
	"capline/internal/worker/function"
)

// An outcome is what is known of one group.
type outcome struct {
	jobdir.Group
	// rows has one for each document. A group that has neither IDs nor a result has one in all.
	rows []row
	// combined is the job's own sound result, which is what its combines were given, and records are that result's.
	combined []byte
	records  []function.Record
}

// A row is what is known of one document.
type row struct {
	function.Record
	state LabelState
	// by is nil unless a function made the record.
	by *maker
}

// A maker is the run, the module, the data and the parameters that made a record.
type maker struct {
	run                  ident.Job
	module, data, params ident.Hash
	// behind has the later runs that had a result for the group before this was made.
	behind []ident.Job
}

// elsewhere is the state of a document whose row is in another job.
const elsewhere LabelState = "elsewhere"

func (r row) isSound() bool { return r.state == Accepted || r.state == Local || r.state == elsewhere }

// worth orders rows by how much they tell.
func (r row) worth() int {
	switch {
	case r.isSound():
		return 4
	case r.state == Unchecked || r.state == Disputed:
		return 3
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
	}
	return row{record, state, by}
}

// without returns the outcome of a group that has no result, for this reason if there is one.
func without(g jobdir.Group, failure exchange.Failure) outcome {
	o := outcome{Group: g, rows: slices.Repeat([]row{rowOf(function.Record{Failure: failure}, Pending, nil)}, max(1, len(g.IDs)))}
	for _, i := range g.Beside {
		o.rows[i].state = elsewhere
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
		if own := o.rows[i]; own.state != elsewhere && (other.worth() > own.worth() || other.isSound() && isOlder(other)) {
			o.rows[i] = other
		}
	}
}

// eachOutcome visits the job's groups, and then those that it kept from the cluster.
func (rd *Reader) eachOutcome(ctx context.Context, j *jobdir.Job, groups iter.Seq2[jobdir.Group, error], visit func(outcome) error) error {
	program, err := j.Program(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	status, err := rd.caller.Status(ctx, j.ID())
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(rd.opened(ctx, j, ident.GroupTask(0), program))
	defer stop()
	result, resultErr, more := next() // That fetches them all, which must come before the folder is read.
	if err := j.AwaitSaving(ctx, began); err != nil {
		return err
	}
	local, err := j.LocalResults()
	if err != nil {
		return err
	}
	// These come first, so that a folder that lacks them is refused before any row is shown.
	kept, err := j.KeptGroups(local)
	if err != nil {
		return err
	}
	complete, stopCompleting := rd.completing(ctx, j, groups)
	defer stopCompleting()
	show := func(o outcome) error {
		if err := complete(&o); err != nil {
			return err
		}
		addLocal(local, &o, j.ID())
		return visit(o)
	}
	unchecked, own := uncheckedPlaces(j, status.Dependent), makerOf(j)
	numbers := sync.OnceValue(j.ClusterGroups)
	for g, err := range groups {
		if err := cmp.Or(err, resultErr); err != nil {
			return err
		}
		settled := more && result.Task.Index() == g.Place
		if g.Unsealed && (settled || j.Input() != j || numbers()[g.Place] < status.Stored) {
			return j.ErrUnsealed()
		}
		var o outcome
		if settled {
			o = judge(g, result, unchecked[g.Place], own)
			result, resultErr, more = next()
		} else {
			o = without(g, exchange.NoFailure)
		}
		if err := show(o); err != nil {
			return err
		}
	}
	for _, g := range kept {
		if err := show(without(g, exchange.NoFailure)); err != nil {
			return err
		}
	}
	return nil
}

func uncheckedPlaces(j *jobdir.Job, dependent []ident.Task) map[uint32]bool {
	unchecked := map[uint32]bool{}
	for _, task := range dependent {
		if !task.IsCombine() {
			unchecked[j.InputGroup(task.Index())] = true
		}
	}
	return unchecked
}

func makerOf(j *jobdir.Job) *maker {
	own := j.Terms().Function
	return &maker{run: j.ID(), module: ident.Hash(own.Module), data: ident.Hash(own.Data.SHA256), params: jobdir.HashOfParams(j.Record().Params)}
}

func judge(g jobdir.Group, result Result, unchecked bool, by *maker) outcome {
	if result.Failure != exchange.NoFailure {
		return without(g, result.Failure)
	}
	records, state := result.records, Accepted
	switch {
	case len(records) == 0 || g.IDs != nil && len(records) != len(g.IDs):
		return without(g, exchange.BadOutput)
	case result.Disputed:
		state = Disputed
	case unchecked:
		state = Unchecked
	}
	o := outcome{Group: g, rows: make([]row, len(records)), combined: result.Plain, records: records}
	for i, record := range records {
		o.rows[i] = rowOf(record, state, by)
	}
	return o
}

// completing returns a function that takes each of a job's outcomes in turn, and joins to it that of the job that it completes.
func (rd *Reader) completing(ctx context.Context, j *jobdir.Job, groups iter.Seq2[jobdir.Group, error]) (complete func(*outcome) error, stop func()) {
	if j.Completes() == nil {
		return func(*outcome) error { return nil }, func() {}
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
	return func(own *outcome) error {
		earlier, more := next()
		if !more {
			return cmp.Or(failure, j.ErrUnsealed())
		}
		own.joinEarlier(j.Record(), earlier)
		return nil
	}, stop
}

// joinEarlier joins to a rerun's outcome that of the job that it completes.
func (o *outcome) joinEarlier(rerun *jobdir.Record, earlier outcome) {
	// Earlier releases showed a rerun's result for the whole group, unless it labelled fewer.
	shownWhole := rerun.Version <= jobdir.UncheckedVersion && o.unlabelled() <= earlier.unlabelled()
	o.join(earlier.rows, func(r row) bool { return !shownWhole && !slices.Contains(r.by.behind, rerun.ID) })
}

// eachKept visits the kept groups, with the rows that the job and those that it completes have for them.
func eachKept(j *jobdir.Job, visit func(outcome) error) error {
	local, err := j.LocalResults()
	if err != nil {
		return err
	}
	improve := func(o outcome) error {
		addLocal(local, &o, j.ID())
		return visit(o)
	}
	if j.Completes() != nil {
		return eachKept(j.Completes(), improve)
	}
	kept, err := j.KeptGroups(local)
	for i := 0; i < len(kept) && err == nil; i++ {
		err = improve(without(kept[i], exchange.NoFailure))
	}
	return err
}

func checksumOfIDs(ids []string) uint32 { return crc32.ChecksumIEEE([]byte(strings.Join(ids, "\x00"))) }

func localRows(l jobdir.LocalResult, run ident.Job) []row {
	rows, by := make([]row, len(l.Records)), &maker{run, l.Module, l.Data, l.Params, l.Behind}
	for i, record := range l.Records {
		if rows[i].state = Pending; record.Label != "" || record.Failure != exchange.NoFailure {
			rows[i] = rowOf(record, Local, by)
		}
	}
	return rows
}

// addLocal lets a sound local row stand, since it was saved only while its document had no other.
func addLocal(l jobdir.LocalResults, o *outcome, run ident.Job) {
	for _, result := range l[o.Place] {
		if len(result.Records) == len(o.IDs) && (result.IDs == 0 || result.IDs == checksumOfIDs(o.IDs)) {
			o.join(localRows(result, run), func(row) bool { return true })
		}
	}
}
