package core

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

func (r *Replica[T]) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.config.Node),
		// Only a leader's Raft is ticked, so this times just its check of the quorum
		// and its handovers. Raft's unseeded election timer never runs.
		ElectionTick:  int(second / heartbeatEvery),
		HeartbeatTick: 1,
		Storage:       storage[T]{r},
		Applied:       r.handed.Index,

		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUnappliedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	check(err)
	r.raft = node
}

// quietLogger drops Raft's narration without formatting it, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Warningf(string, ...any)           {}
func (quietLogger) Panicf(format string, args ...any) { panic("raft: " + fmt.Sprintf(format, args...)) }

// storage shows a Replica's log to Raft.
type storage[T any] struct{ r *Replica[T] }

func (s storage[T]) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := s.r.hard
	return &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit}, confState(s.r.active), nil
}

func (s storage[T]) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo < s.r.log.First() {
		return nil, raft.ErrCompacted
	}
	entries, err := s.r.log.Entries(lo, hi, maxSize)
	check(err)
	return entries, nil
}

func (s storage[T]) Term(index uint64) (uint64, error) {
	term, ok := s.r.log.Term(index)
	switch {
	case ok:
		return term, nil
	case index < s.r.log.First():
		return 0, raft.ErrCompacted
	default:
		return 0, raft.ErrUnavailable
	}
}

func (s storage[T]) LastIndex() (uint64, error)  { return s.r.log.Last().Index, nil }
func (s storage[T]) FirstIndex() (uint64, error) { return s.r.log.First(), nil }

func (s storage[T]) Snapshot() (*pb.Snapshot, error) { return raftSnapshot(s.r.snapshots.current), nil }

// raftSnapshot describes a snapshot to Raft, which never sees its data.
func raftSnapshot(s store.Snapshot) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &s.Term, Index: &s.Index, ConfState: confState(s.Membership)}}
}

func confState(m wire.Membership) *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, voter := range m.Voters {
		state.Voters = append(state.Voters, uint64(voter.Node))
	}
	for _, learner := range m.Learners {
		state.Learners = append(state.Learners, uint64(learner.Node))
	}
	return state
}
