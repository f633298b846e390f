package core

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

// refill takes the log from the store, when every voter has answered and none reaches the mark.
//
// It only turns this disk into a later one, which to the rule of recovery is one more old disk. So it may stop at any step.
// Nothing but a witness shows that the store is not an old copy, so without one it first leaves a doubt.
type refill struct {
	// attempt is nil unless one is under way.
	attempt *refillAttempt
	retryAt ticks
	// failure is why the last attempt ended short of the mark.
	failure error
	// round is the round of questions that began once the mark was known to be at askedAbout.
	askedAbout wire.Point
	round      uint64
}

type refillAttempt struct {
	source stored.Source
	// goal is the later mark, and witness the witness's, which may be zero.
	goal, witness wire.Point
	pieces        stored.Pieces
	// chain has what is left to read. It is zero until it is chosen.
	chain stored.Chain
	busy  bool
	// last and commit are as the previous step left them.
	last   wire.Position
	commit uint64
	// damage is the first piece that had to be left out.
	damage error
}

var errNoChain = errors.New("it has no whole chain that leads to the mark")

func (r *Replica[T]) tickRefill() {
	f := &r.refill
	switch a := f.attempt; {
	case r.leader != 0 || !r.fallsShort():
		f.failure = nil
		if a != nil && !a.busy {
			f.attempt = nil
		}
	case a != nil:
		r.stepRefill(a)
	case r.now >= f.retryAt && r.allFallShort():
		if goal := r.marks.goal(); f.askedAbout != goal {
			r.recovery.round++
			f.askedAbout, f.round = goal, r.recovery.round
			r.probe()
		} else if r.allHaveAnswered(f.round) {
			r.beginRefill()
		}
	}
}

// allHaveAnswered reports whether every report that counts was made in a round or later.
// One that a cut held back arrives late, and may tell of a log from before the mark.
func (r *Replica[T]) allHaveAnswered(round uint64) bool {
	return !slices.ContainsFunc(slices.Concat(r.presumedVoters(), r.config.Seeds, r.leavers()), func(m wire.Member) bool {
		report := r.recentReport(m.Node)
		return report != nil && report.Answers < round
	})
}

// allFallShort is content with an answer from every seed, since an old disk may name voters that have left.
func (r *Replica[T]) allFallShort() bool {
	if !r.mayBeBehind() || r.marks.readErr != nil {
		return false
	}
	// A leaver that never had this log gives no answer, so they are awaited only for a time.
	if silent, best := r.poll(r.leavers()); len(silent) > 0 && r.now < leaversAnswerBy || !best.Before(r.marks.goal().Position) {
		return false
	}
	silent, best := r.poll(r.presumedVoters())
	silentSeeds, _ := r.poll(r.config.Seeds)
	return best.Before(r.marks.goal().Position) && (len(silent) == 0 || len(r.config.Seeds) > 0 && len(silentSeeds) == 0)
}

func (r *Replica[T]) beginRefill() {
	m := &r.marks
	a := &refillAttempt{
		source: stored.Source{Log: r.config.Log, From: r.config.Store, Head: m.Head, Parallel: r.config.Parallel},
		goal:   m.goal(), witness: m.Witness.Point(), last: r.log.Last(), commit: r.hard.Commit,
	}
	r.refill.attempt = a
	held := stored.Pieces{{Kind: stored.Held, End: r.pointAt(a.commit)}, {Kind: stored.Held, End: r.pointAt(a.last.Index)}}
	var pieces stored.Pieces
	r.fetch(a, func(ctx context.Context) (err error) {
		pieces, err = a.source.List(ctx)
		return err
	}, func() {
		a.pieces = slices.DeleteFunc(slices.Concat(pieces, held), func(p stored.Piece) bool { return p.End.Index < max(1, a.commit) })
	})
}

// fetch runs one step's requests, and then what changes the replica, unless that has moved on meanwhile.
func (r *Replica[T]) fetch(a *refillAttempt, requests func(context.Context) error, then func()) {
	a.busy = true
	r.driver.Run(ChainLane, func() func() {
		err := requests(r.config.Context)
		return func() {
			a.busy = false
			damaged, isDamage := stored.DamagedPiece(err)
			switch {
			case r.estranged || r.leader != 0 || r.log.Last() != a.last || r.hard.Commit != a.commit:
				r.refill.attempt = nil
			case isDamage:
				r.leaveOut(a, damaged, err)
			case err != nil:
				r.failRefill(err)
			default:
				then()
				a.last, a.commit = r.log.Last(), r.hard.Commit
			}
		}
	})
}

// leaveOut has the next step choose another chain, from what the replica has by now.
func (r *Replica[T]) leaveOut(a *refillAttempt, damaged stored.Piece, why error) {
	if a.damage == nil && damaged.Kind != stored.Held {
		a.damage = why
	}
	reached := stored.Piece{Kind: stored.Held, End: r.pointAt(a.commit)}
	pieces := append(a.pieces, reached).Without(damaged)
	a.chain, a.pieces = stored.Chain{}, slices.DeleteFunc(pieces, func(p stored.Piece) bool { return p.End.Index < max(1, a.commit) })
	if damaged == reached {
		r.failRefill(why)
	}
}

