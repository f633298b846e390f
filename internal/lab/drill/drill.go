// Package drill runs a drill: real servers, a simulated fleet, jobs and faults, and then checks of every promise
// against what machines and customers saw. drills/README.md describes the file and the output.
//
// Package scenario reads the file, stage starts the cluster and the fleet, customer and faults act on them,
// history keeps the records, and check judges them. This package keeps the clock.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/faults"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/drill/stage"
	"capline/internal/lab/drill/timeline"
)

// Options say where a drill runs and what it writes.
type Options struct {
	// Stage's Dir, Records and Failed are filled in.
	Stage stage.Options
	// Out receives the summary, the logs and, with CSV, the history.
	Out string
	CSV bool
	// Keep leaves the servers' folders and the blobs in Out.
	Keep bool
	// Log receives a line for each step and event, and one every few seconds between them.
	Log io.Writer
}

// A run is one drill under way.
type run struct {
	cast    *scenario.Cast
	options Options
	folder  folder
	// abort ends the drill early, for a cause that becomes its finding.
	abort context.CancelCauseFunc

	stage    *stage.Stage
	injector *faults.Injector
	store    *history.Store
	jobs     []*customer.Job
	uplinks  []*customer.Uplink
	overruns *overrunWatch
	machines *timeline.Machines
	spent    []timeline.Sample
	// rolledBack is set once every ledger has been.
	rolledBack atomic.Bool

	// mu guards the log and all below.
	mu        sync.Mutex
	start     time.Time
	lastNote  time.Time
	merges    []history.Merge
	closures  []check.Closure
	lastEvent time.Time
	summary   Summary
}

// Run runs the drill and writes its summary. A drill that broke a promise, or could not be completed, gives
// a summary that says so. An error means that the drill was not started, or that its summary was not written.
func Run(ctx context.Context, cast *scenario.Cast, options Options) (*Summary, error) {
	if err := stage.Fits(cast, options.Stage); err != nil {
		return nil, err
	}
	r := &run{cast: cast, options: options, folder: folder(options.Out), overruns: newOverrunWatch(cast), machines: timeline.Of(cast)}
	r.summary = Summary{Broken: []string{}, Jobs: []JobSummary{}, Events: []EventSummary{}, AcceptedBySecond: []int64{}}
	if err := r.folder.prepare(); err != nil {
		return nil, err
	}
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if err := r.perform(ctx); err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if errors.Is(err, context.Canceled) {
			err = errors.New("it was interrupted")
		}
		// A message that names a log names the place where it will be.
		r.broke("the drill was not completed: %s", strings.ReplaceAll(err.Error(), r.folder.work(), options.Out))
	}
	r.summary.Passed = len(r.summary.Broken) == 0
	return &r.summary, errors.Join(r.folder.writeSummary(&r.summary), r.folder.tidy(options.Keep))
}

func (r *run) perform(ctx context.Context) (err error) {
	if r.store, err = history.NewStore(filepath.Join(r.folder.work(), "history"), len(r.cast.Work)); err != nil {
		return err
	}
	options := r.options.Stage
	options.Dir, options.Failed = r.folder.work(), r.abort
	options.Records = func(job int, records history.Log) {
		r.store.Add(job, records)
		r.overruns.observe(job, records)
	}
	r.notef("starting: %d machines of %d owners, %d jobs", len(r.cast.Machines), len(r.cast.Enrollments), len(r.cast.Work))
	if r.stage, err = stage.Open(ctx, r.cast, options); err != nil {
		return err
	}
	defer r.stage.Close()

	background, stopBackground := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer stopBackground()
	if cluster := r.stage.Cluster; cluster != nil {
		r.injector = faults.New(cluster, r.stage.Network, r.cast.Events, filepath.Join(r.folder.work(), "copies"))
		helpers.Go(func() { r.injector.FollowLeaders(background) })
		helpers.Go(func() { r.abortOn(background, r.injector.KeepCopies(background)) })
	}
	if err := r.prepare(ctx); err != nil {
		return err
	}
	if err := r.play(ctx); err != nil {
		return err
	}
	stopBackground()
	return r.judge(ctx)
}

