package results

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// saveLocalEvery bounds the work that an interrupted Finish loses.
const saveLocalEvery = 10 * time.Second

// mostUnsaved bounds the bytes of records that wait for that.
const mostUnsaved = 32 << 20

// FinishOptions say how to finish a job on this machine. Only Documents is required.
type FinishOptions struct {
	// Documents returns the documents of one group, in the order of their IDs. It is called concurrently. It is also asked
	// for groups that were uploaded with one that is run, since they share the checksum that shows them to be unchanged.
	Documents func(group uint32, ids []string) ([]intake.Document, error)
	// Function, Module, Data and Params change the job's function, as in RerunOptions. It must keep the same fields.
	Function *spec.Spec
	Module   []byte
	Data     function.DataFile
	Params   []byte
	// These are as in RerunOptions.
	NoFamilies, SharedFamilies bool
	// Progress, if set, is told how many groups have been run. It is never called concurrently.
	Progress func(groups int)
}

// Finish runs, on this machine, every group that has a document whose label is missing or in doubt. Nobody else
// reads anything. The labels that were lacking are saved in the job's folder, and from then on are part of its labels
// and summary. A document that is not as it was submitted is Invalid. It returns how many groups it ran.
func (rd *Reader) Finish(ctx context.Context, j *jobdir.Job, options FinishOptions) (int, error) {
	rd = &Reader{caller: rd.caller, tried: rd.tried, OpenBook: rd.OpenBook, OpenJob: rd.OpenJob, finishing: j.ID()}
	status, err := rd.caller.Status(ctx, j.ID())
	if err := rd.doWithout(j, err); err != nil {
		return 0, err
	}
	return rd.finish(ctx, j, options, standing{
		each: func(ctx context.Context, visit func(outcome) error) error {
			return rd.eachOutcome(ctx, j, j.Contents().Groups(), visit)
		},
		ahead: func() (map[uint32][]ident.Job, error) { return rd.settledInLaterRuns(ctx, j) },
		moves: !status.State.Ended(), isStranded: jobdir.IsStranded(status),
	})
}

// FinishKept is Finish for the groups of [jobdir.Job.Keep] alone. It needs no cluster.
func (rd *Reader) FinishKept(ctx context.Context, j *jobdir.Job, options FinishOptions) (int, error) {
	return rd.finish(ctx, j, options, standing{
		each:  func(ctx context.Context, visit func(outcome) error) error { return eachKept(ctx, j, nil, visit) },
		ahead: func() (map[uint32][]ident.Job, error) { return nil, nil },
	})
}

// A standing tells, whenever it is asked, which rows there are.
type standing struct {
	each  func(ctx context.Context, visit func(outcome) error) error
	ahead func() (map[uint32][]ident.Job, error)
	// moves tells that volunteers may yet add to each.
	moves bool
	// isStranded leaves a group that has changed without rows, and runs the others.
	isStranded bool
	// atOnce, if set, is how many groups eachLacking takes side by side.
	atOnce int
}

// settledInLaterRuns names, for each place in the input, the runs that complete a job and have a result for it.
func (rd *Reader) settledInLaterRuns(ctx context.Context, j *jobdir.Job) (map[uint32][]ident.Job, error) {
	ahead := map[uint32][]ident.Job{}
	for later, err := range jobdir.Under(filepath.Dir(j.Dir())) {
		if err != nil {
			return nil, err
		}
		completed := later.Completes()
		for completed != nil && completed.ID() != j.ID() {
			completed = completed.Completes()
		}
		if completed == nil {
			continue
		}
		for result, err := range rd.groupsAsTheyCome(ctx, later) {
			if err == nil {
				place := j.InputGroup(result.Task.Index())
				ahead[place] = append(ahead[place], later.ID())
			} else if IsLoss(err) { // It may have had any.
				for place := range j.Terms().Groups {
					ahead[place] = append(ahead[place], later.ID())
				}
			} else if api.CodeOf(err) != api.NotFound {
				return nil, err
			}
		}
	}
	return ahead, nil
}

