package core

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

// chain is a leader's part in the store's copy of the log, which is a snapshot, segments, and the entries in the head.
//
// New entries ride in the write of the head that a commit waits for anyway. They spill into a segment beside later
// commits, and a later head drops them. A scrubber stores each new snapshot, and mends any hole with one that is past it.
// model/stored.pml checks the rules, and journal/log-in-the-store.md has the costs.
type chain struct {
	scrubber *stored.Scrubber
	// One spill and one round of the scrubber run at a time, even if they began in an earlier term.
	spilling, scrubbing bool
	chainTerm
}

// chainTerm begins afresh at each fence.
type chainTerm struct {
	// anew is set until the first commit, if the head's entries are not to be built on.
	anew bool
	// holdUntil keeps that commit waiting for a whole chain.
	holdUntil ticks
	// spilled is the end of this leader's last segment. The entries after it have been in the head since tailAt.
	spilled                  wire.Point
	tailAt, spillAt, scrubAt ticks

	status ChainStatus
	// dropped is the last entry that a full store did not take.
	dropped uint64
	// failingSince is when the scrubber's rounds began to fail. It may be zero.
	failingSince ticks
}

// ChainStatus describes the store's copy of a log, as its leader last found it.
type ChainStatus struct {
	// Checked is set once this leader has looked.
	Checked bool
	// Hole says why the store could not give the log back. Overdue says why what was deleted may still be in it.
	Hole, Overdue string
}

// beginChain follows a fence. anew tells that the head before it had gone back, or came from a release that stored no log.
func (r *Replica[T]) beginChain(anew bool) {
	c := &r.chain
	c.chainTerm = chainTerm{anew: anew || r.marks.Head.Index < r.hard.Commit, tailAt: r.now}
	if c.anew {
		c.holdUntil = r.now + holdForChain
	}
}

// storedHead returns the head that the next entries build on. A new chain begins at the last commit, with a hole behind it.
func (r *Replica[T]) storedHead() stored.Cell {
	c, head := &r.chain, r.marks.Head
	if c.anew {
		head.Tail = stored.Run{After: r.pointAt(r.hard.Commit)}
		head.Position, head.Digest = head.Tail.After.Position, head.Tail.After.Digest
	} else if c.spilled.Index != 0 && head.Tail.Spans(c.spilled.Index) {
		head.Tail = head.Tail.From(c.spilled)
	}
	return head
}

func (r *Replica[T]) pointAt(index uint64) wire.Point {
	term, _ := r.log.Term(index)
	return wire.Point{Position: wire.Position{Term: term, Index: index}, Digest: r.log.Digest(index)}
}

// tailThrough returns the entries for a head that ends at index.
func (r *Replica[T]) tailThrough(index uint64) stored.Run {
	tail := r.storedHead().Tail
	if len(tail.Entries) == 0 {
		r.chain.tailAt = r.now
	}
	entries, err := r.log.Entries(tail.LastIndex()+1, index+1, math.MaxUint64)
	check(err)
	return tail.Extend(entries)
}

// dropsTail reports whether an idle leader should write the head only to drop what has spilled.
func (r *Replica[T]) dropsTail() bool {
	m := &r.marks
	return r.chain.spilled == m.Head.Point() && len(m.Head.Tail.Entries) > 0 && r.now-m.seenAt >= second
}

func (r *Replica[T]) tickChain() {
	if r.leads() && r.ownsMark() {
		r.spill()
		r.scrub()
	}
}

// inThisTerm returns a test of whether the replica still leads as it does now.
func (r *Replica[T]) inThisTerm() func() bool {
	term, boot := r.hard.Term, r.boot
	return func() bool { return r.leads() && r.hard.Term == term && r.boot == boot }
}

