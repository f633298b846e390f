package shard

import (
	"time"

	"capline/internal/ident"
)

// A misfit is a machine's record in one job that it is of little use to: it gives the tasks back, runs out of time,
// or disagrees with every other reader. That may be the job's doing, so the machine is benched for that job alone.
type misfit struct {
	strikes uint8
	until   time.Duration
}

func (s *State) strikeMisfit(machine ident.Machine) {
	m := &s.sessions[machine]
	strikes := min(m.run.misfits[machine].strikes+1, maxStrikes)
	m.run.misfits[machine], m.lastHand = misfit{strikes, s.world.Now + firstBench<<strikes}, 0
}

func (r *run) creditMisfit(machine ident.Machine) {
	if m := r.misfits[machine]; m.strikes > 1 {
		r.misfits[machine] = misfit{strikes: m.strikes - 1}
	} else {
		delete(r.misfits, machine)
	}
}

func (s *State) restsFrom(r *run, machine ident.Machine) bool {
	return r.misfits[machine].until > s.world.Now
}
