package volunteer

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/build"
	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
	"capline/internal/worker/datacache"
	"capline/internal/worker/function"
	"capline/internal/worker/gpu"
	"capline/internal/worker/update"
)

const (
	// stopGrace is how long a stopping worker may take to finish and report what it holds, which is enough for short tasks.
	// Past it the worker just goes, and its next start takes those tasks up again at no new charge.
	stopGrace = 10 * time.Second
	// saveEvery bounds the totals that a crash can lose.
	saveEvery = time.Minute
)

// Options start a worker.
type Options struct {
	Dir        string
	Invitation string
	// Program is the path of this one, which an update replaces.
	Program string
	// Change is to the settings of the last start.
	Change Change
	// LimitMemory, if set, is told how much memory the worker gives, whenever that may have changed.
	LimitMemory func(bytes int64)
	Logger      *slog.Logger
}

// A Status describes a worker, running or not.
type Status struct {
	State   agent.State   `json:"state"`
	Owner   string        `json:"owner"`
	Machine ident.Machine `json:"machine"`
	Placer  string        `json:"placer,omitempty"`
	Dir     string        `json:"dir"`
	// Version is that of the running worker's program, or else of the one that is asked.
	Version string `json:"version"`
	// UpdateStep says how far an update has got, if one is under way.
	UpdateStep string     `json:"update_step,omitempty"`
	LastUpdate LastUpdate `json:"last_update,omitzero"`
	// Trouble says why the machine cannot run customers' functions, if it cannot.
	Trouble string `json:"trouble,omitempty"`
	// Resting says why the worker stays out of the way, if it does.
	Resting string `json:"resting,omitempty"`
	// YieldedCores counts those of its Cores that it leaves to other programs for now, while it does not rest.
	YieldedCores int `json:"yielded_cores,omitempty"`
	// Lent describes its GPU, once it has tried that.
	Lent *gpu.Status `json:"lent_gpu,omitempty"`
	// StillLow tells that NormalPriority was chosen while it ran, and the system does not let it raise its priority again.
	StillLow bool `json:"still_low_priority,omitempty"`
	// Unsaved says why the settings and totals will not outlast this run, if they will not.
	Unsaved string `json:"unsaved,omitempty"`
	Settings
	Contributed Totals `json:"contributed"`
	// Credited is the cluster's count for all the owner's machines, if that was asked for and the cluster has answered.
	Credited *api.Work `json:"credited,omitempty"`
}

func (f *folder) status(stats agent.Stats) Status {
	return Status{
		State: stats.State, Owner: f.Identity.Owner, Machine: f.Identity.Machine, Placer: stats.Placer, Dir: f.dir,
		Trouble: stats.Trouble, Settings: f.Settings.here(), Contributed: f.Totals.plus(stats),
		Version: build.Version(), LastUpdate: f.Update,
	}
}

// A Worker is an enrolled machine that holds its folder.
type Worker struct {
	agent       *agent.Agent
	log         *slog.Logger
	control     *control
	data        *datacache.Cache
	loader      *function.Loader
	priority    priority
	gpu         lentGPU
	limitMemory func(bytes int64)
	// abandon ends the agent at once.
	abandon context.CancelFunc
	// forgoUpdate ends any update, since the worker is to stop.
	forgoUpdate context.CancelFunc
	updater     updater
	// overDisk is set while jobs' data could not be brought within its limit.
	overDisk atomic.Bool
	credit   knownCredit

	// The lookout is keepLooking's own. That closes each channel from changes once it has looked again.
	lookout  lookout
	nextLook *time.Timer
	changes  chan chan struct{}

	// mu guards the rest. The folder's Totals stay those of earlier runs.
	mu     sync.Mutex
	folder *folder
	// giving is the settings as they were fitted to the machine.
	giving     Settings
	conditions conditions
	saved      Totals
	unsaved    string
}

