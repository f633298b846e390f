// Package runner computes a machine's tasks. It has the cores and the memory: it queues the tasks whose input is whole,
// opens and runs each as soon as both allow, spreads documents that stand alone over its cores, and saves what is finished.
// It also knows which work the machine cannot do for now.
//
// It knows nothing of shards or connections. The caller of a method holds the loop's lock, unless the method takes a context.
package runner

import (
	"context"
	"sync/atomic"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/batch"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
	"capline/internal/worker/saved"
)

// A Machine is what a runner needs of the protocol. It is called under the loop's lock.
type Machine interface {
	Connected() bool
	// IdleFor is how long the machine has held no work, beyond the time that asking for more takes.
	IdleFor(now loop.Moment) time.Duration
	// DoubtPlacer follows damaged input.
	DoubtPlacer()
	// FitnessChanged follows a change in what CannotRun says. The machine gives such tasks back.
	FitnessChanged(now loop.Moment)
}

// Supplies bring what tasks share, as a *fetcher.Fetcher does.
type Supplies interface {
	// Module fails with fetcher.ErrNoModule if it is worth asking again.
	Module(ctx context.Context, job ident.Job, module spec.Hash) ([]byte, error)
	// Data returns the path of a whole copy. kept takes the loop's lock, and reports that the copy has been right until then.
	Data(ctx context.Context, job ident.Job, data spec.Data) (path string, kept func() bool, err error)
	// Recheck follows a sign that a copy has changed.
	Recheck(data spec.Data)
}

// An Attempt stands in for running one task, which run does. If report is false, the task stays held and is never reported.
type Attempt = func(ctx context.Context, job ident.Job, task ident.Task,
	run func() ([]byte, exchange.Failure)) (result []byte, failure exchange.Failure, report bool)

// A Piece stands in for running the document at one place in a group, which run does. It may leave that out once ctx has ended.
type Piece = func(ctx context.Context, job ident.Job, task ident.Task, docs [][]byte, place int, run func())

// Config sets a runner up. agent.Config and agent.Hooks explain the fields.
type Config struct {
	Cores   int
	Memory  int64
	Loader  *function.Loader
	Collect func()
	Busy    func(cores int)
	Attempt Attempt
	Each    func(ident.Job) bool
	Piece   Piece
	Saved   saved.Store
	// Device, if set, does the tensor operations of the jobs that it takes.
	Device batch.Device
	// SandboxReady reports why the machine cannot run modules.
	SandboxReady func(context.Context) error
	// FirstRest, if set, is the first rest from a job whose sandbox has failed.
	FirstRest time.Duration
}

// Totals are what a runner has done.
type Totals struct {
	// Bytes is the size of the input that it has read, and Busy the time that it has spent, summed over cores.
	Bytes uint64
	Busy  time.Duration
	// WorkedAt is when a core last ended some work.
	WorkedAt loop.Moment
}

// A Runner is one machine's cores and memory.
type Runner struct {
	loop     *loop.Loop
	machine  Machine
	supplies Supplies
	config   Config
	totals   Totals

	// queue holds the tasks that wait, in the order in which they start, and runs those that have started.
	queue []*Task
	runs  []*run
	// busy counts the cores that have work, and shownBusy is what Config.Busy was last told.
	busy, shownBusy int
	// lastInPieces is that of the latest group, and lastDocs counts the documents of the latest that was in pieces.
	lastInPieces bool
	lastDocs     int
	paces        []jobPace
	// onDevice is the device's station, once it has had a piece.
	onDevice *station
	// braking is set while any step may be halted.
	halted  atomic.Bool
	braking bool
	// repaidAt is when other work will have had as much time as the combines that have cut in.
	repaidAt loop.Moment

	// leftovers has the saved work of earlier processes and shelved tasks, until its task is granted again.
	leftovers []saved.Task
	// deleting has the tasks whose saved work is being deleted. Each channel is closed once it is gone.
	deleting  map[saved.Task]chan struct{}
	diskFails atomic.Bool
	// distrusted has the tasks of DistrustSaved.
	distrusted map[saved.Task]bool

	// withRecords lists the tasks that have memory for a record, the latest last.
	withRecords []*Task
	// recordBytes and workspaceBytes are the memory in use. taskBytes is what the latest task needs of both.
	recordBytes, workspaceBytes, taskBytes int64
	// bufferBytes is the part of workspaceBytes that is in this process.
	bufferBytes int64
	// unsentBytes is the memory of the large results that the ledger has yet to acknowledge.
	unsentBytes int64
	// dataReaders counts the running tasks that read each file, and dataBytes is the size of those files.
	dataReaders map[spec.Data]int
	dataBytes   int64
	// garbage is the bytes of large buffers that have been dropped since Config.Collect.
	garbage atomic.Int64

	// trouble says why the machine takes no modules. unfit is set beside it if not even the built-in function works.
	trouble string
	unfit   bool
	// faults counts the machine's own since it last did such work well.
	faults int
	// setbacks has the jobs that it rests from, or lately did.
	setbacks []*setback
	turns    turns
}

// New returns an idle runner.
func New(loop *loop.Loop, machine Machine, supplies Supplies, config Config) *Runner {
	return &Runner{loop: loop, machine: machine, supplies: supplies, config: config, deleting: map[saved.Task]chan struct{}{}}
}

// Totals returns the present figures.
func (m *Runner) Totals() Totals { return m.totals }

// Started counts the tasks that have left the queue, and not yet ended.
func (m *Runner) Started() int { return len(m.runs) }

// Queued counts the tasks that wait for a core.
func (m *Runner) Queued() int { return len(m.queue) }
