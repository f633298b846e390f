package volunteer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

const (
	// stopGrace is how long a stopping worker may take to finish and report a hand, which is a few seconds' work.
	// Past it the worker just goes, and its next start takes the hand up again at no new charge.
	stopGrace = 10 * time.Second
	// saveEvery bounds the totals that a crash can lose.
	saveEvery = time.Minute
)

// Options start a worker. A zero Cores or Memory means what was given last time, or else the default.
type Options struct {
	Dir        string
	Invitation string
	Cores      int
	Memory     int64
	Logger     *slog.Logger
}

// defaultCores leaves half of the machine to its owner.
func defaultCores() int { return min(max(1, runtime.NumCPU()/2), agent.MaxCores) }

// A Status describes a worker, running or not.
type Status struct {
	State   agent.State   `json:"state"`
	Owner   string        `json:"owner"`
	Machine ident.Machine `json:"machine"`
	Placer  string        `json:"placer,omitempty"`
	Dir     string        `json:"dir"`
	// Trouble says why the machine cannot run customers' functions, if it cannot.
	Trouble string `json:"trouble,omitempty"`
	Settings
	Contributed Totals `json:"contributed"`
}

func (f *folder) status(stats agent.Stats) Status {
	return Status{stats.State, f.Identity.Owner, f.Identity.Machine, stats.Placer, f.dir, stats.Trouble, f.Settings, f.Totals.plus(stats)}
}

// A Worker is an enrolled machine that holds its folder.
type Worker struct {
	agent   *agent.Agent
	log     *slog.Logger
	control *control
	// abandon ends the agent at once.
	abandon context.CancelFunc

	// mu guards the folder's record, whose Totals stay those of earlier runs.
	mu     sync.Mutex
	folder *folder
	saved  Totals
}

// Start takes the folder, and enrolls the machine if need be. The caller must then call Run.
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
	f.Settings.Cores = cmp.Or(options.Cores, f.Settings.Cores, defaultCores())
	f.Settings.Memory = cmp.Or(options.Memory, f.Settings.Memory, agent.DefaultMemory)
	fresh := !f.joined()
	if fresh && options.Invitation != "" {
		w.log.Info("joining the cluster; this waits up to a minute for an answer")
	}
	if err := f.join(ctx, options.Invitation); err != nil {
		return err
	}
	w.agent, err = agent.New(f.Identity, agent.Config{
		Cores: f.Settings.Cores, Memory: f.Settings.Memory, Logger: w.log, Fresh: fresh, Save: w.saveIdentity,
		Loader: &function.Loader{Memory: f.Settings.Memory}, CheckSandbox: true,
	})
	if err != nil {
		return err
	}
	if f.Settings.Paused {
		w.agent.Pause()
	}
	w.control, err = listen(f.dir)
	return err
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

	var helpers sync.WaitGroup
	helpers.Go(func() { w.control.serve(running, w.obey) })
	helpers.Go(func() { w.keepTotals(running) })
	err := w.agent.Run(running)
	if running.Err() != nil {
		err = nil
	}
	abandon()
	helpers.Wait()
	return errors.Join(err, w.update(func(*record) {}), w.folder.close())
}

// Status describes the worker now.
func (w *Worker) Status() Status {
	stats := w.agent.Stats()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.folder.status(stats)
}

func (w *Worker) obey(order Order) (Status, error) {
	var err error
	switch order {
	case Pause:
		w.agent.Pause()
		err = w.update(func(r *record) { r.Settings.Paused = true })
	case Resume:
		w.agent.Resume()
		err = w.update(func(r *record) { r.Settings.Paused = false })
	case Drain:
		w.agent.Drain()
	case Leave:
		w.agent.Leave()
		time.AfterFunc(stopGrace, w.abandon)
	}
	if order != Report {
		w.log.Info("told to " + string(order))
	}
	return w.Status(), err
}

func (w *Worker) keepTotals(ctx context.Context) {
	for sleep.For(ctx, saveEvery) {
		if err := w.update(nil); err != nil {
			w.log.Warn("cannot save the totals", "error", err)
		}
	}
}

// update saves a change to the record, with the totals so far. With no change, it saves only totals that are new.
func (w *Worker) update(change func(*record)) error {
	stats := w.agent.Stats()
	w.mu.Lock()
	defer w.mu.Unlock()
	totals := w.folder.Totals.plus(stats)
	if change != nil {
		change(&w.folder.record)
	} else if totals == w.saved {
		return nil
	}
	w.saved = totals
	return w.write()
}

// saveIdentity is called by the agent, so it must not call the agent.
func (w *Worker) saveIdentity(identity agent.Identity) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.folder.Identity = identity
	return w.write()
}

func (w *Worker) write() error {
	r := w.folder.record
	r.Totals = w.saved
	return w.folder.write(r)
}
