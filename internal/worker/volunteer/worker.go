package volunteer

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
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
	// Choose, if set, changes the settings of the last start.
	Choose func(*Settings)
	Logger *slog.Logger
}

// A Status describes a worker, running or not.
type Status struct {
	State   agent.State   `json:"state"`
	Owner   string        `json:"owner"`
	Machine ident.Machine `json:"machine"`
	Placer  string        `json:"placer,omitempty"`
	Dir     string        `json:"dir"`
	// Trouble says why the machine cannot run customers' functions, if it cannot.
	Trouble string `json:"trouble,omitempty"`
	// Resting says why the machine's hours or battery keep it from work, if they do.
	Resting string `json:"resting,omitempty"`
	// Unsaved says why the settings and totals will not outlast this run, if they will not.
	Unsaved string `json:"unsaved,omitempty"`
	Settings
	Contributed Totals `json:"contributed"`
}

func (f *folder) status(stats agent.Stats) Status {
	return Status{
		State: stats.State, Owner: f.Identity.Owner, Machine: f.Identity.Machine, Placer: stats.Placer, Dir: f.dir,
		Trouble: stats.Trouble, Settings: f.Settings.here(), Contributed: f.Totals.plus(stats),
	}
}

// A Worker is an enrolled machine that holds its folder.
type Worker struct {
	agent   *agent.Agent
	log     *slog.Logger
	control *control
	// giving is the settings as they were fitted to the machine at the start.
	giving Settings
	// abandon ends the agent at once.
	abandon context.CancelFunc

	// mu guards the rest. The folder's Totals stay those of earlier runs.
	mu               sync.Mutex
	folder           *folder
	saved            Totals
	resting, unsaved string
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
	w := &Worker{folder: f, log: options.Logger, saved: f.Totals}
	if err := w.prepare(ctx, options); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return w, nil
}

func (w *Worker) prepare(ctx context.Context, options Options) (err error) {
	f := w.folder
	if options.Choose != nil {
		options.Choose(&f.Settings)
	}
	if w.giving = f.Settings.here(); w.giving.Memory < f.Settings.Memory {
		w.log.Warn("giving less memory than was chosen, since the machine or its cgroup has no more", "bytes", w.giving.Memory)
	}
	fresh := !f.joined()
	if fresh && options.Invitation != "" {
		w.log.Info("joining the cluster; this waits up to a minute for an answer")
	}
	if err := f.join(ctx, options.Invitation); err != nil {
		return err
	}
	f.Identity.Unsure = f.Identity.Unsure || !fresh && f.write(f.record) != nil // as its last run's may have
	data, loader := f.dataCache(), &function.Loader{Memory: w.giving.Memory}
	data.Forget = loader.Forget
	if err := data.Trim(); err != nil {
		w.log.Warn("cannot bring the data of jobs within --disk", "error", err)
	}
	if err := f.savedWork().Trim(); err != nil {
		w.log.Warn("cannot delete old saved work", "error", err)
	}
	w.agent, err = agent.New(f.Identity, agent.Config{
		Cores: w.giving.Cores, Memory: w.giving.Memory, DownloadRate: w.giving.DownloadRate, Data: data, Saved: f.savedWork(), Collect: debug.FreeOSMemory,
		Logger: w.log, Fresh: fresh, Save: w.saveIdentity, Loader: loader, CheckSandbox: true,
	})
	if err != nil {
		return err
	}
	if !w.giving.NormalPriority {
		if err := lowerPriority(); err != nil {
			w.log.Warn("cannot lower the worker's priority", "error", err)
		}
	}
	w.checkRest()
	w.save(true)
	if w.control, err = listen(f.dir); err != nil {
		w.log.Warn("the worker cannot take orders from another terminal; Ctrl-C still stops it", "error", err)
	}
	return nil
}

// Run works until the worker is drained, leaves or is revoked, or ctx ends, which drains it too.
func (w *Worker) Run(ctx context.Context) error {
	running, abandon := context.WithCancel(context.WithoutCancel(ctx))
	w.abandon = abandon
	defer context.AfterFunc(ctx, func() {
		w.log.Info("stopping: finishing the work in hand")
		w.agent.Drain()
		time.AfterFunc(stopGrace, abandon)
	})()

	if !w.giving.NormalPriority {
		restore, err := lowerSession()
		if err != nil {
			w.log.Warn("cannot lower the priority of the worker's session", "error", err)
		}
		defer func() {
			if err := restore(); err != nil {
				w.log.Warn("cannot restore the priority of the worker's session", "error", err)
			}
		}()
	}

	var helpers sync.WaitGroup
	if w.control != nil {
		helpers.Go(func() { w.control.serve(running, w.obey) })
	}
	helpers.Go(func() { w.keepRests(running) })
	helpers.Go(func() { w.keepTotals(running) })
	err := w.agent.Run(running)
	if running.Err() != nil {
		err = nil
	} else if errors.Is(err, agent.ErrRevoked) {
		err = errors.Join(err, w.folder.savedWork().Clear())
	}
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
	status.Cores, status.Memory, status.Resting, status.Unsaved = w.giving.Cores, w.giving.Memory, w.resting, w.unsaved
	if status.State == agent.Paused && !status.Paused {
		status.State = Resting
	}
	return status
}

func (w *Worker) obey(order Order) Status {
	switch order {
	case Pause, Resume:
		w.steer(func() { w.folder.Settings.Paused = order == Pause })
		w.save(true)
	case Drain:
		w.agent.Drain()
	case Leave:
		w.agent.Leave()
		time.AfterFunc(stopGrace, w.abandon)
	}
	if order != Report {
		w.log.Info("told to " + string(order))
	}
	return w.Status()
}

func (w *Worker) keepTotals(ctx context.Context) {
	for sleep.For(ctx, saveEvery) {
		w.save(false)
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
