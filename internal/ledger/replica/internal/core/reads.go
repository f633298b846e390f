package core

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// reads are the callers that need the present state and change nothing. They write neither the log nor the mark.
//
// A read has the same two proofs as an entry, each asked for after the read began. A quorum says that no other replica
// leads. The store, and any witness, say that the mark is still this leader's, so nothing is committed that this log lacks, even if
// every replica was rolled back. model/marks.pml checks the second.
type reads struct {
	// One round asks for the proofs at a time. Reads that come meanwhile share the next.
	round, next []func(error)
	// number counts the rounds.
	number uint64
	// after is the last entry that the round waits for.
	after uint64
	// These are set once this round has that proof.
	quorum, mark bool
	// asked is the last heartbeat that asked for a quorum.
	asked *pb.Message
}

func (s *reads) noteSent(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeat && len(m.GetContext()) > 0 {
		s.asked = &pb.Message{Term: new(m.GetTerm()), Context: m.GetContext()}
	}
}

// screen lets a heartbeat's answer confirm only the last round that was asked. A resumed leader may get answers to rounds
// that it has forgotten, at which Raft would panic.
func (s *reads) screen(answer *pb.Message) {
	if answer.GetTerm() != s.asked.GetTerm() || !bytes.Equal(answer.GetContext(), s.asked.GetContext()) {
		answer.Context = nil
	}
}

// Read calls done once, in the machine's lane, if it returns nil. Unless done gets an error, the machine then has
// all that was committed anywhere, or appended here, before the call.
func (r *Replica[T]) Read(done func(error)) error {
	switch {
	case r.leader != r.config.Node:
		return r.notLeader()
	case len(r.reads.next) >= maxReads:
		return ErrOverloaded
	}
	r.Do(func() { r.reads.next = append(r.reads.next, done) })
	return nil
}

// advanceReads ends a round or begins one, if it can, and reports whether it did.
func (r *Replica[T]) advanceReads() bool {
	s := &r.reads
	switch {
	case len(s.round) > 0 && s.quorum && s.mark && r.handed.Index >= s.after:
		r.answerReads(s.round, nil)
		s.round = nil
	// Held proposals came first.
	case len(s.round) == 0 && len(s.next) > 0 && r.leads() && len(r.proposals.held) == 0:
		*s = reads{round: s.next, number: s.number + 1, after: r.log.Last().Index, asked: s.asked}
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, s.number))
	default:
		return false
	}
	return true
}

func (r *Replica[T]) noteQuorums(confirmed []raft.ReadState) {
	for _, c := range confirmed {
		r.reads.quorum = r.reads.quorum || binary.BigEndian.Uint64(c.RequestCtx) == r.reads.number
	}
}

func (s *reads) needsMark() bool { return len(s.round) > 0 && !s.mark }

// noteMarkOwned follows a read or write of the marks that began in the given round, and succeeded.
func (r *Replica[T]) noteMarkOwned(round uint64) {
	if s := &r.reads; !s.mark && round == s.number && r.leads() && r.ownsMark() {
		// A copy of this machine may have marked the very entries that this log has gained since the round began.
		s.mark, s.after = true, max(s.after, r.marks.seen.Index)
	}
}

func (r *Replica[T]) refuseReads() {
	s := &r.reads
	r.answerReads(append(s.round, s.next...), r.notLeader())
	s.round, s.next = nil, nil
}

func (r *Replica[T]) answerReads(waiting []func(error), err error) {
	if len(waiting) == 0 {
		return
	}
	r.driver.Run(MachineLane, func() func() {
		if r.applier.broken {
			err = &NotLeaderError{}
		}
		for _, done := range waiting {
			done(err)
		}
		return nil
	})
}
