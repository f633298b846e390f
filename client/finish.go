package client

import (
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// saveLocalEvery bounds the work that an interrupted Finish loses.
const saveLocalEvery = 10 * time.Second

// FinishOptions say how to finish a job on this machine. Only Documents is required.
type FinishOptions struct {
	// Documents returns the documents of one group, in the order of their IDs. It is called concurrently. It is also asked
	// for groups that were uploaded with one that is run, since they share the checksum that shows them to be unchanged.
	Documents func(group uint32, ids []string) ([]Document, error)
	// Function, Module and Data change the job's function, as in RerunOptions. It must keep the same fields.
	Function *Function
	Module   []byte
	Data     Data
	// NoFamilies is as in RerunOptions.
	NoFamilies bool
	// Progress, if set, is told how many groups have been run. It is never called concurrently.
	Progress func(groups int)
}

// Finish runs, on this machine, every group that has a document whose label is missing or in doubt. Nobody else
// reads anything. The labels that were lacking are saved in the job's folder, and from then on are part of its labels
// and summary. A document that is not as it was submitted is Invalid. It returns how many groups it ran.
func (c *Client) Finish(ctx context.Context, j *Job, options FinishOptions) (int, error) {
	status, err := c.Status(ctx, j.id)
	if err != nil {
		return 0, err
	}
	return c.finish(ctx, j, options, standing{
		each: func(ctx context.Context, visit func(outcome) error) error {
			return c.eachOutcome(ctx, j, j.groups(), visit)
		},
		ahead: func() (map[uint32][]JobID, error) { return c.settledInLaterRuns(ctx, j) },
		moves: !status.State.Ended(),
	})
}

// FinishKept is Finish for the groups of [Job.Keep] alone. It needs no cluster.
func (c *Client) FinishKept(ctx context.Context, j *Job, options FinishOptions) (int, error) {
	return c.finish(ctx, j, options, standing{
		each:  func(_ context.Context, visit func(outcome) error) error { return j.eachKept(visit) },
		ahead: func() (map[uint32][]JobID, error) { return nil, nil },
	})
}

// A standing tells, whenever it is asked, which rows there are.
type standing struct {
	each  func(ctx context.Context, visit func(outcome) error) error
	ahead func() (map[uint32][]JobID, error)
	// moves tells that volunteers may yet add to each.
	moves bool
}

// settledInLaterRuns names, for each place in the input, the runs that complete a job and have a result for it.
func (c *Client) settledInLaterRuns(ctx context.Context, j *Job) (map[uint32][]JobID, error) {
	ahead := map[uint32][]JobID{}
	for later, err := range jobsUnder(filepath.Dir(j.dir)) {
		if err != nil {
			return nil, err
		}
		completed := later.completes
		for completed != nil && completed.id != j.id {
			completed = completed.completes
		}
		if completed == nil {
			continue
		}
		for result, err := range c.SealedResults(ctx, later.id, GroupTask(0)) {
			if err == nil {
				place := j.InputGroup(result.Task.Index())
				ahead[place] = append(ahead[place], later.id)
			} else if CodeOf(err) != NotFound {
				return nil, err
			}
		}
	}
	return ahead, nil
}

func (c *Client) finish(ctx context.Context, j *Job, options FinishOptions, rows standing) (int, error) {
	unlock, err := j.lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	revised, err := j.revise(ctx, options.Function, options.Module, options.Data)
	if err != nil {
		return 0, err
	}
	if err := c.checkReading(ctx, j, revised, options.NoFamilies); err != nil {
		return 0, err
	}
	f := &finisher{job: j, options: options, function: revised.function, rows: rows, saveAt: time.Now().Add(saveLocalEvery)}
	if f.program, err = c.fittingProgram(ctx, j, revised); err != nil {
		return 0, err
	}
	if f.check, err = j.Input().newCheck(options.Documents); err != nil {
		return 0, err
	}
	if f.isAnotherFunction() && !f.function.IsBuiltIn() {
		f.check = c.withTrial(ctx, j.Input(), f.program, f.check)
	}
	if f.earlierSaves, err = j.earlierSaves(); err != nil {
		return 0, err
	}
	runs, running := errgroup.WithContext(ctx)
	runs.SetLimit(min(runtime.GOMAXPROCS(0), 16)) // Each may use all the memory that a module is allowed.
	err = rows.each(ctx, func(o outcome) error {
		if o.unlabelled() > 0 {
			o.ids = slices.Clone(o.ids)
			runs.Go(func() error { return f.run(running, o) })
		}
		return running.Err()
	})
	if runErr := runs.Wait(); runErr != nil {
		err = runErr
	}
	return f.ran, errors.Join(err, f.save(ctx))
}

// withTrial gives out no documents until a module has passed its trial. That takes in the first group, since a folder may have no sample.
func (c *Client) withTrial(ctx context.Context, input *Job, program function.Program, checked check) check {
	var once sync.Once
	var refusal error
	return func(g groupIDs) ([]Document, error) {
		docs, err := checked(g)
		if err != nil {
			return nil, err
		}
		once.Do(func() {
			var first function.Sample
			first.Add(contentsOf(docs))
			_, refusal = c.try(ctx, input, program, first)
		})
		return docs, refusal
	}
}

// fittingProgram loads a function whose results go beside the job's.
func (c *Client) fittingProgram(ctx context.Context, j *Job, r revision) (function.Program, error) {
	own, err := c.program(ctx, j)
	if err != nil {
		return nil, err
	}
	other, err := c.revisedProgram(ctx, r)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(other.Fields(), own.Fields()) {
		return nil, api.Errorf(Invalid, "the function's results would not fit beside the job's: it needs the same fields, %q", own.Fields())
	}
	return other, nil
}

type finisher struct {
	job      *Job
	options  FinishOptions
	function Function
	program  function.Program
	check    check
	rows     standing
	// earlierSaves is the count at the start.
	earlierSaves int

	mu      sync.Mutex
	ran     int
	unsaved []localResult
	saveAt  time.Time
}

func (f *finisher) isAnotherFunction() bool {
	own := f.job.record.Terms.Function
	return f.function.Module != own.Module || f.function.Data != own.Data
}

func (f *finisher) run(ctx context.Context, before outcome) error {
	docs, err := f.check(before.groupIDs)
	if err != nil {
		return err
	}
	result, err := f.compute(ctx, docs)
	if err != nil {
		return err
	}
	result.Group, result.IDs = before.group, checksumOfIDs(before.ids)
	result.Module, result.Data = Hash(f.function.Module), Hash(f.function.Data.SHA256)
	if before.kept && !f.job.HasRoll() && !f.job.Input().isListed() {
		if err := f.job.saveValue(keptGroup{before.ids, contentsOf(docs)}, spoolDir, keptGroupFile(before.group)); err != nil {
			return err
		}
	}
	better := false
	for i, r := range result.rows(f.job.id) {
		if r.worth() > before.rows[i].worth() {
			better = true
		} else if before.rows[i].isSound() {
			result.Records[i] = function.Record{}
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ran++; f.options.Progress != nil {
		f.options.Progress(f.ran)
	}
	if better {
		f.unsaved = append(f.unsaved, result)
	}
	if time.Now().Before(f.saveAt) {
		return nil
	}
	return f.save(ctx)
}

func (f *finisher) compute(ctx context.Context, docs []Document) (result localResult, err error) {
	plain, err := f.program.Run(ctx, contentsOf(docs))
	if failure := function.FailureOf(err); err != nil && failure != exchange.Disowned && !errors.Is(err, function.ErrNoRoom) {
		return localResult{Records: slices.Repeat([]function.Record{{Failure: failure}}, len(docs))}, nil
	} else if err != nil {
		return result, err
	}
	if result.Records, err = f.program.Records(plain); err != nil {
		return result, err
	}
	return result, function.MakeRoom(result.Records, func(i int) ([]function.Record, error) {
		alone, err := f.compute(ctx, docs[i:i+1])
		return alone.Records, err
	})
}

// giveWay leaves standing the rows that came while these were computed, since they may have been shown.
func (f *finisher) giveWay(ctx context.Context, results []localResult) error {
	ahead, err := f.rows.ahead()
	records := make(map[uint32][]function.Record, len(results))
	for i, result := range results {
		results[i].Behind, records[result.Group] = ahead[result.Group], result.Records
	}
	if err != nil {
		return err
	}
	// The job's own function gives the rows that its volunteers do.
	mayDiffer := f.rows.moves && f.isAnotherFunction()
	if saves, err := f.job.earlierSaves(); err != nil || !mayDiffer && saves == f.earlierSaves {
		return err
	}
	return f.rows.each(ctx, func(o outcome) error {
		if own := records[o.group]; len(own) == len(o.rows) {
			for i, r := range o.rows {
				if r.isSound() {
					own[i] = function.Record{}
				}
			}
		}
		return nil
	})
}

func (f *finisher) save(ctx context.Context) error {
	results, began := f.unsaved, time.Now()
	// Looking at a large job's rows again takes at most a tenth of the time.
	defer func() { f.saveAt = time.Now().Add(max(saveLocalEvery, 10*time.Since(began))) }()
	if f.unsaved = nil; len(results) == 0 {
		return nil
	}
	return f.job.whileSaving(ctx, func(ctx context.Context) error {
		if err := f.giveWay(ctx, results); err != nil {
			return err
		}
		return f.job.saveLocal(results)
	})
}
