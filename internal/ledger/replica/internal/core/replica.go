// Package core is one replica of one group: Raft, the mark, the stored log, recovery, elections,
// snapshots and membership. It has no goroutines, clock, sockets or unseeded randomness.
// A driver calls a Replica's methods one at a time and carries out its requests.
package core

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

// Lane is a queue of slow work. Jobs of one lane run in order, one at a time.
type Lane int

// The lanes.
const (
	LogLane      Lane = iota // writes the log
	MachineLane              // calls the machine and the proposers
	SnapshotLane             // writes snapshots and removes files
	MarkLane                 // reads the marks, and writes the head
	WitnessLane              // writes the witness's mark
	SpillLane                // stores segments
	ChainLane                // scrubs the store's copy of the log, or reads it
	Lanes                    // the number of lanes
)

// Job is slow work, which may run beside the Replica's methods. If it returns a
// function, the driver passes that to Replica.Do.
type Job func() (then func())

// Driver is the world as a Replica sees it. No method may block or call back.
type Driver interface {
	// Send may lose, delay or reorder the message.
	Send(to wire.Member, m *wire.Message)
	// SendSnapshot delivers m and the file to the peer's ReceiveSnapshot, closes
	// the file and calls SnapshotSent.
	SendSnapshot(to wire.Member, m *wire.Message, file *store.SnapshotFile)
	Run(lane Lane, job Job)
	// LeaderChanged announces the leader; its Node is zero if none is known.
	LeaderChanged(leader wire.Member)
	// DoubtChanged announces the doubt that stands in the marks, before any leader that must heed it.
	DoubtChanged(doubt wire.Doubt)
	// ChainWhole announces that the leader has found all of its log in the store.
	ChainWhole()
	// Failed announces that the Replica has stopped because of its disk or machine.
	Failed(err error)
}

// Config configures a Replica.
type Config struct {
	Group wire.GroupID
	Node  wire.NodeID
	// Seeds are whom to ask while the disk names no members.
	Seeds []wire.Member
	// Leavers, if set, lists the nodes that are leaving the cluster. They are no seeds, and may have the only log that reaches the mark.
	Leavers func() []wire.Member
	FS      store.FS
	Marks   MarkStore
	// Log is in Store. Context ends the calls to that, of which Parallel may run at once in a lane.
	Log      stored.Log
	Store    blob.Store
	Context  context.Context
	Parallel int
	// Now returns seconds of Unix time. It decides only when the store's old pieces go.
	Now func() int64
	// Rand must be seeded afresh for every boot.
	Rand   *rand.Rand
	Logger *slog.Logger
	Limits Limits
	// SnapshotTurn is shared by a host's replicas, and set while one is snapshotting.
	SnapshotTurn *atomic.Bool
}

// Replica is one node's part in one group.
type Replica[T any] struct {
	config  Config
	driver  Driver
	applier *applier[T]
	boot    uint64
	now     ticks
	stopped atomic.Bool // read by a snapshot in progress

	// raft is nil until the replica is admitted.
	raft *raft.RawNode
	soft raft.SoftState
	hard store.HardState
	log  *store.Log
	// active is the membership that Raft runs with. known is the newest that is
	// committed, which may have been learnt from a peer.
	active, known wire.Membership
	peers         map[wire.NodeID]*peer
	// leader is what the driver was last told.
	leader wire.NodeID
	// handed is the last entry given to the machine's lane, and applied the index
	// of the last that it has finished.
	handed   wire.Position
	applied  uint64
	retiring bool
	// estranged lasts until the next boot.
	estranged bool
	// tickedAt is the last index at a leader's previous tick.
	tickedAt uint64

	recovery   recovery
	marks      marks
	doubt      doubt
	chain      chain
	refill     refill
	election   election
	succession succession
	stall      stall
	writes     writes
	proposals  proposals[T]
	reads      reads
	snapshots  snapshots
}

// New loads the folder, restores the machine from it, and returns a replica that
// starts to recover at its first Tick.
func New[T any](config Config, machine Machine[T], driver Driver) (*Replica[T], error) {
	disk, err := store.Load(config.FS, config.Limits.Sizes)
	if err != nil {
		return nil, err
	}
	r := &Replica[T]{
		config: config, driver: driver, applier: &applier[T]{machine: machine}, boot: config.Rand.Uint64() | 1,
		hard: disk.Hard, log: disk.Log, active: disk.Snapshot.Membership, known: disk.Snapshot.Membership,
		peers: map[wire.NodeID]*peer{}, handed: disk.Snapshot.Position, applied: disk.Snapshot.Index,
		recovery:  recovery{lost: disk.Lost},
		marks:     marks{noted: disk.Marked, stale: true},
		doubt:     doubt{kept: disk.Doubt},
		writes:    writes{writer: disk.Writer, durable: disk.Log.Last()},
		snapshots: snapshots{current: disk.Snapshot, compactTo: disk.Snapshot.Index, compactAt: keepLogFor, sending: map[wire.NodeID]bool{}},
	}
	r.chain.scrubber = &stored.Scrubber{Log: config.Log, Store: config.Store, Parallel: config.Parallel, Settle: config.Limits.Settle}
	r.learnCommittedChanges()
	if disk.Lost != "" {
		config.Logger.Warn("replica needs its data from peers", "because", disk.Lost)
	}
	return r, r.applier.restoreFrom(config.FS, disk.Snapshot)
}

// fault carries a disk error out of Raft's Storage, which may only panic.
type fault struct{ error }

// Do runs f and then acts on all that it made ready. Once the replica has
// stopped, it does nothing.
func (r *Replica[T]) Do(f func()) {
	if r.stopped.Load() {
		return
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case fault:
			r.Stop()
			r.driver.Failed(fmt.Errorf("group %d stopped: %w; mend or replace the disk and restart this node, and it will catch up from its peers",
				r.config.Group, cause.error))
		default:
			panic(cause)
		}
	}()
	f()
	r.flush()
}

// check stops the replica if err is not nil. It may be called only under Do.
func check(err error) {
	if err != nil {
		panic(fault{err})
	}
}

// Fail stops the replica because of an error of its disk that the driver met.
func (r *Replica[T]) Fail(err error) { r.Do(func() { check(err) }) }

// Tick tells the replica that TickInterval has passed. count is how many ticks the
// host has made, so that all its groups' heartbeats can share a packet.
func (r *Replica[T]) Tick(count int64) {
	r.Do(func() {
		if r.estranged {
			return
		}
		r.tickRecovery()
		r.now++
		r.tickMark()
		r.tickRefill()
		if r.raft != nil {
			r.tickElection(ticks(count)%heartbeatEvery == 0)
			r.tickStall()
			r.tickProposals()
			r.tickSnapshots()
			r.tickChain()
		}
	})
}

// Stop fails every waiting proposal and ends all activity. The driver should then
// finish the jobs that it holds, and call Close.
func (r *Replica[T]) Stop() {
	if r.stopped.Swap(true) {
		return
	}
	r.announceLeader(0)
	r.abandonProposals()
	r.refuseHeld()
	r.endSnapshotTurn()
}

// Close closes the log.
func (r *Replica[T]) Close() error { return r.writes.writer.Close() }

// stoppable makes a long snapshot end soon after its replica does.
type stoppable struct {
	io.Writer
	stopped *atomic.Bool
}

func (w stoppable) Write(p []byte) (int, error) {
	if w.stopped.Load() {
		return 0, errors.New("the replica has stopped")
	}
	return w.Writer.Write(p)
}
