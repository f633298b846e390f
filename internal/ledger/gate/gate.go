// Package gate is the ledger's hot path. It turns the requests that placers forward into Raft entries,
// and the outcomes of committed entries into sealed replies.
//
//	link ──► policy.Plan ──► Raft ──► kernel.Apply, policy.Observe, custody.Clear ──► custody.Release ──► link
//	one goroutine  between applies    the apply goroutine                              one goroutine
//	for each placer                                                                    for each entry
//
// Planning and applying are a shard's only serial steps, so the opening and sealing of messages happens before or after them.
// Nothing is allocated, timed or scheduled for an ordinary request. Every queue is bounded, and a request
// that does not fit is answered with wire.Retry.
package gate

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"capline/internal/base/sleep"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/depot"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/wire"
)

// A Beat is a machine's heartbeat, authenticated. Its slices are valid only during the call that gets it.
type Beat struct {
	Machine    ident.Machine
	Enrollment ident.Enrollment
	// Address is the machine's IP address, as its placer claims.
	Address   []byte
	Plaintext []byte
	// MemoryMiB and Cores are what it lends, by the bid that its placer showed, or zero if that showed none.
	MemoryMiB, Cores uint32
}

// Config is what a Gate needs from its node.
type Config struct {
	Vault *custody.Vault
	Depot *depot.Depot
	// Heartbeat answers a heartbeat, without blocking. An error that is codec.ErrMalformed
	// refuses the heartbeat, and any other sends it elsewhere.
	Heartbeat func(Beat) (exchange.BeatReply, error)
	// Layout has the cluster's addresses and shards, for placers.
	Layout func() layout.Layout
	// BlobsUp reports whether machines can get their input.
	BlobsUp func() bool
	Logger  *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// A Gate serves one node's links to placers.
type Gate struct {
	config  Config
	metrics *metrics
	shards  [wire.MaxShard + 1]atomic.Pointer[Shard]
	placers atomic.Int32
	// lag is the mean of their links' lags.
	lag   atomic.Int64
	dates *dates

	answerers sync.Pool
	answering chan struct{}
	detained  *semaphore.Weighted

	mu     sync.Mutex
	links  map[*link]struct{}
	claims map[ident.Shard][]byte // the last bulletin of each group that this node leads
	pulses int64
	closed bool
}

// New returns a Gate with no shards.
func New(config Config) *Gate {
	return &Gate{
		config:    config,
		dates:     newDates(config.Vault),
		metrics:   newMetrics(config.Metrics),
		answerers: sync.Pool{New: func() any { return &answerer{releaser: config.Vault.Releaser()} }},
		answering: make(chan struct{}, maxAnswering),
		detained:  semaphore.NewWeighted(detainedBytes),
		links:     map[*link]struct{}{},
		claims:    map[ident.Shard][]byte{},
	}
}

// Placers counts the placers that were heard from lately.
func (g *Gate) Placers() int { return int(g.placers.Load()) }

// placersLag shows an overload before the placers' word of it comes, which waits in the same queues as all else.
func (g *Gate) placersLag() time.Duration { return time.Duration(g.lag.Load()) }

// Run pulses the links until ctx ends, and then closes them.
func (g *Gate) Run(ctx context.Context) {
	defer g.closeLinks()
	for sleep.For(ctx, sleep.ToBeat(wire.PulseEvery)) {
		g.pulse()
		g.dates.pulse()
	}
}

// Announce tells every placer, now and to come, whether this node leads a group and what the group offers.
func (g *Gate) Announce(bulletin wire.Bulletin) {
	if bulletin.Shard == layout.Directory && bulletin.Leading {
		g.dates.term.Store(bulletin.Term)
	}
	frame := bulletin.Append(nil)
	g.mu.Lock()
	defer g.mu.Unlock()
	if bulletin.Leading {
		g.claims[bulletin.Shard] = frame
	} else {
		delete(g.claims, bulletin.Shard)
	}
	for l := range g.links {
		l.out.Send(frame)
	}
}

func (g *Gate) eachShard(visit func(*Shard)) {
	for i := range g.shards {
		if s := g.shards[i].Load(); s != nil {
			visit(s)
		}
	}
}

func (g *Gate) pulse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vouch()
	g.pulses++
	var alive int32
	var lag time.Duration
	for l := range g.links {
		l.pulsed.Store(g.pulses)
		switch silence := l.silentPulses.Add(1); {
		case silence > deadAfterPulses:
			l.out.Close()
		case silence <= absentAfterPulses:
			alive, lag = alive+1, lag+l.lag()
		}
	}
	g.placers.Store(alive)
	g.lag.Store(int64(lag) / int64(max(1, alive)))
	g.metrics.placers.Set(float64(alive))
	frame := g.pulseFrame()
	for l := range g.links {
		l.out.Send(frame)
	}
}

func (g *Gate) pulseFrame() []byte {
	cluster := g.config.Layout()
	shards := ident.Shard(min(cluster.ShardCount(), wire.MaxShard))
	return (&wire.Pulse{Number: uint64(g.pulses), Placers: uint32(g.Placers()), Shards: shards, Ledgers: cluster.Addrs()}).Append(nil)
}

func (g *Gate) attach(l *link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed || len(g.links) >= maxLinks {
		return false
	}
	l.vouched.Store(len(g.links) == 0) // Every shard began a muster as the last link closed.
	g.links[l], l.attachedAt = struct{}{}, g.pulses
	g.placers.Add(1)
	g.eachShard((*Shard).nudge) // A muster may wait for nothing else.
	var greeting []byte
	for _, claim := range g.claims {
		greeting = append(greeting, claim...)
	}
	l.out.Send(append(greeting, g.pulseFrame()...))
	return true
}

func (g *Gate) detach(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vouch() // by this link's last word
	delete(g.links, l)
	g.vouch()
}

func (g *Gate) closeLinks() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closed = true
	for l := range g.links {
		l.out.Close()
	}
}