func (rd *Reader) finish(ctx context.Context, j *jobdir.Job, options FinishOptions, rows standing) (int, error) {
	unlock, err := j.Lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	revised, err := j.Code().Revise(ctx, options.Function, options.Module, options.Data, options.Params)
	if err != nil {
		return 0, err
	}
	if err := j.Reading().CheckReading(ctx, revised, jobdir.Answers{NoFamilies: options.NoFamilies, SharedFamilies: options.SharedFamilies}); err != nil {
		return 0, err
	}
	f := &finisher{job: j, options: options, function: revised.Spec, params: jobdir.HashOfParams(revised.Params), rows: rows, saveAt: time.Now().Add(saveLocalEvery)}
	f.kin, f.seen = kinOf(j), jobdir.KeptTexts{}
	f.program, err = j.Code().FittingProgram(ctx, revised)
	if err != nil {
		return 0, err
	}
	f.check, err = j.Input().Packer().NewCheck(options.Documents)
	if err != nil {
		return 0, err
	}
	f.earlierSaves, err = j.Local().EarlierSaves()
	if err != nil {
		return 0, err
	}
	// Saved rows stay for good, so an input is refused before any is made.
	if _, err := rows.eachLacking(ctx, f.admit); err != nil {
		return 0, err
	}
	if err := rd.checkWhole(ctx, j, f.program, rows); err != nil {
		return 0, err
	}
	if f.isAnotherFunction() && !f.function.IsBuiltIn() {
		f.check = rd.withTrial(ctx, j.Input(), f.program, f.check)
	}
	f.split = sync.OnceValues(f.findSplit)
	ctx = function.SideBySide(ctx, nil)
	rows.atOnce = function.GroupsAtOnce(ctx, f.program, localRuns)
	lost, err := rows.eachLacking(ctx, f.run)
	if err = errors.Join(err, f.save(ctx)); err == nil && lost {
		err = j.Local().NoteStandIns()
	}
	return f.ran, err
}

// eachLacking works side by side on the groups that lack a sound row, and tells whether the cluster has lost the results.
func (s standing) eachLacking(ctx context.Context, work func(context.Context, outcome) error) (lost bool, _ error) {
	runs, running := errgroup.WithContext(ctx)
	runs.SetLimit(cmp.Or(s.atOnce, localRuns))
	err := s.each(ctx, func(o outcome) error {
		if lost, o = lost || o.lost, o.whole(); o.unlabelled() > 0 {
			o.IDs = slices.Clone(o.IDs)
			runs.Go(func() error {
				if err := work(running, o); !s.isStranded || !errors.Is(err, jobdir.ErrChanged) {
					return err
				}
				return nil
			})
		}
		return running.Err()
	})
	return lost, cmp.Or(runs.Wait(), err)
}

// withTrial gives out no documents until a module has passed its trial. That takes in the first group, since a folder may have no sample.
func (rd *Reader) withTrial(ctx context.Context, input *jobdir.Job, program function.Program, checked jobdir.Check) jobdir.Check {
	var once sync.Once
	var refusal error
	return func(g jobdir.Group) ([]intake.Document, error) {
		docs, err := checked(g)
		if err != nil {
			return nil, err
		}
		once.Do(func() {
			var first function.Sample
			first.Add(jobdir.ContentsOf(docs))
			_, refusal = input.Tester().Try(ctx, program, first, rd.tried)
		})
		return docs, refusal
	}
}

type finisher struct {
	job      *jobdir.Job
	options  FinishOptions
	function spec.Spec
	params   ident.Hash
	program  function.Program
	check    jobdir.Check
	rows     standing
	kin      kin
	split    func() (map[jobdir.Family]*splitFamily, error)
	// earlierSaves is the count at the start.
	earlierSaves int

	mu      sync.Mutex
	ran     int
	unsaved []jobdir.LocalResult
	// unsavedBytes is their size, and seen has the kept groups that were run since the last save.
	unsavedBytes int
	seen         jobdir.KeptTexts
	saveAt       time.Time
}

func (f *finisher) isAnotherFunction() bool {
	return !makerWith(f.job.ID(), f.function, f.params).isSameFunction(makerOf(f.job))
}

