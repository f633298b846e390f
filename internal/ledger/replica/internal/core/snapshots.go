package core

import (
	"errors"
	"io"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

type snapshots struct {
	current store.Snapshot
	takenAt ticks
	// incoming is the snapshot being offered to Raft.
	incoming store.Snapshot
	// wanted asks for a snapshot; taking is set while this replica has the turn.
	wanted, taking bool
	// compactAt is when to drop the log up to compactTo, if that is not zero.
	compactAt ticks
	compactTo uint64
	// sending lists the nodes to which a snapshot is on its way.
	sending map[wire.NodeID]bool
}

// RequestSnapshot asks for a snapshot as soon as it is this replica's turn.
func (r *Replica[T]) RequestSnapshot() { r.snapshots.wanted = true }

func (r *Replica[T]) tickSnapshots() {
	s := &r.snapshots
	if s.compactTo != 0 && r.now >= s.compactAt {
		r.compact()
	}
	if s.taking || r.handed.Index <= s.current.Index {
		return
	}
	outgrown := r.log.WeightAfter(s.current.Index)-r.log.WeightAfter(r.handed.Index) >
		max(r.config.Limits.MinLog, logPerSnapshot*s.current.Size)
	stale := r.now-s.takenAt > max(refreshAfter, ticks(s.current.Size/refreshRate)*second)
	if (s.wanted || outgrown || stale) && r.config.SnapshotTurn.CompareAndSwap(false, true) {
		s.wanted, s.taking = false, true
		r.takeSnapshot(store.Snapshot{Position: r.handed, Digest: r.log.Digest(r.handed.Index), Membership: r.active})
	}
}

func (r *Replica[T]) takeSnapshot(next store.Snapshot) {
	save := func(write func(io.Writer) error) Job {
		return func() func() {
			saved, err := store.SaveSnapshot(r.config.FS, "own", next, func(w io.Writer) error {
				return write(stoppable{w, &r.stopped})
			})
			return func() {
				check(err)
				r.endSnapshotTurn()
				r.adoptSnapshot(saved)
			}
		}
	}
	r.driver.Run(MachineLane, func() func() {
		if r.applier.broken {
			return nil
		}
		write := r.applier.machine.Snapshot()
		return func() { r.driver.Run(SnapshotLane, save(write)) }
	})
}

func (r *Replica[T]) endSnapshotTurn() {
	if r.snapshots.taking {
		r.snapshots.taking = false
		r.config.SnapshotTurn.Store(false)
	}
}

func (r *Replica[T]) adoptSnapshot(next store.Snapshot) {
	s := &r.snapshots
	if next.Index > s.current.Index {
		s.current, s.takenAt = next, r.now
		r.chain.scrubAt = r.now
	}
	if s.compactTo == 0 {
		r.scheduleCompaction()
	}
	r.prune(0)
}

func (r *Replica[T]) scheduleCompaction() {
	s := &r.snapshots
	s.compactTo, s.compactAt = s.current.Index, r.now
	if r.config.Limits.KeepLog {
		s.compactAt += keepLogFor
	}
}

func (r *Replica[T]) compact() {
	s := &r.snapshots
	if r.keepsLogForAFollower() {
		return
	}
	r.prune(r.log.Compact(s.compactTo))
	if s.compactTo < s.current.Index {
		r.scheduleCompaction()
	} else {
		s.compactTo = 0
	}
}

// A gain is how far a follower had come when it was last seen to move.
type gain struct {
	match uint64
	at    ticks
}

// keepsLogForAFollower reports whether a live follower still needs the entries that are due to go. One whose snapshot
// takes minutes would otherwise need another when that lands, for ever.
func (r *Replica[T]) keepsLogForAFollower() (keeps bool) {
	s := &r.snapshots
	hasRoom := r.log.DiskSize() <= keepLogTimes*max(r.config.Limits.MinLog, logPerSnapshot*s.current.Size)
	for _, m := range r.active.All() {
		match, p := r.match(m.Node), r.peer(m.Node)
		if !r.leads() || match >= s.compactTo || r.now-p.heardAt >= keepLogFor {
			continue
		}
		if hasRoom && (s.sending[m.Node] || match != p.gain.match) {
			p.gain = gain{match, r.now}
		}
		keeps = keeps || r.heardLately(m.Node) && r.now < s.compactAt+keepLogAtMost || hasRoom && r.now < p.gain.at+keepLogAtMost
	}
	return keeps
}

func (r *Replica[T]) prune(keepSegment uint64) {
	keepSnapshot := r.snapshots.current.Index
	r.driver.Run(SnapshotLane, func() func() {
		store.Prune(r.config.FS, keepSnapshot, keepSegment)
		return nil
	})
}

func (r *Replica[T]) sendSnapshot(message *pb.Message) {
	s, node := &r.snapshots, wire.NodeID(message.GetTo())
	// Raft ignores a snapshot from before its receiver was added.
	listed := s.current.Membership.Has(node)
	if !listed || s.sending[node] {
		s.wanted = s.wanted || !listed && !s.taking
		r.raft.ReportSnapshot(uint64(node), raft.SnapshotFailure)
		return
	}
	file, err := store.OpenSnapshot(r.config.FS, s.current.Index)
	check(err)
	s.sending[node] = true
	m := r.envelope(r.peer(node).boot)
	m.Raft = message
	r.driver.SendSnapshot(r.member(node), m, file)
}

// SnapshotSent reports the end of a SendSnapshot. An error that wraps
// store.ErrDamaged means that this replica's own file is damaged.
func (r *Replica[T]) SnapshotSent(node wire.NodeID, err error) {
	r.Do(func() {
		delete(r.snapshots.sending, node)
		status := raft.SnapshotFinish
		if errors.Is(err, store.ErrDamaged) {
			check(err)
		} else if err != nil {
			status = raft.SnapshotFailure
			r.config.Logger.Warn("could not send a snapshot", "to", node, "error", err)
		}
		if r.raft != nil {
			r.raft.ReportSnapshot(uint64(node), status)
		}
	})
}

// ReceiveSnapshot handles a message whose snapshot the driver has saved in the
// folder. The file holds committed state, so it is harmless if Raft declines it.
func (r *Replica[T]) ReceiveSnapshot(m *wire.Message, saved store.Snapshot) {
	r.Do(func() {
		if m.Raft.GetType() == pb.MsgSnap && r.notePeer(m) {
			r.snapshots.incoming, m.Raft.Snapshot = saved, raftSnapshot(saved)
			r.receiveRaft(m)
		}
	})
}

// installSnapshot replaces the log and the state with the incoming snapshot.
func (r *Replica[T]) installSnapshot() {
	next := r.snapshots.incoming
	file, err := store.OpenSnapshot(r.config.FS, next.Index)
	check(err)
	r.log.Install(next)
	r.handed, r.active = next.Position, next.Membership
	r.learnMembership(next.Membership)
	r.adoptSnapshot(next)
	r.abandonProposals()
	r.config.Logger.Info("installing a snapshot", "index", next.Index, "bytes", next.Size)
	r.driver.Run(MachineLane, func() func() {
		err := r.applier.restore(file, next.Index)
		return func() {
			check(err)
			r.applied = next.Index
		}
	})
}
