// Package replicasim runs real replicas on a simulated network, clock and disks.
// It uses one goroutine, and a seed replays a run exactly.
//
// Make a [Sim], add groups with [AddGroup], schedule a workload with [Sim.Every]
// and [Sim.After], and call [Sim.Chaos] or inject faults by hand. Then
// [Sim.Settle] heals everything and demands agreement. Throughout, the simulation
// checks that all replicas of a group apply the same commands in the same order.
package replicasim

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
)

// Options configure a Sim. Only Nodes is required.
type Options struct {
	Seed uint64
	// Nodes is how many nodes there are, numbered from 1.
	Nodes int
	// Witness gives the cluster one.
	Witness bool
	// Folder makes the blob store's cells too small for entries.
	Folder bool
	// Bug is a fault to plant, to show that a test can fail.
	Bug Bug
	// Logger gets the faults and the replicas' logs, with the simulated time.
	Logger *slog.Logger
}

// Bug is a defect that the simulation plants around the replicas.
type Bug int

// The bugs.
const (
	NoBug Bug = iota
	// SkippedFsync makes the log's fsync do nothing.
	SkippedFsync
	// OldDiskVotes forges reports that make every boot trust its own disk, and hides the mark, which would catch it.
	OldDiskVotes
	// UnconditionalSwap makes the store take every write of a mark.
	UnconditionalSwap
	// UnheededWitness lets a log lead that holds the head, and falls short of the witness.
	UnheededWitness
	// UnstoredSegments takes a segment's failed write for one that succeeded, so the head drops its entries.
	UnstoredSegments
	// GreedyCollection deletes the next piece too.
	GreedyCollection
	// HastyCollection deletes what a snapshot replaces before the store has made that durable.
	HastyCollection
	// UnkeptDoubts leaves doubts out of the marks.
	UnkeptDoubts
)

// Conditions are the delays and losses at present. They may be changed at any time.
type Conditions struct {
	// Latency is one way. A message takes up to Jitter more, and so may be overtaken.
	Latency, Jitter time.Duration
	// Loss, Duplicates and Stragglers are shares of the messages. A straggler takes
	// seconds, and may outlive its sender and receiver.
	Loss, Duplicates, Stragglers float64
	// A write, a batch of applies and a snapshot each take up to this long.
	Fsync, Apply, Snapshot time.Duration
	// A read or write of a mark takes up to Store, and StoreFailures is the share that fail.
	Store         time.Duration
	StoreFailures float64
	// These make the store refuse every write, or deletion, of a segment or a snapshot.
	RefusesLogWrites, RefusesLogDeletions bool
	// Entries and snapshots take this much longer to leave.
	BulkLatency, SnapshotLatency time.Duration
	// LosesBulk, if set, picks the paths on which only small messages arrive.
	LosesBulk func(from, to replica.NodeID) bool
	// Belated, if set, is a node that gets only reports, and those seconds late, as when a cut ends.
	Belated replica.NodeID
}

// Calm is a healthy local network.
var Calm = Conditions{
	Latency: 200 * time.Microsecond, Jitter: 300 * time.Microsecond,
	Fsync: time.Millisecond, Apply: 200 * time.Microsecond, Snapshot: 20 * time.Millisecond, Store: time.Millisecond,
}

// maxEventsASecond ends a run in which messages breed, and in which the clock would otherwise all but stand still.
const maxEventsASecond = 200_000

// limits are tiny, so that short runs roll segments, snapshot and read back.
var limits = core.Limits{
	Sizes: store.Sizes{Segment: 2 << 10, Cache: 4 << 10}, MinLog: 32 << 10,
	Spill: 256, ScrubEvery: time.Second, Settle: 4 * time.Second,
}

// bucketCell is so small that some heads outgrow it.
const bucketCell = 1 << 10

// Sim is a simulated cluster.
type Sim struct {
	// Rand is the run's only source of randomness. Workloads should use it too.
	Rand       *rand.Rand
	Conditions Conditions

	options Options
	now     time.Duration
	events  events
	serial  uint64
	// bulkBytes sums the entries that were sent.
	bulkBytes int
	// counted is when serial last reached a multiple of maxEventsASecond.
	counted time.Duration
	nodes   []*node
	groups  []simulated
	// store is the blob store. witness is in use if setting says so.
	store, witness *bucket
	setting        stored.Setting
	// cut holds the directed pairs of nodes between which messages are lost.
	cut   map[[2]replica.NodeID]bool
	trace hash.Hash64
	err   error
}

// New returns a cluster whose nodes are up and hold no groups.
func New(options Options) *Sim {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	cellLimit := bucketCell
	if options.Folder {
		cellLimit = blob.MaxCell
	}
	s := &Sim{
		Rand: rand.New(rand.NewPCG(options.Seed, 0)), Conditions: Calm,
		options: options, cut: map[[2]replica.NodeID]bool{}, trace: fnv.New64a(),
		store: newBucket(cellLimit), witness: newBucket(blob.MaxCell), setting: stored.Setting{HasStore: options.Witness},
	}
	for i := range options.Nodes {
		s.nodes = append(s.nodes, &node{id: replica.NodeID(i + 1), disk: newDisk(s)})
		s.Start(replica.NodeID(i + 1))
	}
	return s
}

// Now returns the simulated time since the start.
func (s *Sim) Now() time.Duration { return s.now }

// After schedules f.
func (s *Sim) After(delay time.Duration, f func()) {
	s.serial++
	if s.serial%maxEventsASecond == 0 {
		if s.now-s.counted < time.Second {
			s.Failf("progress: %d events in under a second, so some exchange never ends", maxEventsASecond)
		}
		s.counted = s.now
	}
	heap.Push(&s.events, event{s.now + delay, s.serial, f})
}

// Every calls f at random intervals of the given mean, until stop is called.
func (s *Sim) Every(mean time.Duration, f func()) (stop func()) {
	stopped := false
	var repeat func()
	repeat = func() {
		if !stopped {
			f()
			s.After(s.upTo(2*mean), repeat)
		}
	}
	s.After(s.upTo(2*mean), repeat)
	return func() { stopped = true }
}

// Run lets time pass. It ends early if a check fails.
func (s *Sim) Run(d time.Duration) { s.RunUntil(d, func() bool { return false }) }

// RunUntil runs until done, which it asks after every event, or at most for limit.
func (s *Sim) RunUntil(limit time.Duration, done func() bool) bool {
	end := s.now + limit
	for s.err == nil {
		if done() {
			return true
		}
		if len(s.events) == 0 || s.events[0].at > end {
			s.now = end
			break
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
	return false
}

// Failf records a broken promise, and ends the run.
func (s *Sim) Failf(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("seed %d at %v: %s", s.options.Seed, s.now, fmt.Sprintf(format, args...))
	}
}

// Err returns the first broken promise.
func (s *Sim) Err() error { return s.err }

// Fingerprint is a hash of every message sent so far, and of when.
func (s *Sim) Fingerprint() uint64 { return s.trace.Sum64() }

func (s *Sim) upTo(limit time.Duration) time.Duration {
	return time.Duration(s.Rand.Int64N(int64(limit) + 1))
}

func (s *Sim) chance(p float64) bool { return p > 0 && s.Rand.Float64() < p }

func (s *Sim) note(what string, args ...any) {
	s.options.Logger.Info(what, append(args, "at", s.now)...)
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

// events is a heap, earliest first.
type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