// prepare seals the jobs and enrolls the fleet. With the fleet on other hosts neither slows the other, so both go at once.
// Jobs that may be cut into slices are sealed last, since the cluster cuts them for the fleet that it has.
func (r *run) prepare(ctx context.Context) error {
	seal, err := r.sealer(ctx)
	if err != nil {
		return err
	}
	var sealing sync.WaitGroup
	sealing.Go(func() { r.abortOn(ctx, seal(false)) })
	if r.options.Stage.Listen == "" {
		sealing.Wait()
	}
	if ctx.Err() == nil {
		r.abortOn(ctx, r.stage.EnrollFirst(ctx, func(ready, total int64) { r.progressf("enrolling: %d of %d machines online", ready, total) }))
		r.notef("%d machines have been online", r.stage.Fleet.Tally().Ready)
	}
	if sealing.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err := seal(true); err != nil {
		return err
	}
	var slices [][]history.Slice
	for _, job := range r.jobs {
		slices = append(slices, job.Slices())
	}
	r.stage.Fleet.Record(slices...)
	return nil
}

// sealer returns a function that prepares, off the clock, either the jobs that may be cut or the others.
func (r *run) sealer(ctx context.Context) (seal func(mayBeCut bool) error, _ error) {
	clients := make([]*client.Client, len(r.cast.Jobs))
	for i, class := range r.cast.Jobs {
		var err error
		if clients[i], err = r.stage.Customer(ctx, class.Name); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, clients[i].Close)
		r.uplinks = append(r.uplinks, customer.Connect(clients[i], class.UploadMbit))
	}
	dir := filepath.Join(r.folder.work(), "jobs")
	data, err := customer.MakeData(r.cast, dir)
	if err != nil {
		return nil, fmt.Errorf("making the jobs' data: %w", err)
	}
	corpus := r.cast.Corpus()
	r.jobs = make([]*customer.Job, len(r.cast.Work))
	var sealed atomic.Int64
	return func(mayBeCut bool) error {
		sealing, ctx := errgroup.WithContext(ctx)
		sealing.SetLimit(jobsAtOnce())
		defer r.keepSaying(func() string {
			return fmt.Sprintf("sealing: %d of %d jobs done, with %d machines online", sealed.Load(), len(r.jobs), r.stage.Fleet.Tally().Ready)
		})()
		for i := range r.cast.Work {
			plan := &r.cast.Work[i]
			if mayBeCut != (plan.Terms.Groups/2 >= r.stage.Slicing.Groups) {
				continue
			}
			sealing.Go(func() (err error) {
				defer sealed.Add(1)
				r.jobs[i], err = customer.Seal(ctx, r.cast, corpus, plan, customer.Options{
					Client: clients[plan.Class], Dir: dir, Data: data[i], Cut: mayBeCut,
					Record: func(page history.Log) { r.store.Add(i, page) }, RolledBack: r.rolledBack.Load,
				})
				if err != nil {
					return fmt.Errorf("sealing %s: %w", plan.Name, err)
				}
				return nil
			})
		}
		return sealing.Wait()
	}, r.stage.OfferData(ctx, data)
}

// jobsAtOnce bounds the jobs that are sealed or checked side by side, and so the drill's own memory.
func jobsAtOnce() int { return max(2, runtime.GOMAXPROCS(0)/2) }

// abortOn ends the drill for an error, unless that came of ctx's end.
func (r *run) abortOn(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		r.abort(err)
	}
}

func (r *run) broke(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.Broken = append(r.summary.Broken, fmt.Sprintf(format, args...))
}

const progressEvery = 3 * time.Second

// keepSaying shows a line of progress now and then, until stop is called.
func (r *run) keepSaying(line func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var saying sync.WaitGroup
	saying.Go(func() {
		for sleep.For(ctx, progressEvery) {
			r.notef("%s", line())
		}
	})
	return func() {
		cancel()
		saying.Wait()
	}
}

// progressf is notef, unless the last line is recent.
func (r *run) progressf(format string, args ...any) {
	r.mu.Lock()
	due := time.Since(r.lastNote) >= progressEvery
	r.mu.Unlock()
	if due {
		r.notef(format, args...)
	}
}

func (r *run) notef(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastNote = time.Now()
	clock := ""
	if !r.start.IsZero() {
		clock = fmt.Sprintf("%.1fs", time.Since(r.start).Seconds())
	}
	_, _ = fmt.Fprintf(r.options.Log, "%7s  %s\n", clock, fmt.Sprintf(format, args...)) // progress that cannot be shown stops nothing
}
