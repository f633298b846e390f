package client

import (
	"cmp"
	"context"
	"errors"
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
	// Documents returns the documents of one group, in the order of their IDs. It is called concurrently.
	Documents func(group uint32, ids []string) ([]Document, error)
	// Function, if set, takes the place of the job's: to give its module other limits, or with Module a mended one.
	// It must have the same fields.
	Function *Function
	Module   []byte
	// Data is what Module reads, if it reads any.
	Data Data
	// Progress, if set, is told how many groups have been run. It is never called concurrently.
	Progress func(groups int)
}

// Finish runs, on this machine, every group that has a document whose label is missing or in doubt. Nobody else
// reads anything. The results are saved in the job's folder, and from then on are part of its labels and summary.
// It returns how many groups it ran.
func (c *Client) Finish(ctx context.Context, j *Job, options FinishOptions) (int, error) {
	return c.finish(ctx, j, options, func(visit func(outcome) error) error { return c.eachOutcome(ctx, j, j.groups(), visit) })
}

// FinishKept is Finish for the groups of [Job.Keep] alone. It needs no cluster.
func (c *Client) FinishKept(ctx context.Context, j *Job, options FinishOptions) (int, error) {
	return c.finish(ctx, j, options, func(visit func(outcome) error) error {
		local, err := j.localResults()
		if err != nil {
			return err
		}
		return j.eachKept(local, visit)
	})
}

func (c *Client) finish(ctx context.Context, j *Job, options FinishOptions, each func(func(outcome) error) error) (int, error) {
	unlock, err := j.lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	f := &finisher{job: j, options: options, saved: time.Now()}
	if f.program, err = c.finishingProgram(ctx, j, options); err != nil {
		return 0, err
	}
	runs, running := errgroup.WithContext(ctx)
	runs.SetLimit(min(runtime.GOMAXPROCS(0), 16)) // Each may use all the memory that a module is allowed.
	err = each(func(o outcome) error {
		if o.unlabelled() > 0 {
			o.ids = slices.Clone(o.ids)
			runs.Go(func() error { return f.run(running, o) })
		}
		return running.Err()
	})
	if runErr := runs.Wait(); runErr != nil {
		err = runErr
	}
	return f.ran, errors.Join(err, f.save())
}

func (c *Client) finishingProgram(ctx context.Context, j *Job, options FinishOptions) (function.Program, error) {
	own, err := c.program(ctx, j)
	if err != nil || options.Function == nil {
		return own, err
	}
	module, data := j.module, options.Data
	if len(options.Module) > 0 {
		module = func(context.Context) ([]byte, error) { return options.Module, nil }
	} else if data, err = j.data(); err != nil {
		return nil, err
	}
	other, err := c.loader.LoadWithData(ctx, options.function(j), module, data.Path)
	if err != nil {
		return nil, api.Errorf(Invalid, "%v", err)
	}
	if !slices.Equal(other.Fields(), own.Fields()) {
		return nil, api.Errorf(Invalid, "the function's results would not fit beside the job's: it needs the same fields, %q", own.Fields())
	}
	return other, nil
}

type finisher struct {
	job     *Job
	options FinishOptions
	program function.Program

	mu      sync.Mutex
	ran     int
	unsaved []localResult
	saved   time.Time
}

func (f *finisher) run(ctx context.Context, before outcome) error {
	docs, err := f.options.Documents(before.group, before.ids)
	if err != nil {
		return err
	}
	result, err := f.compute(ctx, docs)
	if err != nil {
		return err
	}
	ran := f.options.function(f.job)
	result.Group, result.Module, result.Data = before.group, Hash(ran.Module), Hash(ran.Data.SHA256)

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ran++; f.options.Progress != nil {
		f.options.Progress(f.ran)
	}
	if before.records == nil || (outcome{state: Local, records: result.Records}).unlabelled() < before.unlabelled() {
		f.unsaved = append(f.unsaved, result)
	}
	if time.Since(f.saved) < saveLocalEvery {
		return nil
	}
	return f.save()
}

func (f *finisher) compute(ctx context.Context, docs []Document) (result localResult, err error) {
	contents := make([][]byte, len(docs))
	for i, doc := range docs {
		contents[i] = doc.Bytes
	}
	plain, err := f.program.Run(ctx, contents)
	if failure := function.FailureOf(err); err != nil && failure != exchange.Disowned && !errors.Is(err, function.ErrNoRoom) {
		return localResult{Records: slices.Repeat([]function.Record{{Failure: failure}}, len(docs))}, nil
	} else if err != nil {
		return result, err
	}
	result.Records, err = f.program.Records(plain)
	return result, err
}

// function names what will run.
func (o FinishOptions) function(j *Job) Function {
	chosen := *cmp.Or(o.Function, &j.record.Terms.Function)
	if o.Function != nil && len(o.Module) > 0 {
		chosen.Module, chosen.Data = function.ModuleSpec(o.Module).Module, o.Data.Data
	} else if !chosen.IsBuiltIn() {
		chosen.Data = j.record.Terms.Function.Data
	}
	return chosen
}

func (f *finisher) save() error {
	results := f.unsaved
	if f.unsaved, f.saved = nil, time.Now(); len(results) == 0 {
		return nil
	}
	return f.job.saveLocal(results)
}