func (r *Replica[T]) spill() {
	c, head := &r.chain, r.storedHead()
	if c.spilling || r.now < c.spillAt || len(head.Tail.Entries) == 0 {
		return
	}
	if head.Tail.Bytes() < r.config.Limits.Spill && r.now-c.tailAt < spillAfter {
		return
	}
	c.spilling = true
	stillLeads := r.inThisTerm()
	r.driver.Run(SpillLane, func() func() {
		err := r.config.Log.PutSegment(r.config.Context, r.config.Store, head.Tail, head.Point())
		return func() {
			c.spilling = false
			switch {
			case !stillLeads():
			case err != nil: // The entries stay in the head. One that outgrows its cell then fails, and says why.
				c.spillAt = r.now + second
			default:
				c.spilled, c.tailAt = head.Point(), r.now
			}
		}
	})
}

func (r *Replica[T]) scrub() {
	c := &r.chain
	if c.scrubbing || r.now < c.scrubAt {
		return
	}
	file, err := store.OpenSnapshot(r.config.FS, r.snapshots.current.Index)
	check(err)
	c.scrubbing, c.scrubAt = true, r.now+ticks(r.config.Limits.ScrubEvery/TickInterval)
	round, stillLeads := stored.Round{Head: r.storedHead(), Snapshot: r.snapshots.current, File: file}, r.inThisTerm()
	r.driver.Run(ChainLane, func() func() {
		round.Now = r.config.Now()
		found := c.scrubber.Scrub(r.config.Context, round)
		_ = file.Close() // only read
		return func() {
			c.scrubbing = false
			if errors.Is(found.Err, store.ErrDamaged) {
				check(found.Err)
			}
			if stillLeads() {
				r.finishScrub(round, found)
			}
		}
	})
}

func (r *Replica[T]) finishScrub(round stored.Round, found stored.Finding) {
	c := &r.chain
	for _, damage := range found.Damage {
		r.config.Logger.Warn("a piece of the log in the blob store cannot be read, and a snapshot will replace it", "error", damage)
	}
	if found.Whole || found.Err != nil {
		c.holdUntil = 0
	}
	if found.NeedsSnapshot && round.Snapshot.Index == r.snapshots.current.Index && !r.snapshots.taking {
		r.snapshots.wanted = true
	}
	switch {
	case found.Err == nil:
		c.failingSince = 0
	case c.failingSince == 0:
		c.failingSince = r.now
		r.config.Logger.Warn("cannot keep the log in the blob store", "error", found.Err)
	}
	if found.More {
		c.scrubAt = r.now
	} else if found.Err != nil && !found.Whole {
		c.scrubAt = min(c.scrubAt, r.now+second)
	}
	if found.Whole && round.Head.Index < c.dropped { // The round began before that.
		found.Whole, c.scrubAt = false, r.now
	}
	r.noteChain(found)
}

// noteDropped shows a hole before the commit that made it returns, since its caller may be about to call that lasting.
func (r *Replica[T]) noteDropped() {
	c := &r.chain
	c.dropped, c.scrubAt = r.marks.Head.Index, min(c.scrubAt, r.now+second)
	c.status.Hole = cmp.Or(c.status.Hole, "the blob store is full, and lacks a part of its log")
}

func (r *Replica[T]) noteChain(found stored.Finding) {
	c := &r.chain
	switch {
	case found.Whole:
		c.status.Checked, c.status.Hole = true, ""
		r.driver.ChainWhole()
	case found.Looked && found.Err != nil:
		c.status.Checked, c.status.Hole = true, fmt.Sprintf("the blob store lacks a part of its log, and does not take a snapshot: %v", found.Err)
	case found.Looked:
		c.status.Checked, c.status.Hole = true, "the blob store lacks a part of its log, until the leader has stored a snapshot"
	}
	c.status.Overdue = ""
	if found.Overdue || c.failingSince != 0 && r.now-c.failingSince >= ticks(r.config.Limits.Settle/2/TickInterval) {
		c.status.Overdue = fmt.Sprintf("old parts of its log stay in the blob store, with what has been deleted since: %v", found.Err)
	}
}
