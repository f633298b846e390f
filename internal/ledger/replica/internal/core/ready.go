package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// writes is the queue to the log. One write runs at a time, and takes everything
// that arrived during the last.
type writes struct {
	writer  *store.Writer
	running bool
	queue   []write
	// durable is the log's position on disk.
	durable wire.Position
	// acknowledged is set while Raft reacts to an acknowledgement: see isCommitNotice.
	acknowledged bool
}

// write is a step of the log and the messages that must wait for it. If skip is
// set there is nothing to store, and they wait only for the steps before.
type write struct {
	store.Append
	skip      bool
	responses []response
}

// response is a message and the boot of its receiver at the time it was made.
type response struct {
	message *pb.Message
	boot    uint64
}

// flush acts on everything that has become ready.
func (r *Replica[T]) flush() {
	r.flushRaft()
	r.workOnMark()
}

func (r *Replica[T]) flushRaft() {
	if r.raft == nil {
		return
	}
	for r.raft.HasReady() || r.proposeHeld() || r.advanceReads() {
		ready := r.raft.Ready()
		if ready.SoftState != nil {
			r.changeRole(*ready.SoftState)
		}
		r.noteQuorums(ready.ReadStates)
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				r.enqueueWrite(m)
			case pb.MsgStorageApply:
				r.handToMachine(m)
			case pb.MsgSnap:
				r.sendSnapshot(m)
			default:
				r.reads.noteSent(m)
				r.sendOrGather(m)
			}
		}
	}
	r.writes.acknowledged = false
	r.startWrite()
	r.checkCleared()
	r.grantBarriers()
	r.announceLeader(r.servingLeader())
}

func (r *Replica[T]) enqueueWrite(m *pb.Message) {
	w := write{skip: len(m.GetEntries()) == 0}
	if m.Term != nil {
		// A commit index alone is not worth an fsync. It goes with the next write.
		w.skip = w.skip && m.GetTerm() == r.hard.Term && m.GetVote() == r.hard.Vote
		r.hard = store.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	if m.GetSnapshot() != nil {
		r.installSnapshot()
		w.skip = false
	}
	w.Append = store.Append{Hard: r.hard, Prev: r.log.Last(), Entries: m.GetEntries()}
	if len(w.Entries) > 0 {
		w.Prev.Index = w.Entries[0].GetIndex() - 1
		w.Prev.Term, _ = r.log.Term(w.Prev.Index)
		r.log.Append(w.Append)
	}
	r.learnCommittedChanges()
	w.responses = make([]response, len(m.GetResponses()))
	for i, message := range m.GetResponses() {
		w.responses[i] = response{message, r.peer(wire.NodeID(message.GetTo())).boot}
	}
	if w.skip && !r.writes.running && len(r.writes.queue) == 0 {
		r.respond(w.responses)
	} else if !w.skip || len(w.responses) > 0 {
		r.writes.queue = append(r.writes.queue, w)
	}
}

// saveCommit queues a write of the commit index alone.
func (r *Replica[T]) saveCommit() {
	r.writes.queue = append(r.writes.queue, write{Append: store.Append{Hard: r.hard, Prev: r.log.Last()}})
}

func (r *Replica[T]) startWrite() {
	if r.writes.running || len(r.writes.queue) == 0 {
		return
	}
	var appends []store.Append
	taken := 0
	for size := 0; taken < len(r.writes.queue) && size < maxWriteBytes; taken++ {
		if w := r.writes.queue[taken]; !w.skip {
			appends = append(appends, w.Append)
			for _, e := range w.Entries {
				size += len(e.GetData())
			}
		}
	}
	batch := r.writes.queue[:taken]
	r.writes.queue, r.writes.running = slices.Clone(r.writes.queue[taken:]), true
	writer, boot := r.writes.writer, r.boot
	r.driver.Run(LogLane, func() func() {
		written, err := writer.Write(appends)
		return func() {
			check(err)
			if boot != r.boot {
				batch = nil // nobody awaits its responses
			}
			r.finishWrite(batch, appends, written)
		}
	})
}

func (r *Replica[T]) finishWrite(batch []write, appends []store.Append, written store.Written) {
	r.log.Stored(appends, written)
	last := appends[len(appends)-1]
	r.writes.running, r.writes.durable = false, last.Prev
	if n := len(last.Entries); n > 0 {
		r.writes.durable = position(last.Entries[n-1])
	}
	for len(r.writes.queue) > 0 && r.writes.queue[0].skip {
		batch, r.writes.queue = append(batch, r.writes.queue[0]), r.writes.queue[1:]
	}
	r.writes.acknowledged = true
	var responses []response
	for _, w := range batch {
		responses = append(responses, w.responses...)
	}
	r.respond(responses)
}

// respond delivers messages that waited for the disk.
func (r *Replica[T]) respond(responses []response) {
	var held response // an acknowledgement, until the next makes it needless
	for _, next := range responses {
		m := next.message
		if wire.NodeID(m.GetTo()) == r.config.Node {
			r.step(m)
			continue
		}
		if held.message != nil && !supersedes(next, held) {
			r.sendRaft(held.message, held.boot)
		}
		held = next
	}
	if held.message != nil {
		r.sendRaft(held.message, held.boot)
	}
}

func supersedes(later, earlier response) bool {
	a, b := later.message, earlier.message
	return isAcknowledgement(a) && isAcknowledgement(b) && later.boot == earlier.boot &&
		a.GetTo() == b.GetTo() && a.GetTerm() == b.GetTerm() && a.GetIndex() >= b.GetIndex()
}

func isAcknowledgement(m *pb.Message) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }

func (r *Replica[T]) leads() bool { return r.soft.RaftState == raft.StateLeader }

func position(e *pb.Entry) wire.Position {
	return wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}
