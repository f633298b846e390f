package core

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

// MarkStore keeps a group's marks outside the replicas. After any error a swap may have happened.
type MarkStore interface {
	// Load and SwapHead are called in the mark's lane. hadHead tells that the group is known to have had one.
	Load(hadHead bool) (stored.Reading, error)
	SwapHead(version blob.Version, next wire.Mark, tail stored.Run) (stored.Cell, error)
	// SwapWitness is called in the witness's lane, and never during a Load.
	SwapWitness(version blob.Version, next wire.Mark) (stored.Cell, error)
}

// ErrMarkSlow is a MarkStore's error for a call that it has given up.
var ErrMarkSlow = errors.New("it is too slow to answer")

var errMarkStuck = errors.New("the store has not answered, or refuses the write's condition")

// marks makes the mark a part of every quorum. Raft counts no vote until the candidate has fenced the mark with its
// term, which it does only if its log holds the mark. It counts no acknowledgement until the mark covers the entry.
//
// So whatever disks and memories forget, a term has one leader, and every leader has all that was committed.
// model/recovery.pml checks the rule, and journal/marks.md argues it.
//
// The mark is in the head, in the blob store. A cluster with a witness has it there too, and each rule then asks for both.
type marks struct {
	// Reading has the cells as last read or written, if known.
	stored.Reading
	known bool
	// seen is the later of the two, and has not changed since seenAt.
	seen   wire.Mark
	seenAt ticks
	// noted is set once the folder says that the group has a mark.
	noted bool

	// votes wait for the fence.
	votes []*pb.Message
	// fenced is the last term that this boot fenced, and covered the last index that it marked in that term.
	fenced, covered uint64

	// One read, or write of the head, runs at a time. A write takes all that a quorum has acknowledged meanwhile.
	busy bool
	// witnessing is what the witness is being given, and witnessDue what the head has taken since. Either may be zero.
	witnessing, witnessDue markWrite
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

// A markWrite is a mark on its way, and the round of reads in which it set out.
type markWrite struct {
	wire.Mark
	round uint64
	began ticks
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
	failed := err != nil && !isVerdict(err) && r.now <= m.retryAt
	if failed && m.known || m.busy && r.now-m.readAt >= ailsAfter || m.awaitsWitness() && r.now-m.witnessing.began >= ailsAfter {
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

// isVerdict is true of an error that comes from a store which works.
func isVerdict(err error) bool {
	return errors.Is(err, stored.ErrLaterRelease) || errors.Is(err, stored.ErrOutdated)
}

func (r *Replica[T]) workOnMark() {
	m := &r.marks
	if m.busy || r.now < m.retryAt {
		return
	}
	pause := readMarkEvery
	if r.leader == 0 {
		pause = readMarkWithoutLeader
	}
	switch next, wanted := r.nextMark(); {
	case wanted && !m.stale:
		r.writeHead(next)
	case m.awaitsWitness():
	case m.stale || r.reads.needsMark() || r.now >= m.readAt+pause:
		round, hadHead := r.beginMarkCall(), m.noted
		r.driver.Run(MarkLane, func() func() {
			reading, err := r.config.Marks.Load(hadHead)
			return func() { r.finishMarkRead(reading, round, err) }
		})
	}
}

func (r *Replica[T]) beginMarkCall() (round uint64) {
	m := &r.marks
	m.busy, m.stale, m.readAt, m.deadline = true, false, r.now, cmp.Or(m.deadline, r.now+markHangsAfter)
	return r.reads.number
}

// nextMark returns what this replica would like the mark to be, if that is something new.
func (r *Replica[T]) nextMark() (next wire.Mark, wanted bool) {
	m := &r.marks
	if next = m.seen; !r.leads() {
		next.Fence, next.Boot = r.hard.Term, r.boot
		return next, !m.awaitsWitness() && r.elected() && r.holdsMark() && r.mayHeal() && (m.seen.Fence < r.hard.Term || r.hasFence(m.seen))
	}
	if !r.ownsMark() || r.now < r.chain.holdUntil {
		return next, false
	}
	next.Proved = r.doubt.proved
	underWay := max(m.covered, m.witnessing.Index, m.witnessDue.Index)
	if at := (wire.Position{Term: r.hard.Term, Index: r.acknowledged()}); at.Index > underWay && at.Index >= m.seen.Index && r.log.Has(at) {
		next.Position, next.Digest = at, r.log.Digest(at.Index)
		return next, true
	}
	return next, m.covered != 0 && m.covered == m.seen.Index && (next.Proved > m.seen.Proved || r.dropsTail())
}

func (r *Replica[T]) writeHead(next wire.Mark) {
	m := &r.marks
	// A head that is behind the witness has gone back. Its fence takes the witness's place, in case that is lost next.
	behind := m.Head.Before(m.Witness.Position)
	tail, anew := m.Head.Tail, m.Head.Old || behind
	if r.leads() {
		tail = r.tailThrough(next.Index)
	} else {
		if behind {
			tail = stored.Run{After: next.Point()}
		}
		next.Witness, next.Raised, next.Proved = m.Setting.Number, r.doubtAtFence(), r.doubt.proved
		if m.Setting.Unread != 0 && m.seen.Witness <= m.Setting.Unread {
			next.Left = r.log.Last().Index
		}
	}
	write, from, fences := markWrite{Mark: next, round: r.beginMarkCall()}, m.Head.Version, !r.leads()
	if !m.rebuffed {
		m.deadline += ticks(TimeToStore(tail) / TickInterval)
	}
	r.driver.Run(MarkLane, func() func() {
		head, err := r.config.Marks.SwapHead(from, next, tail)
		return func() {
			if m.busy = false; err != nil {
				r.failMarkWrite(err)
				return
			}
			m.Head, m.HeadLost, m.ChainEnd = head, false, wire.Point{}
			if head.Dropped {
				r.noteDropped()
			}
			r.noteMarks()
			if fences {
				r.beginChain(anew)
			} else {
				r.chain.anew = false
				r.tickChain()
			}
			if m.Setting.HasStore {
				m.witnessDue = write
				r.tellWitness()
			} else {
				r.finishMarkWrite(write)
			}
		}
	})
}

func (r *Replica[T]) finishMarkRead(reading stored.Reading, round uint64, err error) {
	m := &r.marks
	m.busy = false
	if m.readErr = err; err != nil {
		m.writeErr, m.unwritableAt = nil, 0
		r.retryMark()
		return
	}
	m.Reading = reading
	r.noteMarks()
	switch {
	case r.rulesOut(m.Head.Position, m.Head.Digest) || r.rulesOut(m.Witness.Position, m.Witness.Digest):
		r.estrange()
	case r.raft == nil:
	case r.leftMark():
		r.startOver("its log has left the history that the mark records")
	case m.seen.Fence > r.hard.Term:
		r.enterTerm(m.seen.Fence)
	case r.leads() && !r.ownsMark():
		r.config.Logger.Warn("giving up the lead, because the mark is not where this replica left it")
		r.enterTerm(r.hard.Term + 1)
	default:
		r.noteMarkOwned(round)
	}
	r.flushRaft()
	if _, wanted := r.nextMark(); !wanted || !m.rebuffed {
		m.deadline, m.rebuffed = 0, false
	}
}

func (r *Replica[T]) failMarkWrite(err error) {
	m := &r.marks
	m.rebuffed = true
	if errors.Is(err, blob.ErrChanged) {
		m.stale = true
		return
	}
	m.writeErr, m.unwritableAt = err, r.now
	r.retryMark()
}

// finishMarkWrite is the only way to lead or to commit. A mark that is merely read back may not be durable yet.
func (r *Replica[T]) finishMarkWrite(mark markWrite) {
	m := &r.marks
	m.deadline, m.rebuffed, m.writeErr, m.unwritableAt = 0, false, nil, 0
	if m.busy || m.awaitsWitness() {
		m.deadline = r.now + markHangsAfter
	}
	if r.raft == nil || mark.Fence != r.hard.Term || mark.Boot != r.boot {
		return
	}
	if m.fenced != mark.Fence {
		m.fenced, m.covered = mark.Fence, 0
		for _, vote := range m.votes {
			r.step(vote)
		}
		r.flushRaft()
		r.tickChain()
		return
	}
	m.covered, r.writes.acknowledged = mark.Index, true
	r.noteMarkOwned(mark.round)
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

// noteMarks follows each change of the Reading.
func (r *Replica[T]) noteMarks() {
	m := &r.marks
	mark := later(m.Head.Mark, m.Witness.Mark)
	if mark != m.seen {
		m.seenAt, m.writeErr = r.now, nil
	}
	m.seen, m.known = mark, true
	r.noteDoubt()
	if m.Head.Sound && !m.noted {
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
	return (r.marks.busy || r.marks.awaitsWitness()) && r.now < r.marks.deadline && r.elected()
}

func (r *Replica[T]) holdsMark() bool {
	m := &r.marks
	return m.known && r.holds(m.Head.Point()) && r.holds(m.Witness.Point())
}

func (r *Replica[T]) holds(p wire.Point) bool {
	return p.Index <= r.hard.Commit || r.log.Has(p.Position) && r.log.Digest(p.Index) == p.Digest
}

// mustHeal reports whether the group has lost its marks, and has yet to commit again.
func (m *marks) mustHeal() bool {
	return m.seen.Index == 0 && (m.HeadLost || m.seen.Doubt() != wire.Doubt{})
}

// goal returns how far a leader's log must go. With no mark, the store's chain still shows a part of what was confirmed.
func (m *marks) goal() wire.Point {
	if m.mustHeal() {
		return m.ChainEnd
	}
	return m.seen.Point()
}

func (r *Replica[T]) fallsShort() bool {
	return r.marks.known && (!r.holdsMark() || r.marks.mustHeal() && r.log.Last().Before(r.marks.ChainEnd.Position))
}

// mayHeal lets only the best of all voters' logs take the place of marks that are lost, and only if the store has no better.
func (r *Replica[T]) mayHeal() bool {
	if !r.marks.mustHeal() {
		return true
	}
	silent, best := r.poll(r.known.Voters)
	return len(silent) == 0 && best == r.log.Last() && !r.fallsShort()
}

// leftMark reports whether the log goes as far as a mark, and by another way.
func (r *Replica[T]) leftMark() bool {
	left := func(c stored.Cell) bool { return !r.holds(c.Point()) && !r.log.Last().Before(c.Position) }
	return r.marks.known && (left(r.marks.Head) || left(r.marks.Witness))
}

func (r *Replica[T]) hasFence(mark wire.Mark) bool {
	return mark.Fence == r.hard.Term && mark.Boot == r.boot
}

// ownsMark reports whether the cells are as this leader left them, under the present setting of the witness.
func (r *Replica[T]) ownsMark() bool {
	m := &r.marks
	owns := func(c stored.Cell) bool {
		return r.hasFence(c.Mark) && c.Index >= m.covered && c.Witness == m.Setting.Number
	}
	return owns(m.Head) && (!m.Setting.HasStore || owns(m.Witness)) && r.holdsMark()
}

// storeWorks reports whether the store can be read, and has refused no write within the given time.
func (r *Replica[T]) storeWorks(within ticks) bool {
	m := &r.marks
	return m.known && m.readErr == nil && (m.unwritableAt == 0 || r.now-m.unwritableAt >= within)
}
