// Package agent is the volunteer's side of Capline. It speaks the machines' protocol: it holds tasks from all shards and jobs,
// hands each to its runner once the input is whole, and reports results in the same message that asks for more.
// Its fetcher brings modules and data over the same connection.
//
// It writes nothing to disk but its identity, functions' data, and finished work that is sealed.
// After a restart the ledger gives it the tasks that it held again, at no new charge.
// It reads only the monotonic clock. An idle agent is one goroutine, whose read deadline is its only timer,
// so that one process can hold thousands.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pki"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/batch"
	"capline/internal/worker/datacache"
	"capline/internal/worker/fetcher"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
	"capline/internal/worker/runner"
	"capline/internal/worker/saved"
)

// MaxCores is the most tasks that an agent runs at once. It leaves room to hold as many again at one shard.
const MaxCores = exchange.MaxHeld / 2

// DefaultMemory is the memory that an agent's tasks may use, unless Config says otherwise.
const DefaultMemory = 16 << 30

// ErrRevoked ends Run when the operator has revoked the machine or its owner, or the machine has left.
var ErrRevoked = errors.New("this machine may no longer take part: ask the operator for a new invitation")

// Config adjusts an agent. The zero value runs one task at a time, silently.
type Config struct {
	// Cores is how many tasks, or pieces of them, run at once, up to MaxCores.
	Cores int
	// Memory bounds the bytes of the tasks' input and of their running modules. A task that cannot fit alone is given back.
	Memory int64
	// GPU, if set, names the GPU that the machine lends now, or returns nothing. It is called under the agent's lock.
	GPU func() string
	// Collect, if set, gives the process's unused memory back to the system. It is called when there is much.
	Collect func()
	// Device, if set, does the tensor operations of the jobs that it takes.
	Device batch.Device
	// DownloadRate, unless it is zero, limits the input to so many bytes a second. It is at least LeastDownloadRate.
	DownloadRate int64
	// Data keeps the data of jobs that have some. Without it the machine takes no such job.
	Data fetcher.Store
	// MirrorTransport, if set, replaces the host's network and its certificate authorities for mirrors.
	MirrorTransport http.RoundTripper
	// Saved, if set, keeps finished work until its task closes.
	Saved saved.Store
	// Save keeps an identity that has changed, as it does with new stamps, and when the cluster is restored or gains a placer.
	Save func(Identity) error
	// Loader may be shared by many agents, which then compile each module once.
	Loader *function.Loader
	Logger *slog.Logger
	// Placers replaces the addresses in the invitation, and any that the operator adds.
	Placers []string
	// Dial, if set, replaces the host's network.
	Dial pki.Dialer
	// Fresh says that the identity has never run, so that it holds no tasks to look for.
	Fresh bool
	// CheckSandbox has Run try the sandbox first, so that no customer's task is spent on finding it broken.
	CheckSandbox bool
	Hooks        Hooks

	// For tests: haste halves the long waits so many times, jobRest and dataRest are the first rests from a job and from data,
	// and the others stand in for pki.Client.Siblings, Loader.SandboxReady and function.Lacking.
	haste        uint
	jobRest      time.Duration
	dataRest     time.Duration
	siblings     func(context.Context, string, net.Addr) []string
	sandboxReady func(context.Context) error
	lacking      func() (spec.Abilities, error)
}

// Hooks let a program watch an agent, or stand between it and its work. Any may be nil.
//
// All but WrapConn, Attempt and Piece are called under the agent's lock: never two at once, and they must not
// call the agent or keep their arguments, but for those of Sent.
type Hooks struct {
	// WrapConn wraps each connection, under its TLS.
	WrapConn func(net.Conn) net.Conn
	// Fetched is told of bytes of jobs' data that have come from a mirror, or else from a placer.
	Fetched func(bytes int, mirrored bool)
	// Online is called when the ledger first answers on a connection.
	Online func()
	// Busy is called whenever the number of cores that have a task changes.
	Busy func(cores int)
	// Sent is called each time that a request leaves that has a letter for a shard, or asks for work.
	Sent func(placer string, request wire.Request)
	// Messages is called with the number of frames in each write to a placer, and in each read from one.
	Messages func(count int)
	// Granted is called for each job's keys in a reply, with the time at which the request was first sent.
	Granted func(asked time.Time, job ident.Job, grants []exchange.Grant)
	// Unread is called likewise for replies that a connection still yields after the agent has closed it.
	Unread func(asked time.Time, job ident.Job, grants []exchange.Grant)
	// Reporting is called when reports are first sent, and Acknowledged when the ledger has them.
	Reporting, Acknowledged func(job ident.Job, reports []exchange.Report)
	// Attempt stands in for running one task, which run does. If report is false, the task stays held and is never reported.
	Attempt runner.Attempt
	// Each stands in for the function's word on whether a job's documents stand alone. If they do, Attempt's run calls Piece for each that is not saved.
	Each  func(job ident.Job) bool
	Piece runner.Piece
}