func (w *Worker) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// Start takes the folder, enrolls the machine if need be, and lowers the priority of this process. The caller must then call Run.
func Start(ctx context.Context, options Options) (*Worker, error) {
	if options.Invitation != "" {
		if err := safefile.MkdirAll(options.Dir); err != nil {
			return nil, err
		}
	}
	f, err := openFolder(ctx, options.Dir, lockPatience)
	if err != nil {
		return nil, err
	}
	w := &Worker{folder: f, log: options.Logger, saved: f.Totals, limitMemory: options.LimitMemory, nextLook: time.NewTimer(restCheckEvery)}
	w.priority.log, w.changes = w.log, make(chan chan struct{}, controlConnections)
	w.updater = updater{program: options.Program, wake: make(chan struct{}, 1), staged: make(chan *update.Staged, 1)}
	f.removeTrial()
	w.gpu.log, w.gpu.due = w.log, make(chan struct{}, 1)
	w.gpu.faulted = func() { w.agent.Distrust(func(f spec.Spec) bool { return f.Needs&spec.Workspace != 0 }) }
	if err := w.prepare(ctx, options); err != nil {
		w.gpu.close()
		return nil, errors.Join(err, f.close())
	}
	return w, nil
}

func (w *Worker) prepare(ctx context.Context, options Options) (err error) {
	f := w.folder
	options.Change.applyTo(&f.Settings)
	w.loader = &function.Loader{Threads: fitThreads()}
	w.fitSettings()
	// A GPU that was just asked for must work. One that is only remembered may lack its driver today, and the worker goes on.
	w.gpu.steer(f.Settings, f.Settings.Paused && options.Change.GPU == nil)
	if options.Change.GPU == nil {
		w.gpu.openOrWarn(ctx)
	} else if err := w.gpu.open(ctx); err != nil {
		return err
	}
	fresh := !f.joined()
	if fresh && options.Invitation != "" {
		w.log.Info("joining the cluster; this waits up to a minute for an answer")
	}
	if err := f.join(ctx, options.Invitation); err != nil {
		return err
	}
	f.Identity.Unsure = f.Identity.Unsure || !fresh && f.write(f.record) != nil // as its last run's may have
	w.loader.Memory = w.giving.Memory
	w.data = f.dataCache()
	w.data.Forget = w.loader.Forget
	w.trimData()
	if err := f.savedWork().Trim(); err != nil {
		w.log.Warn("cannot delete old saved work", "error", err)
	}
	w.agent, err = agent.New(f.Identity, agent.Config{
		Cores: w.giving.Cores, Memory: w.giving.Memory, DownloadRate: w.giving.DownloadRate, Data: w.data, Saved: f.savedWork(), Collect: debug.FreeOSMemory,
		Logger: w.log, Fresh: fresh, Save: w.saveIdentity, Loader: w.loader, CheckSandbox: true,
		Device: &w.gpu, GPU: w.gpu.name,
	})
	if err != nil {
		return err
	}
	w.look()
	w.save(true)
	w.control, err = listen(f.dir)
	if err != nil {
		w.log.Warn("the worker cannot take orders from another terminal; Ctrl-C still stops it", "error", err)
	}
	return nil
}

// Run works until the worker is drained, leaves or is revoked, or ctx ends, which drains it too. It also ends with ErrRestart.
func (w *Worker) Run(ctx context.Context) error {
	running, abandon := context.WithCancel(context.WithoutCancel(ctx))
	w.abandon = abandon
	working, stopAgent := context.WithCancel(running)
	defer stopAgent()
	updating, forgoUpdate := context.WithCancel(ctx)
	w.forgoUpdate = forgoUpdate
	defer context.AfterFunc(ctx, func() {
		w.log.Info("stopping: finishing the work in hand")
		w.agent.Drain()
		time.AfterFunc(stopGrace, abandon)
	})()

	defer w.priority.close()
	defer w.gpu.close()

	var helpers sync.WaitGroup
	if w.control != nil {
		helpers.Go(func() { w.control.serve(running, w.obey) })
	}
	helpers.Go(func() { w.keepLooking(running) })
	helpers.Go(func() { w.gpu.keepOpen(running) })
	helpers.Go(func() { w.keepTotals(running) })
	helpers.Go(func() { w.keepUpdated(updating, stopAgent) })
	err := w.agent.Run(working)
	if working.Err() != nil {
		err = nil
	} else if errors.Is(err, agent.ErrRevoked) {
		err = errors.Join(err, w.folder.savedWork().Clear())
	}
	if w.finishUpdate(updating) {
		err = ErrRestart
	}
	forgoUpdate()
	abandon()
	helpers.Wait()
	w.save(false)
	return errors.Join(err, w.folder.close())
}

