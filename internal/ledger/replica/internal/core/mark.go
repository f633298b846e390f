package core

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// MarkStore keeps a group's mark outside the replicas. It is called in the mark's lane.
type MarkStore interface {
	// Load returns the mark and its version, which are both zero if the group has never had one.
	Load() (mark wire.Mark, version string, err error)
	// Swap replaces the mark if it is at that version. After any error it may have done so.
	Swap(version string, next wire.Mark) (string, error)
}

// Errors of a MarkStore.
var (
	ErrMarkMoved = errors.New("another replica has moved the mark")
	ErrMarkLost  = errors.New("its mark in the blob store is missing or damaged")
	ErrMarkSlow  = errors.New("it is too slow to answer")
	errMarkStuck = errors.New("the store has not answered, or refuses the write's condition")
)

// marks makes the mark a part of every quorum. Raft counts no vote until the candidate has fenced the mark with its
// term, which it does only if its log holds the mark. It counts no acknowledgement until the mark covers the entry.
//
// So whatever disks and memories forget, a term has one leader, and every leader has all that was committed.
// model/recovery.pml checks the rule, and journal/marks.md argues it.
type marks struct {
	// seen is the mark as last read or written, if known. It has not changed since seenAt.
	seen    wire.Mark
	version string
	known   bool
	seenAt  ticks
	// noted is set once the folder says that the group has a mark.
	noted bool

	// votes wait for the fence.
	votes []*pb.Message
	// fenced is the last term that this boot fenced, and covered the last index that it marked in that term.
	fenced, covered uint64

	// One read or write runs at a time. A write takes all that a quorum has acknowledged meanwhile.
	busy bool
	// round is the round of reads in which it began.
	round uint64
	// stale asks for a read before the next write.
	stale           bool
	readAt, retryAt ticks
	// deadline is when to give up a lead or a candidacy for which the store has done nothing. It may be zero.
	deadline ticks
	// rebuffed is set while the last write has failed and is still wanted. Reads then do not put off the deadline.
	rebuffed          bool
	readErr, writeErr error
	// unwritableAt is when a write last failed in a store that can be read. It may be zero.
	unwritableAt ticks
	ailsUntil    ticks
}

// StoreAils reports whether a call of this replica's to the store has lately failed, or been very slow.
func (r *Replica[T]) StoreAils() bool { return r.now < r.marks.ailsUntil }

// givesUpForStore reports whether a leader should stop waiting for its mark. An election would only add to the wait
// if every peer's store were as slow.
func (r *Replica[T]) givesUpForStore() bool {
	m := &r.marks
	if m.deadline == 0 || r.now < m.deadline {
		return false
	}
	down := m.readErr != nil && !errors.Is(m.readErr, ErrMarkSlow) || r.now >= m.deadline+holdOnFor
	return down || slices.ContainsFunc(r.active.Voters, func(voter wire.Member) bool {
		return voter.Node != r.config.Node && r.heardLately(voter.Node) && !r.peer(voter.Node).StoreAils
	})
}

func (r *Replica[T]) tickMark() {
	m := &r.marks
	err := cmp.Or(m.readErr, m.writeErr)
	failed := err != nil && !errors.Is(err, ErrMarkLost) && r.now <= m.retryAt
	if failed && m.known || m.busy && r.now-m.readAt >= ailsAfter {
		m.ailsUntil = r.now + ailsFor
	} else if failed {
		// A node may start a moment before its store is ready, which says nothing of its line once that works.
		m.ailsUntil = max(m.ailsUntil, m.retryAt+ailsAfter)
	}
	if r.leads() && r.givesUpForStore() {
		r.config.Logger.Warn("giving up the lead, because the mark cannot be written", "error", cmp.Or(m.readErr, m.writeErr, errMarkStuck))
		r.enterTerm(r.hard.Term + 1)
		r.flush()
	}
	r.workOnMark()
}

func (r *Replica[T]) workOnMark() {
	m := &r.marks
	if m.busy || r.now < m.retryAt {
		return
	}
	next, wanted := r.nextMark()
	pause := readMarkEvery
	if r.leader == 0 {
		pause = readMarkWithoutLeader
	}
	write := wanted && !m.stale
	if !write && !m.stale && !r.reads.needsMark() && r.now < m.readAt+pause {
		return
	}
	m.busy, m.stale, m.readAt, m.deadline = true, false, r.now, cmp.Or(m.deadline, r.now+markHangsAfter)
	from := m.version
	m.round = r.reads.number
	r.driver.Run(MarkLane, func() func() {
		if write {
			version, err := r.config.Marks.Swap(from, next)
			return func() { r.finishMarkWrite(next, version, err) }
		}
		mark, version, err := r.config.Marks.Load()
		return func() { r.finishMarkRead(mark, version, err) }
	})
}

// nextMark returns what this replica would like the mark to be, if that is something new.
func (r *Replica[T]) nextMark() (next wire.Mark, wanted bool) {
	m := &r.marks
	next = wire.Mark{Fence: r.hard.Term, Boot: r.boot, Position: m.seen.Position, Digest: m.seen.Digest}
	if !r.leads() {
		return next, r.elected() && r.holdsMark() && (m.seen.Fence < r.hard.Term || r.ownsMark())
	}
	at := wire.Position{Term: r.hard.Term, Index: r.acknowledged()}
	if at.Index <= m.covered || at.Index < m.seen.Index || !r.log.Has(at) || !r.ownsMark() {
		return next, false
	}
	next.Position, next.Digest = at, r.log.Digest(at.Index)
	return next, true
}