func (f *finisher) admit(_ context.Context, o outcome) error {
	if o.lost && f.isAnotherFunction() && !f.job.Local().HasStandIns() {
		return errStandInsDiffer
	}
	_, err := f.check(o.Group)
	return err
}

func (f *finisher) run(ctx context.Context, before outcome) error {
	docs, err := f.check(before.Group)
	if err != nil {
		return err
	}
	indexes := before.toRun(f.program)
	result, err := f.compute(ctx, pick(docs, indexes))
	if made := result.Records; err == nil {
		result.Records = make([]function.Record, len(docs))
		for i, index := range indexes {
			result.Records[index] = made[i]
		}
		err = f.reunite(ctx, before, result.Records)
	}
	if err != nil {
		return err
	}
	result.Group, result.IDs, result.Marked, result.StandsIn = before.Place, checksumOfIDs(before.IDs), true, before.awaitsLostResults()
	result.Module, result.Data, result.Params = ident.Hash(f.function.Module), ident.Hash(f.function.Data.SHA256), f.params
	if err := f.job.Listing().NoteKept(before.Group, jobdir.ContentsOf(docs)); err != nil {
		return err
	}
	better := false
	for i, r := range localRows(result, f.job.ID()) {
		if r.worth() > before.rows[i].worth() {
			better = true
		} else if before.rows[i].isSound() {
			result.Records[i] = function.Record{}
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	f.ran++
	if f.options.Progress != nil {
		f.options.Progress(f.ran)
	}
	if before.Kept && !f.job.HasRoll() {
		f.seen.Add(docs)
	}
	if better {
		f.unsaved = append(f.unsaved, result)
		for _, record := range result.Records {
			f.unsavedBytes += sizeOfRecord(record)
		}
	}
	if time.Now().Before(f.saveAt) && f.unsavedBytes < mostUnsaved {
		return nil
	}
	return f.save(ctx)
}

func (f *finisher) compute(ctx context.Context, docs []intake.Document) (result jobdir.LocalResult, err error) {
	result.Records, err = runHere(ctx, f.program, f.kin, docs)
	if err != nil && function.FailureOf(err) != exchange.Disowned && !errors.Is(err, function.ErrNoRoom) {
		return jobdir.LocalResult{Records: slices.Repeat([]function.Record{{Failure: function.FailureOf(err)}}, len(docs))}, nil
	}
	return result, err
}

// giveWay leaves standing the rows that came while these were computed, since they may have been shown.
func (f *finisher) giveWay(ctx context.Context, results []jobdir.LocalResult) error {
	ahead, err := f.rows.ahead()
	records := make(map[uint32][]function.Record, len(results))
	for i, result := range results {
		results[i].Behind, records[result.Group] = ahead[result.Group], result.Records
	}
	if err != nil {
		return err
	}
	// Even the job's own function may give other rows here, where it has more room.
	if saves, err := f.job.Local().EarlierSaves(); err != nil || !f.rows.moves && saves == f.earlierSaves {
		return err
	}
	return f.rows.each(ctx, func(o outcome) error {
		if own := records[o.Place]; len(own) == len(o.rows) {
			for i, r := range o.whole().rows {
				if r.isSound() {
					own[i] = function.Record{}
				}
			}
		}
		return nil
	})
}

func (f *finisher) save(ctx context.Context) error {
	if cause := context.Cause(ctx); errors.Is(cause, function.ErrFaultyDevice) {
		return cause
	}
	results, seen, began := f.unsaved, f.seen, time.Now()
	// Looking at a large job's rows again takes at most a tenth of the time.
	defer func() { f.saveAt = time.Now().Add(max(saveLocalEvery, 10*time.Since(began))) }()
	f.unsaved, f.unsavedBytes, f.seen = nil, 0, (jobdir.KeptTexts{})
	if len(results)+len(seen) == 0 {
		return nil
	}
	return f.job.WhileSaving(ctx, func(ctx context.Context) error {
		if err := f.job.Listing().SaveKeptTexts(seen); err != nil || len(results) == 0 {
			return err
		}
		if err := f.giveWay(ctx, results); err != nil {
			return err
		}
		return f.job.Local().SaveLocal(results)
	})
}
