package core

import (
	"errors"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// ErrOtherDoubt refuses a proof that was made for another doubt than the one that stands.
var ErrOtherDoubt = errors.New("the group's history has fallen into doubt again since")

// doubt remembers that the group went on from a history which nothing proved to be the latest, until Prove.
//
// A candidate raises it in the very write that fences, so no leader ever serves without it. Each replica copies
// it to its folder, and so raises it again if the store goes back to before it. model/unproven.pml checks the rule.
type doubt struct {
	// kept is what the folder has, or is about to.
	kept wire.Doubt
	// saving counts the writes of it that are on their way.
	saving int
	// proved is the latest term whose doubts are known to be settled.
	proved    uint64
	announced wire.Doubt
}

// doubtAtFence returns the doubt that a candidate leaves in the marks.
func (r *Replica[T]) doubtAtFence() wire.Doubt {
	m := &r.marks
	var why wire.Cause
	if r.doubt.kept.Term > m.seen.Raised.Term {
		why = r.doubt.kept.Why
	}
	if m.HeadLost && !m.Witness.Sound {
		why |= wire.MarkHealed
	}
	if isNew := r.log.Last().Index <= store.FirstIndex && m.seen.Index == 0 && !m.HeadLost; !isNew {
		if m.Setting.HasStore && !m.Witness.Sound {
			why |= wire.WitnessEmpty
		}
		if m.Setting.Forced && m.seen.Witness < m.Setting.Number {
			why |= wire.WitnessForced
		}
	}
	if why == 0 {
		return m.seen.Raised
	}
	return wire.Doubt{Term: r.hard.Term, Nonce: r.config.Rand.Uint32(), Why: why | m.seen.Doubt().Why}
}

// noteDoubt follows each change of the marks.
func (r *Replica[T]) noteDoubt() {
	d, standing := &r.doubt, r.marks.seen.Doubt()
	d.proved = max(d.proved, r.marks.seen.Proved)
	if standing.Term > max(d.kept.Term, d.proved) {
		r.keepDoubt(standing)
	} else if d.kept.Term != 0 && d.kept.Term <= r.marks.seen.Proved {
		r.keepDoubt(wire.Doubt{})
	}
	if standing != d.announced {
		d.announced = standing
		r.driver.DoubtChanged(standing)
	}
}

func (r *Replica[T]) keepDoubt(next wire.Doubt) {
	r.doubt.kept = next
	r.doubt.saving++
	r.driver.Run(LogLane, func() func() {
		err := store.NoteDoubt(r.config.FS, next)
		return func() {
			check(err)
			r.doubt.saving--
		}
	})
}

// Prove takes a step towards settling a doubt, and reports whether the marks say that it is.
func (r *Replica[T]) Prove(doubt wire.Doubt) (done bool, err error) {
	switch standing := r.marks.seen.Doubt(); {
	case r.leader != r.config.Node:
		return false, r.notLeader()
	case standing == wire.Doubt{}:
		return true, nil
	case standing != doubt:
		return false, ErrOtherDoubt
	}
	r.Do(func() { r.doubt.proved = r.hard.Term })
	return false, nil
}