func (r *Replica[T]) finishMarkRead(mark wire.Mark, version string, err error) {
	m := &r.marks
	if m.busy = false; err == nil && version == "" && m.noted {
		err = ErrMarkLost
	}
	if m.readErr = err; err != nil {
		m.writeErr, m.unwritableAt = nil, 0
		r.retryMark()
		return
	}
	r.noteMark(mark, version)
	switch {
	case r.rulesOut(mark.Position, mark.Digest):
		r.estrange()
	case r.raft == nil:
	case r.leftMark():
		r.startOver("its log has left the history that the mark records")
	case mark.Fence > r.hard.Term:
		r.enterTerm(mark.Fence)
	case r.leads() && !r.ownsMark():
		r.config.Logger.Warn("giving up the lead, because the mark is not where this replica left it")
		r.enterTerm(r.hard.Term + 1)
	default:
		r.noteMarkOwned()
	}
	r.flushRaft()
	if _, wanted := r.nextMark(); !wanted || !m.rebuffed {
		m.deadline, m.rebuffed = 0, false
	}
}

// finishMarkWrite is the only way to lead or to commit. A mark that is merely read back may not be durable yet.
func (r *Replica[T]) finishMarkWrite(mark wire.Mark, version string, err error) {
	m := &r.marks
	m.busy, m.rebuffed = false, err != nil
	if errors.Is(err, ErrMarkMoved) {
		m.stale = true
		return
	}
	if err != nil {
		m.writeErr, m.unwritableAt = err, r.now
		r.retryMark()
		return
	}
	r.noteMark(mark, version)
	m.deadline, m.writeErr, m.unwritableAt = 0, nil, 0
	if r.raft == nil || mark.Fence != r.hard.Term || mark.Boot != r.boot {
		return
	}
	if m.fenced != mark.Fence {
		m.fenced, m.covered = mark.Fence, 0
		for _, vote := range m.votes {
			r.step(vote)
		}
		return
	}
	m.covered, r.writes.acknowledged = mark.Index, true
	r.noteMarkOwned()
	for _, member := range r.active.All() {
		if acked := r.peer(member.Node).acked; acked.Term == r.hard.Term {
			r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(member.Node)), Term: &acked.Term, Index: &acked.Index})
		}
	}
}

func (r *Replica[T]) retryMark() {
	m := &r.marks
	m.stale, m.retryAt, m.deadline = true, r.now+retryMarkAfter, min(m.deadline, r.now+markFailsAfter)
}

func (r *Replica[T]) noteMark(mark wire.Mark, version string) {
	m := &r.marks
	if mark != m.seen {
		m.seenAt, m.writeErr = r.now, nil
	}
	m.seen, m.version, m.known = mark, version, true
	if version != "" && !m.noted {
		m.noted = true
		r.driver.Run(LogLane, func() func() {
			err := store.NoteMarked(r.config.FS)
			return func() { check(err) }
		})
	}
}

// step gives Raft a message, as far as the mark allows. Raft refuses only answers from nodes that have left.
func (r *Replica[T]) step(m *pb.Message) {
	marks := &r.marks
	switch {
	case isAcknowledgement(m):
		p, at := r.peer(wire.NodeID(m.GetFrom())), wire.Position{Term: m.GetTerm(), Index: m.GetIndex()}
		if p.acked.Before(at) {
			p.acked = at
		}
		m.Index = new(min(at.Index, max(marks.covered, r.hard.Commit)))
	case m.GetType() == pb.MsgVoteResp && !m.GetReject() && m.GetTerm() != marks.fenced:
		marks.votes = append(slices.DeleteFunc(marks.votes, func(v *pb.Message) bool { return v.GetTerm() != r.hard.Term }), m)
		return
	}
	_ = r.raft.Step(m)
}

// acknowledged is the last index that a quorum has acknowledged in this term.
func (r *Replica[T]) acknowledged() uint64 {
	indexes := make([]uint64, 0, wire.MaxMembers)
	for _, m := range r.active.Voters {
		indexes = append(indexes, r.match(m.Node))
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

// match returns the last index that a leader knows a member to hold.
func (r *Replica[T]) match(node wire.NodeID) uint64 {
	if acked := r.peer(node).acked; r.leads() && acked.Term == r.hard.Term {
		return acked.Index
	}
	return 0
}

// elected reports whether this replica has the votes, and lacks only the fence.
func (r *Replica[T]) elected() bool {
	return r.soft.RaftState == raft.StateCandidate && quorum(r.active.Voters, func(node wire.NodeID) bool {
		return slices.ContainsFunc(r.marks.votes, func(v *pb.Message) bool { return v.GetFrom() == uint64(node) && v.GetTerm() == r.hard.Term })
	})
}

// fencing reports whether the voters should wait for this candidate, so that an election can end on a slow store.
func (r *Replica[T]) fencing() bool {
	return r.marks.busy && r.now < r.marks.deadline && r.elected()
}

func (r *Replica[T]) holdsMark() bool {
	m := &r.marks
	return m.known && (m.seen.Index <= r.hard.Commit || r.log.Has(m.seen.Position) && r.log.Digest(m.seen.Index) == m.seen.Digest)
}

// leftMark reports whether the log goes as far as the mark, and by another way.
func (r *Replica[T]) leftMark() bool {
	return r.marks.known && !r.holdsMark() && !r.log.Last().Before(r.marks.seen.Position)
}

func (r *Replica[T]) ownsMark() bool {
	m := &r.marks
	return m.seen.Fence == r.hard.Term && m.seen.Boot == r.boot && r.holdsMark() && (!r.leads() || m.seen.Index >= m.covered)
}

// storeWorks reports whether the store can be read, and has refused no write within the given time.
func (r *Replica[T]) storeWorks(within ticks) bool {
	m := &r.marks
	return m.known && m.readErr == nil && (m.unwritableAt == 0 || r.now-m.unwritableAt >= within)
}