func (r *Replica[T]) failRefill(err error) {
	if r.refill.failure == nil {
		r.config.Logger.Warn("cannot catch up from the blob store", "error", err)
	}
	r.refill.attempt, r.refill.retryAt, r.refill.failure = nil, r.now+refillAgainAfter, err
}

func (r *Replica[T]) stepRefill(a *refillAttempt) {
	// What was fetched leaves memory before more comes, and a doubt reaches the disk before anything that it is about.
	if a.busy || r.writes.running || r.doubt.saving > 0 {
		return
	}
	if a.chain.End() == (wire.Point{}) {
		r.chooseChain(a)
	} else if a.chain.Base.Kind == stored.Snapshot {
		r.fetchSnapshot(a)
	} else if len(a.chain.Runs) > 0 && a.commit < a.goal.Index {
		r.fetchRuns(a)
	} else { // The mark has moved on.
		r.refill.attempt = nil
	}
}

func (r *Replica[T]) chooseChain(a *refillAttempt) {
	if a.chain = a.pieces.Chain(a.goal); a.chain.End().Before(a.goal.Position) || a.chain.End().Index < a.goal.Index {
		err := errNoChain
		if a.damage != nil {
			err = fmt.Errorf("%w: %w", err, a.damage)
		}
		r.failRefill(err)
		return
	}
	if base := a.chain.Base.End; r.log.Has(base.Position) && !r.log.Digest(base.Index).Differs(base.Digest) {
		a.chain.Base.Kind = stored.Held
	}
	if !r.marks.Witness.Sound {
		kept := r.doubt.kept
		r.keepDoubt(wire.Doubt{Term: max(kept.Term, r.marks.seen.Fence+1, a.goal.Term+1, r.doubt.proved+1), Why: kept.Why | wire.CaughtUp})
	}
	r.config.Logger.Warn("no ledger has all that was confirmed, so this one catches up from the blob store",
		"has", a.last.Index, "from", a.chain.Base.End.Index, "to", a.goal.Index, "witnessed", r.marks.Witness.Sound)
}

func (r *Replica[T]) fetchSnapshot(a *refillAttempt) {
	base, lineage := a.chain.Base, r.known.Lineage
	next := a.chain.Runs[:min(1, len(a.chain.Runs))]
	var saved store.Snapshot
	var diskErr error
	r.fetch(a, func(ctx context.Context) error {
		// Once it is in the folder it counts as committed, so what follows must first show that it is of this history.
		if len(next) > 0 {
			if _, err := a.source.Follow(ctx, base, next); err != nil {
				return err
			}
		}
		err := a.source.ReadSnapshot(ctx, base, func(s *store.SnapshotReader) (err error) {
			if lineage != 0 && s.Membership.Lineage != lineage {
				return stored.ErrOtherHistory
			}
			saved, err = s.Save(r.config.FS, "stored")
			return err
		})
		if own, ok := errors.AsType[*fs.PathError](err); ok && !errors.Is(err, stored.ErrDamaged) && saved.Index != 0 {
			diskErr, err = fmt.Errorf("saving a snapshot from the blob store: %w", own), nil
		}
		return err
	}, func() {
		check(diskErr)
		r.stepOutside(saved.Position)
		r.snapshots.incoming = saved
		r.installSnapshot()
		r.saveCommit()
		r.startWrite()
		a.chain.Base.Kind = stored.Held
	})
}

func (r *Replica[T]) fetchRuns(a *refillAttempt) {
	chain := a.chain
	var runs []stored.Run
	r.fetch(a, func(ctx context.Context) (err error) {
		if runs, err = a.source.Follow(ctx, chain.Base, chain.Runs); err != nil {
			return err
		}
		for i, run := range runs {
			if run.Contradicts(a.witness) || run.Contradicts(a.goal) {
				return &stored.PieceError{Piece: chain.Runs[i], Err: stored.ErrOtherHistory}
			}
		}
		return nil
	}, func() {
		for _, run := range runs {
			if run.After.Index < a.goal.Index {
				r.appendStored(run.Through(a.goal.Index))
			}
		}
		a.chain.Runs = chain.Runs[len(runs):]
		r.startWrite()
	})
}

// appendStored adds committed entries, in steps that each fit a write.
func (r *Replica[T]) appendStored(run stored.Run) {
	for prev, left := run.After.Position, run.Entries; len(left) > 0; {
		count := 0
		for size := 0; count < len(left) && size < maxWriteBytes; count++ {
			size += len(left[count].GetData())
		}
		last := position(left[count-1])
		r.stepOutside(last)
		step := store.Append{Hard: r.hard, Prev: prev, Entries: left[:count]}
		r.log.Append(step)
		r.writes.queue = append(r.writes.queue, write{Append: step})
		prev, left = last, left[count:]
	}
	r.learnCommittedChanges()
}

// stepOutside leaves Raft, whose log is about to change under it, and takes an entry for committed.
func (r *Replica[T]) stepOutside(committed wire.Position) {
	if r.raft != nil {
		since := r.recovery.since
		r.leaveRaft()
		r.recovery.since = since // The voters have had their time to answer.
	}
	if r.hard.Commit = committed.Index; r.hard.Term < committed.Term {
		r.hard.Term, r.hard.Vote = committed.Term, 0
	}
}