// A State says in a word what an agent is doing.
type State string

// The states.
const (
	Connecting State = "connecting"
	Idle       State = "idle"
	Fetching   State = "fetching"
	Working    State = "working"
	Paused     State = "paused"
	Suspended  State = "suspended"
	Unable     State = "unable"
	Draining   State = "draining"
	Leaving    State = "leaving"
	Stopped    State = "stopped"
)

// Stats are an agent's state, and what it has contributed since New.
type Stats struct {
	State State `json:"state"`
	// Placer is the address that it is connected to, if any.
	Placer string `json:"placer,omitempty"`
	// Outdated tells that a placer has turned it away for its protocol, and the ledger has not answered since.
	Outdated bool `json:"outdated,omitempty"`
	// Trouble says why the machine takes no modules, or no work at all, while that is a fault of its own.
	Trouble string `json:"trouble,omitempty"`
	// Tasks and Combines count acknowledged results, and Failures acknowledged attempts that gave none.
	Tasks    uint64 `json:"tasks"`
	Combines uint64 `json:"combines"`
	Failures uint64 `json:"failures"`
	// Bytes is the size of the input that it has read.
	Bytes uint64 `json:"bytes"`
	// Busy is the time spent on tasks, summed over cores.
	Busy time.Duration `json:"busy_ns"`
}

// An Agent is one machine. Its methods are safe for concurrent use.
type Agent struct {
	config Config
	token  api.Token
	// placers are the token's addresses and the added ones, in this machine's own random order. The first is its home.
	// Only the goroutine that reads the connection changes them, under the lock.
	placers  []string
	log      *slog.Logger
	instance uint64
	lacks    spec.Abilities
	ran      atomic.Bool
	saving   sync.Mutex

	// loop has the lock, which guards the rest.
	loop     loop.Loop
	runner   *runner.Runner
	fetcher  *fetcher.Fetcher
	identity Identity
	channel  keys.Channel
	stamps   stampBook
	// wish is "", or the Draining or Leaving that the volunteer asked for. A pause holds a drain up, and does not undo it.
	wish   State
	paused bool
	// haltAt is when a pause halts the work in hand.
	haltAt    moment
	suspended bool
	// shutOut is set while a suspension keeps the machine from enrolling again, and so from any heartbeat.
	shutOut bool
	stats   Stats
	// finish ends Run.
	finish context.CancelCauseFunc
	// link is nil between connections.
	link *link
	// troubles counts the connections that have failed since the ledger last answered.
	troubles int
	lanes    []*lane
	// number is the highest that a request has had the use of, or that a shard has spent.
	number uint64
	// searched is the highest shard that has been asked what the machine holds.
	searched  ident.Shard
	beatToken uint64
	date      exchange.Date
	// beatWithBid is set once a heartbeat has left beside a bid, from which the directory learns what the machine lends.
	beatWithBid bool

	// tally counts the tasks of all lanes.
	tally tally
	// shunned lists the jobs that its bids leave out. missed is set while a task whose input has failed may be held.
	shunned []ident.Job
	missed  bool

	pace   pace
	uplink uplink
	// inputMoves counts the connections that have ended since a record last came whole.
	inputMoves int
}

