package results

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
	"capline/internal/customer/roll"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// A taker gives a job's kept documents the rows that other jobs have for the same bytes.
type taker struct {
	job *jobdir.Job
	own *maker
	// wanted has the documents that still lack a row, by their texts.
	wanted  map[uint64][]wantedRow
	unsaved map[uint32]jobdir.LocalResult
	// unsavedBytes is their size.
	unsavedBytes, taken int
}

type wantedRow struct {
	roll.Member
	group *jobdir.Group
	index int
}

// TakeRows gives each kept document that lacks a row the sound one of a copy of it, and counts those.
// That is the row that it would get here, since the function must declare "each", and be the same in its module, data and parameters.
// It looks in every run of the uploads whose records have such texts, and of some that have no record. One whose folder or results are not to be had gives none.
func (rd *Reader) TakeRows(ctx context.Context, j *jobdir.Job, records []matter.Record, unrecorded []ident.Job) (int, error) {
	program, err := j.Code().Program(ctx)
	if err != nil || function.SeesGroups(program) || !program.Each() || !j.HasRoll() {
		return 0, err
	}
	t := &taker{job: j, own: makerOf(j), wanted: map[uint64][]wantedRow{}, unsaved: map[uint32]jobdir.LocalResult{}}
	if err := t.findWanted(ctx); err != nil || len(t.wanted) == 0 {
		return 0, err
	}
	unlock, err := j.Lock()
	if errors.Is(err, jobdir.ErrBeingSubmitted) { // Whoever has it makes the rows.
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer unlock()
	runs, err := t.sources(ctx, rd, records, unrecorded)
	if err != nil {
		return 0, err
	}
	for _, id := range runs {
		source, err := j, error(nil) // Opening it again could wait for its lock.
		if id != j.ID() {
			source, err = rd.OpenJob(ctx, filepath.Dir(j.Dir()), id)
		}
		if err != nil || !t.own.isSameFunction(makerOf(source)) {
			continue
		}
		rolled, err := source.Contents().Roll()
		if rolled != nil {
			err = rd.eachOutcome(WithPartial(ctx), source, source.Contents().GroupsSoFar(), t.takeFrom(ctx, source, rolled))
		}
		if errors.Is(err, errEnough) {
			break
		} else if code := api.CodeOf(err); err != nil && code != api.Damaged && code != api.NotFound && code != api.Incomplete && !IsLoss(err) {
			return t.taken, err
		}
	}
	return t.taken, t.save(ctx)
}

// sources returns the runs that may have rows to give, the latest first.
func (t *taker) sources(ctx context.Context, rd *Reader, records []matter.Record, uploads []ident.Job) (runs []ident.Job, _ error) {
	for _, r := range records {
		if count, _ := r.Count(func(row matter.Row) bool { return row.Role >= matter.Beside && t.wanted[row.Text] != nil }); count > 0 { // A damaged one has none.
			uploads = append(slices.Clip(uploads), r.Job)
		}
	}
	all, err := rd.caller.Jobs(ctx)
	for _, status := range slices.Backward(all) {
		own, other := t.job.Terms().Function, status.Terms.Function
		if slices.Contains(uploads, uploadOf(status)) && own.Module == other.Module && own.Data == other.Data && own.Cost == other.Cost && own.Format.Unfitted() == other.Format.Unfitted() {
			runs = append(runs, status.ID)
		}
	}
	return runs, err
}

func (t *taker) findWanted(ctx context.Context) error {
	var rolled roll.Roll
	return eachKept(ctx, t.job, nil, func(o outcome) (err error) {
		if o = o.whole(); o.unlabelled() == 0 {
			return nil
		}
		if rolled == nil {
			if rolled, err = t.job.Contents().Roll(); err != nil {
				return err
			}
		}
		for i, descriptor := range descriptorsOf(rolled, o.Group, nil) {
			if o.rows[i].state == Pending {
				t.wanted[descriptor.Text] = append(t.wanted[descriptor.Text], wantedRow{roll.Member{ID: o.IDs[i], Descriptor: descriptor}, &o.Group, i})
			}
		}
		return nil
	})
}

// descriptorsOf returns none unless the roll has one for each of a group's documents.
func descriptorsOf(rolled roll.Roll, g jobdir.Group, room []intake.Descriptor) []intake.Descriptor {
	if int(g.Place) >= len(rolled) {
		return nil
	} else if descriptors := rolled.AppendDescriptors(room[:0], int(g.Place)); len(descriptors) == len(g.IDs) {
		return descriptors
	}
	return nil
}

func (t *taker) takeFrom(ctx context.Context, source *jobdir.Job, rolled roll.Roll) func(outcome) error {
	numbers := source.ClusterGroups()
	var descriptors []intake.Descriptor
	return func(o outcome) error {
		descriptors, o = descriptorsOf(rolled, o.Group, descriptors), o.whole()
		for i, descriptor := range descriptors[:min(len(descriptors), len(o.rows))] {
			r, wanted := o.rows[i], t.wanted[descriptor.Text]
			if len(wanted) == 0 || r.state != Accepted && r.state != Local || !t.own.isSameFunction(r.by) || r.by.run != source.ID() {
				continue
			}
			if r.state == Accepted {
				r.taken = &jobdir.ResultOf{Run: source.ID(), Group: numbers[o.Place]}
			}
			original := roll.Member{ID: o.IDs[i], Descriptor: descriptor}
			t.wanted[descriptor.Text] = slices.DeleteFunc(wanted, func(w wantedRow) bool { return w.IsCopyOf(original) && t.take(w, r) })
			if len(t.wanted[descriptor.Text]) == 0 {
				delete(t.wanted, descriptor.Text)
			}
		}
		if len(t.wanted) == 0 {
			return errEnough
		} else if t.unsavedBytes >= mostUnsaved {
			return t.save(ctx)
		}
		return nil
	}
}

func (t *taker) take(w wantedRow, r row) (isTaken bool) {
	result, found := t.unsaved[w.group.Place]
	if !found {
		result = jobdir.LocalResult{
			Group: w.group.Place, IDs: checksumOfIDs(w.group.IDs), Records: make([]function.Record, len(w.group.IDs)), Marked: true,
			Module: t.own.module, Data: t.own.data, Params: t.own.params, Taken: map[int]jobdir.ResultOf{},
		}
		t.unsaved[result.Group] = result
	}
	result.Records[w.index] = r.Record
	if r.taken != nil {
		result.Taken[w.index] = *r.taken
	}
	t.unsavedBytes += sizeOfRecord(r.Record)
	if w.group.RoleOf(w.index) != matter.Beside {
		t.taken++
	}
	return true
}

func (t *taker) save(ctx context.Context) error {
	results := slices.Collect(maps.Values(t.unsaved))
	clear(t.unsaved)
	t.unsavedBytes = 0
	if len(results) == 0 {
		return nil
	}
	return t.job.WhileSaving(ctx, func(context.Context) error { return t.job.Local().SaveLocal(results) })
}

// LackingKept returns the IDs of the documents that FinishKept would run, by their groups.
func LackingKept(ctx context.Context, j *jobdir.Job) (groups [][]string, _ error) {
	program, err := j.Code().Program(ctx)
	if err != nil {
		return nil, err
	}
	err = eachKept(ctx, j, nil, func(o outcome) error {
		if o = o.whole(); o.unlabelled() > 0 {
			groups = append(groups, pick(o.IDs, o.toRun(program)))
		}
		return nil
	})
	return groups, err
}

// toRun returns the indexes of the documents that a function must see to give a group its rows. A copy that has taken a row needs no run.
func (o outcome) toRun(program function.Program) (indexes []int) {
	for i := range o.IDs {
		if !o.Kept || !program.Each() || !o.rows[i].isSound() {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func pick[T any](all []T, indexes []int) []T {
	picked := make([]T, len(indexes))
	for i, index := range indexes {
		picked[i] = all[index]
	}
	return picked
}

// doubts tells the state of a row that was taken from a result, which is Local unless a merge has put that in doubt.
type doubts func(jobdir.ResultOf) (LabelState, error)

// newDoubts asks once about each run. Nothing more can be learnt of one that is deleted or lost.
func (rd *Reader) newDoubts(ctx context.Context) doubts {
	states := map[ident.Job]map[ident.Task]LabelState{}
	return func(from jobdir.ResultOf) (LabelState, error) {
		if states[from.Run] == nil {
			status, err := rd.caller.Status(ctx, from.Run)
			if err != nil && api.CodeOf(err) != api.NotFound && !IsLoss(err) {
				return "", err
			}
			states[from.Run] = map[ident.Task]LabelState{}
			for _, task := range status.Dependent {
				states[from.Run][task] = Unchecked
			}
			for _, task := range status.Disputed {
				states[from.Run][task] = Disputed
			}
		}
		if state, isDoubted := states[from.Run][ident.GroupTask(from.Group)]; isDoubted {
			return state, nil
		}
		return Local, nil
	}
}