// Status describes the worker now.
func (w *Worker) Status() Status {
	stats := w.agent.Stats()
	w.mu.Lock()
	defer w.mu.Unlock()
	status := w.folder.status(stats)
	status.Cores, status.Memory, status.Unsaved = w.giving.Cores, w.giving.Memory, w.unsaved
	status.Resting, status.StillLow = w.conditions.resting(), w.priority.stuck.Load()
	status.Lent = w.gpu.status()
	if status.Resting == "" {
		status.YieldedCores = w.giving.Cores - w.conditions.cores(w.giving.Cores)
	}
	if status.State == agent.Paused && !status.Paused {
		status.State = Resting
	}
	status.UpdateStep = w.updater.step
	switch {
	case status.State == agent.Stopped && status.UpdateStep != "":
		status.State = Updating
	case stats.Outdated && status.State != agent.Stopped:
		status.State = Outdated
	}
	return status
}

func (w *Worker) obey(ctx context.Context, request Request) Status {
	switch {
	case request.changesSettings():
		w.change(request)
	case request.Order == Update:
		w.change(Request{Order: Set, Change: request.Change})
		w.askForUpdate()
	case request.Order == Drain:
		w.forgoUpdate()
		w.agent.Drain()
	case request.Order == Leave:
		w.forgoUpdate()
		w.agent.Leave()
		time.AfterFunc(stopGrace, w.abandon)
	}
	if request.Order != Report {
		w.log.Info("told to " + string(request.Order))
	}
	if !request.Credit {
		return w.Status()
	}
	credited := w.credit.get(ctx, w.agent.Identity(), w.agent.Stats().Placer != "")
	status := w.Status()
	status.Credited = credited
	return status
}

func (w *Worker) keepTotals(ctx context.Context) {
	for sleep.For(ctx, saveEvery) {
		w.save(false)
		if w.overDisk.Load() {
			w.trimData()
		}
	}
}

// fitSettings follows a change to the folder's.
func (w *Worker) fitSettings() {
	before, chosen := w.giving, w.folder.Settings
	w.giving = chosen.here()
	if most := max(1, w.loader.MostProcesses()); w.giving.Cores > most {
		w.giving.Cores = most
		w.log.Warn("giving fewer cores, since the limit on threads has room for no more sandboxes", "cores", most)
	}
	if w.giving.Memory == before.Memory {
		return
	}
	if w.giving.Memory < chosen.Memory {
		w.log.Warn("giving less memory than was chosen, since the machine or its cgroup has no more", "bytes", w.giving.Memory)
	}
	if w.limitMemory != nil {
		w.limitMemory(w.giving.Memory)
	}
}

func (w *Worker) trimData() {
	err := w.data.Trim()
	if wasOver := w.overDisk.Swap(err != nil); err != nil && !wasOver {
		w.log.Warn("cannot bring the data of jobs within --disk yet", "error", err)
	}
}

// save writes the record, if it has changed, the totals have, or the last write failed. A failure stops no work.
func (w *Worker) save(changed bool) {
	stats := w.agent.Stats()
	w.mu.Lock()
	defer w.mu.Unlock()
	totals := w.folder.Totals.plus(stats)
	if !changed && totals == w.saved && w.unsaved == "" {
		return
	}
	r := w.folder.record
	r.Totals, w.saved = totals, totals
	if err := w.folder.write(r); err == nil {
		w.unsaved = ""
	} else if w.unsaved == "" {
		w.unsaved = err.Error()
		w.log.Warn("cannot save the settings and totals; working on, and trying again each minute", "error", err)
	}
}

// saveIdentity leaves a failure to save, which tries again.
func (w *Worker) saveIdentity(identity agent.Identity) error {
	w.mu.Lock()
	w.folder.Identity = identity
	w.mu.Unlock()
	w.save(true)
	return nil
}