// New returns an agent for an enrolled identity.
func New(identity Identity, config Config) (*Agent, error) {
	token, err := identity.token()
	if err != nil {
		return nil, err
	}
	if identity.Machine == 0 {
		return nil, errors.New("the machine is not enrolled yet")
	}
	if len(config.Placers) > 0 {
		token.Addrs = slices.Clone(config.Placers)
	}
	if len(token.Addrs) == 0 {
		return nil, errors.New("the invitation names no address to connect to: ask the operator for another")
	}
	if err := token.Cluster.CA.Client().CheckProxy(); err != nil {
		return nil, err
	}
	if config.DownloadRate != 0 && config.DownloadRate < LeastDownloadRate {
		return nil, fmt.Errorf("a limit on the download rate is at least %d bytes a second", LeastDownloadRate)
	}
	config.Cores = min(max(config.Cores, 1), MaxCores)
	config.Memory = cmp.Or(max(config.Memory, 0), DefaultMemory)
	if config.siblings == nil {
		config.siblings = token.Cluster.CA.Client().Via(config.Dial).Siblings
	}
	config.Loader = cmp.Or(config.Loader, new(function.Loader))
	if config.sandboxReady == nil {
		config.sandboxReady = config.Loader.SandboxReady
	}
	if config.lacking == nil {
		config.lacking = function.Lacking
	}
	if config.Data == nil {
		config.Data = new(datacache.Cache)
	}
	a := &Agent{config: config, token: token, log: cmp.Or(config.Logger, silent), instance: rand.Uint64()}
	a.lacks, err = config.lacking()
	if err != nil {
		a.log.Warn("this machine will be given no jobs that run a model", "reason", err)
	}
	a.assemble()
	a.stamps.latest, a.pace.carried = Stamps{}, identity.Pace
	maps.Copy(a.stamps.latest, identity.Stamps)
	a.adopt(identity)
	a.orderPlacers()
	if config.Fresh {
		a.searched = wire.MaxShard
	}
	return a, nil
}

var silent = slog.New(slog.DiscardHandler)

// adopt starts afresh under an identity.
func (a *Agent) adopt(identity Identity) {
	a.identity, a.channel = identity, keys.MachineSecret(identity.Secret).Channel()
	for _, l := range a.lanes {
		for _, t := range l.tasks {
			a.move(t, gone)
		}
	}
	a.lanes, a.searched, a.beatToken = nil, 0, 0
}

// A moment is a reading of the agent's monotonic clock.
type moment = loop.Moment

// errDone is the cause with which a drained agent ends its own context.
var errDone = errors.New("nothing is left to report")

// Run works until ctx ends, which stops it at once, as a crash would. It returns nil once Drain or Leave is complete.
// It outlasts any outage, and may be called only once.
func (a *Agent) Run(ctx context.Context) error {
	if a.ran.Swap(true) {
		return errors.New("an agent runs only once")
	}
	ctx, finish := context.WithCancelCause(ctx)
	a.loop.Change(func() { a.loop.Ctx, a.finish = ctx, finish })
	a.runner.Recover()
	if a.config.CheckSandbox {
		a.runner.CheckSandbox(ctx)
	}
	finish(a.stayConnected(ctx))
	a.loop.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errDone) {
		return err
	}
	return nil
}

// Drain finishes and reports the work in hand, and then ends Run.
func (a *Agent) Drain() {
	a.loop.Change(func() {
		if a.wish != Leaving {
			a.wish = Draining
		}
	})
}

// Leave reports what is finished, gives back the rest of the work in hand, and then ends Run.
func (a *Agent) Leave() { a.loop.Change(func() { a.wish = Leaving }) }

// Placers returns the addresses that the agent chooses among. The caller must not change them.
func (a *Agent) Placers() []string { return a.token.Addrs }

// Stats returns the present figures.
func (a *Agent) Stats() Stats {
	a.loop.Lock()
	defer a.loop.Unlock()
	stats, totals := a.stats, a.runner.Totals()
	stats.Bytes, stats.Busy, stats.Trouble = totals.Bytes, totals.Busy, a.runner.Trouble()
	stats.State = a.state()
	if a.link != nil {
		stats.Placer = a.link.address
	}
	return stats
}

func (a *Agent) state() State {
	switch {
	case a.loop.Ctx != nil && a.loop.Ctx.Err() != nil:
		return Stopped
	case a.wish != "":
		return a.wish
	case a.paused:
		return Paused
	case a.held() > 0:
		return Working
	case a.shutOut:
		return Suspended
	case a.link == nil || !a.link.online || !a.link.serving:
		return Connecting
	case a.suspended:
		return Suspended
	case a.runner.Trouble() != "":
		return Unable
	case a.isFetching():
		return Fetching
	}
	return Idle
}

func call(hook func()) {
	if hook != nil {
		hook()
	}
}
