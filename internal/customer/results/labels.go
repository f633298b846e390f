package results

import (
	"context"
	"errors"
	"iter"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A LabelState says how far a label can be relied on.
type LabelState string

// The states of a label.
const (
	// Accepted labels were computed alike by independent owners.
	Accepted LabelState = "accepted"
	// Local labels were computed on the customer's own machine: see [Reader.Finish].
	Local LabelState = "local"
	// Pending documents have no result yet, or had none when the job was cancelled.
	Pending LabelState = "pending"
	// Failed documents will get no label from the cluster, for the reason in Failure.
	Failed LabelState = "failed"
	// Unchecked labels were accepted, but a merge has shown the owners who agreed on them to be one.
	Unchecked LabelState = "unchecked"
	// Disputed labels were accepted, but after a merge independent owners agreed on others.
	Disputed LabelState = "disputed"
	// Apart labels were made without the rest of the document's family, by a function that does not declare "each".
	// Any group of a program's may be a family, unless its job's options say NoFamilies.
	Apart LabelState = "apart"
	// Unmatched labels may be other documents', since their module printed a line too few or too many in an earlier release's job.
	Unmatched LabelState = "unmatched"
	// Uncertain labels stand in for lost results, and differ from a rerun's. Nothing tells which of the two the document had.
	Uncertain LabelState = "uncertain"
	// Outdated labels were not made from their family's present members and texts, as the matter's other batches give those.
	// No batch that is read with them has a sound record to take their place, by the same function.
	Outdated LabelState = "outdated"
)

// A Label is what the job made of one document.
type Label struct {
	ID    string
	Label string
	// Fields has a value for each of [Reader.Fields], if the document has a label.
	Fields []function.Field
	// Group is a place in the input. Groups that were Kept from the cluster follow all others.
	Group   uint32
	Kept    bool
	State   LabelState
	Failure exchange.Failure
	// Taken tells that a Local label is the one that volunteers gave an earlier copy of the document.
	Taken bool
	// Why says what an Unreadable document is, as in "a PDF".
	Why string
	// Run is the job that made the label, which is an earlier one if a rerun left the document out. Module is the hash
	// of the module that it ran, and is zero for the built-in classifier. Data and Params are those of the module's, if it has any.
	Run                  ident.Job
	Module, Data, Params ident.Hash
}

// Fields names the values that a job's function gives a document besides its label.
func (rd *Reader) Fields(ctx context.Context, j *jobdir.Job) ([]string, error) {
	program, err := j.Code().Program(ctx)
	if err != nil {
		return nil, err
	}
	return program.Fields(), nil
}

var errEnough = errors.New("the caller wants no more labels")

// Labels yields a Label for every document of the job, in the order of its input, and stops after an error.
// It may be used while the job runs, but leaves out the documents that an unfinished upload has not come to.
func (rd *Reader) Labels(ctx context.Context, j *jobdir.Job) iter.Seq2[Label, error] {
	return func(yield func(Label, error) bool) {
		if err := rd.eachLabel(ctx, []*jobdir.Job{j}, yield); err != nil && !errors.Is(err, errEnough) {
			yield(Label{}, err)
		}
	}
}

// eachLabel reads some jobs together. It returns errEnough if yield has had that.
func (rd *Reader) eachLabel(ctx context.Context, jobs []*jobdir.Job, yield func(Label, error) bool) error {
	batches, err := rd.BatchesOf(ctx, jobs)
	for i := 0; i < len(jobs) && err == nil; i++ {
		err = rd.eachLabelAmong(ctx, batches, jobs[i], yield)
	}
	return err
}

func (rd *Reader) eachLabelAmong(ctx context.Context, batches *Batches, j *jobdir.Job, yield func(Label, error) bool) error {
	rows, err := inRowOrder(j, func(label Label) error {
		if !yield(label, nil) {
			return errEnough
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer rows.close()
	return rd.eachOutcome(ctx, j, j.Contents().GroupsSoFar(), batches.updating(ctx, j, rows.add))
}

func (o outcome) label(document int) Label {
	r := o.rows[document]
	label := Label{ID: o.IDs[document], Label: r.Label, Fields: r.Fields, Group: o.Place, Kept: o.Kept, State: r.state, Failure: r.Failure, Why: o.unreadable[document], Taken: r.taken != nil}
	if r.by != nil {
		label.Run, label.Module, label.Data, label.Params = r.by.run, r.by.module, r.by.data, r.by.params
	}
	return label
}

// A Tally counts the documents that lack a sound label.
type Tally struct {
	// Missing ones are Pending. Doubted ones have a label in any other state.
	Missing, Failed, Doubted int
	// Unreadable ones have no text. No run can label them, so they count nowhere else.
	Unreadable int
	// Kept counts those of them that were never sent, which no rerun can label.
	Kept int
	// Outdated counts those of Doubted that a later batch must mend, and Apart those that were made without their own batch's other members.
	Outdated, Apart int
}

// Add counts one document.
func (t *Tally) Add(state LabelState, kept bool) {
	switch state {
	case Accepted, Local, elsewhere:
		return
	case Unreadable:
		t.Unreadable++
		return
	case Pending:
		t.Missing++
	case Failed:
		t.Failed++
	case Outdated:
		t.Doubted, t.Outdated = t.Doubted+1, t.Outdated+1
	case Apart:
		t.Doubted, t.Apart = t.Doubted+1, t.Apart+1
	default:
		t.Doubted++
	}
	if kept {
		t.Kept++
	}
}

// Tally counts over all of a job's rows, wherever they were made. A group whose IDs are not known counts as one document.
// It tells how the job came out, and so has no row that is Outdated.
func (rd *Reader) Tally(ctx context.Context, j *jobdir.Job) (t Tally, err error) {
	err = rd.eachOutcome(ctx, j, j.Contents().BareOrNamedGroups(), t.addAll)
	return t, err
}

// TallyInMatter is Tally of the rows as [Reader.Labels] gives them.
func (rd *Reader) TallyInMatter(ctx context.Context, j *jobdir.Job) (t Tally, _ error) {
	alone, err := rd.BatchesOf(ctx, []*jobdir.Job{j})
	if err == nil {
		err = rd.eachOutcome(ctx, j, j.Contents().BareOrNamedGroups(), alone.updating(ctx, j, t.addAll))
	}
	return t, err
}

func (t *Tally) addAll(o outcome) error {
	for _, r := range o.rows {
		t.Add(r.state, o.Kept)
	}
	return nil
}

// TallyKept counts over the groups that the job kept. It needs no cluster.
func TallyKept(j *jobdir.Job) (t Tally, err error) {
	err = eachKept(context.Background(), j, nil, t.addAll)
	return t, err
}

// AwaitsRun reports whether a kept group has a document that no function has seen, though it may have its row in another job.
func AwaitsRun(j *jobdir.Job) (awaits bool, _ error) {
	err := eachKept(context.Background(), j, nil, func(o outcome) error {
		awaits = awaits || slices.ContainsFunc(o.whole().rows, func(r row) bool { return r.state == Pending })
		return nil
	})
	return awaits, err
}

// HasOtherRows reports whether a job's status may not tell how its rows stand: some come from this machine or an earlier run,
// or a family may have been split or run apart, which only the folder and the sealed results tell.
func HasOtherRows(j *jobdir.Job) (bool, error) {
	others, err := hasRowsFromElsewhere(j)
	return others || jobdir.SeesFamilies(j.Terms().Function) && !j.Reading().HasNoFamilies(), err
}

// MayHideApartRows reports whether a job has rows from a run that c84e5ac0 or an earlier release began, with a function that sees families.
// Its results do not tell if a family was labelled one document at a time.
func MayHideApartRows(ctx context.Context, j *jobdir.Job) (bool, error) {
	for run := j; run != nil && !j.Reading().HasNoFamilies(); run = run.Completes() {
		program, err := run.Code().Program(ctx)
		if err != nil || function.SeesGroups(program) && run.Terms().Function.Format < spec.Matched {
			return err == nil, err
		}
	}
	return false, nil
}

func hasRowsFromElsewhere(j *jobdir.Job) (bool, error) {
	local, err := j.Local().HasLocalResults()
	if err != nil || local || j.Completes() != nil {
		return true, err
	}
	if unreadable, err := j.Reading().Unreadables(); err != nil || len(unreadable) > 0 {
		return true, err
	}
	kept, err := j.Contents().KeptGroups(nil)
	return len(kept) > 0, err
}

// CheckFolder is [jobdir.Job.CheckFiles], and also wants a row for each document that the job kept.
func CheckFolder(ctx context.Context, j *jobdir.Job) error {
	if err := j.Packer().CheckFiles(ctx); err != nil {
		return err
	}
	kept, err := TallyKept(j)
	if err == nil && kept.Missing > 0 {
		err = j.ErrLacks("the labels of the documents that were kept from the cluster")
	}
	return err
}

// Mended reports whether groups that were run on this machine have left every document with a sound label.
func (rd *Reader) Mended(ctx context.Context, j *jobdir.Job) (bool, error) {
	for run := j; run != nil; run = run.Completes() {
		if local, err := run.Local().HasLocalResults(); err != nil {
			return false, err
		} else if local {
			lacking, err := rd.Tally(ctx, j)
			return err == nil && lacking == Tally{Unreadable: lacking.Unreadable}, err
		}
	}
	return false, nil
}

// ErrNothingFailed answers a rerun of what failed in a job whose documents all have sound labels.
var ErrNothingFailed = errors.New("every document that was sent has a sound label")

var errOnlySplit = api.Errorf(api.Refused, "the only sent documents that lack a sound label are in families that were split, which no volunteer can see whole: "+
	"`capline finish` runs them on this machine, or rerun with a function that declares \"each\"")

// SoundGroups returns, by the cluster's numbers, the groups in which volunteers could give no further document a sound label with the next function.
func (rd *Reader) SoundGroups(ctx context.Context, j *jobdir.Job, next function.Program) (pack.GroupSet, error) {
	numbers, sound, families, nothing := j.ClusterGroups(), pack.NewGroupSet(j.Record().Terms.Groups), kinOf(j), ErrNothingFailed
	lacking := false
	err := rd.eachOutcome(ctx, j, j.Contents().BareOrNamedGroups(), func(o outcome) (err error) {
		if isSent := int(o.Place) < len(numbers); !isSent {
			return nil
		}
		var shares []share
		mendable := o.unlabelled()
		if mendable > 0 && function.SeesGroups(next) {
			shares, err = families.shares(o.IDs)
		}
		for i, s := range shares {
			if s.isSplit() && !o.rows[i].isSound() {
				mendable, nothing = mendable-1, errOnlySplit
			}
		}
		if mendable == 0 {
			sound.Add(numbers[o.Place])
		} else {
			lacking = true
		}
		return err
	})
	if err == nil && !lacking {
		err = nothing
	}
	return sound, err
}
