package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// An outcome is what is known of one group.
type outcome struct {
	groupIDs
	// rows has one for each document. A group that has neither IDs nor a result has one in all.
	rows []row
	// combined is the job's own sound result, which is what its combines were given.
	combined []byte
}

// A row is what is known of one document.
type row struct {
	function.Record
	state LabelState
	// by is nil unless a function made the record.
	by *maker
}

// A maker is the run, the module and the data that made a record.
type maker struct {
	run          JobID
	module, data Hash
	// behind has the later runs that had a result for the group before this was made.
	behind []JobID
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
func without(g groupIDs, failure Failure) outcome {
	o := outcome{groupIDs: g, rows: slices.Repeat([]row{rowOf(function.Record{Failure: failure}, Pending, nil)}, max(1, len(g.ids)))}
	for _, i := range g.beside {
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
func (c *Client) eachOutcome(ctx context.Context, j *Job, groups iter.Seq2[groupIDs, error], visit func(outcome) error) error {
	program, err := c.program(ctx, j)
	if err != nil {
		return err
	}
	began := time.Now()
	status, err := c.Status(ctx, j.id)
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(c.Results(ctx, j, GroupTask(0)))
	defer stop()
	result, resultErr, more := next() // That fetches them all, which must come before the folder is read.
	if err := j.awaitSaving(ctx, began); err != nil {
		return err
	}
	local, err := j.localResults()
	if err != nil {
		return err
	}
	// These come first, so that a folder that lacks them is refused before any row is shown.
	kept, err := j.keptGroups(local)
	if err != nil {
		return err
	}
	complete, stopCompleting := c.completing(ctx, j, groups)
	defer stopCompleting()
	show := func(o outcome) error {
		if err := complete(&o); err != nil {
			return err
		}
		local.improve(&o, j.id)
		return visit(o)
	}
	unchecked := map[uint32]bool{}
	for _, task := range status.Dependent {
		if !task.IsCombine() {
			unchecked[j.InputGroup(task.Index())] = true
		}
	}
	own := &maker{run: j.id, module: Hash(j.record.Terms.Function.Module), data: Hash(j.record.Terms.Function.Data.SHA256)}
	numbers := sync.OnceValue(j.clusterGroups)
	for g, err := range groups {
		if err := cmp.Or(err, resultErr); err != nil {
			return err
		}
		settled := more && result.Task.Index() == g.group
		if g.unsealed && (settled || j.input != nil || numbers()[g.group] < status.Stored) {
			return j.errUnsealed()
		}
		var o outcome
		if settled {
			o = judge(g, program, result, unchecked[g.group], own)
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

func judge(g groupIDs, program function.Program, result Result, unchecked bool, by *maker) outcome {
	if result.Failure != exchange.NoFailure {
		return without(g, result.Failure)
	}
	records, err := program.Records(result.Plain)
	state := Accepted
	switch {
	case err != nil || len(records) == 0 || g.ids != nil && len(records) != len(g.ids):
		return without(g, exchange.BadOutput)
	case result.Disputed:
		state = Disputed
	case unchecked:
		state = Unchecked
	}
	o := outcome{groupIDs: g, rows: make([]row, len(records)), combined: result.Plain}
	for i, record := range records {
		o.rows[i] = rowOf(record, state, by)
	}
	return o
}

// completing returns a function that takes each of a job's outcomes in turn, and joins to it that of the job that it completes.
func (c *Client) completing(ctx context.Context, j *Job, groups iter.Seq2[groupIDs, error]) (complete func(*outcome) error, stop func()) {
	if j.completes == nil {
		return func(*outcome) error { return nil }, func() {}
	}
	var failure error
	next, stop := iter.Pull(func(yield func(outcome) bool) {
		failure = c.eachOutcome(ctx, j.completes, groups, func(o outcome) error {
			if !yield(o) {
				return errEnough
			}
			return nil
		})
	})
	return func(own *outcome) error {
		earlier, more := next()
		if !more {
			return cmp.Or(failure, j.errUnsealed())
		}
		j.joinEarlier(own, earlier)
		return nil
	}, stop
}

// joinEarlier joins to a rerun's outcome that of the job that it completes.
func (j *Job) joinEarlier(own *outcome, earlier outcome) {
	// Earlier releases showed a rerun's result for the whole group, unless it labelled fewer.
	shownWhole := j.record.Version <= uncheckedVersion && own.unlabelled() <= earlier.unlabelled()
	own.join(earlier.rows, func(r row) bool { return !shownWhole && !slices.Contains(r.by.behind, j.id) })
}
