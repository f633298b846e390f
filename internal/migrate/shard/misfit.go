package shard

import (
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
)

// A misfit is a machine's record in one job that it is of little use to: it gives the tasks back, runs out of time,
// or disagrees with every other reader. That may be the job's doing, so the machine is benched for that job alone.
type misfit struct {
	strikes uint8
	until   time.Duration
}

// strikeMisfit is for a hand of little use, which is shared if others could not do its tasks either.
func (s *State) strikeMisfit(machine ident.Machine, shared bool) {
	m := &s.sessions[machine]
	strikes, rest := m.run.misfits[machine].strikes, firstBench<<failing
	if shared && m.run.excuses(machine) {
		strikes = max(strikes, failing)
	} else {
		strikes = min(strikes+failing, maxStrikes)
		rest = firstBench << strikes
	}
	if strikes >= suspectStrikes {
		m.run.job.NoteUnfit(m.enrollment)
	}
	m.run.misfits[machine], m.lastHand = misfit{strikes, s.world.Now + rest}, 0
}

// excuses reports whether the tasks that a machine could not do seem too long for all. Those must not bench the fleet between their readers.
// But while faster machines are getting through them, the others must rest, or they would use up the tasks' readers first.
// The faster ones never do, since the tasks need them.
func (r *run) excuses(machine ident.Machine) bool {
	return r.rescuers.has(machine) || r.served.has(machine) && !r.job.Rescuing(job.LostAfter+deadlineFactor*r.taskTime)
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

// A machineSet has a bit for each machine.
type machineSet []uint64

func (set *machineSet) add(machine ident.Machine) {
	*set = roster.Grow(*set, machine/64)
	(*set)[machine/64] |= 1 << (machine % 64)
}

func (set *machineSet) has(machine ident.Machine) bool {
	return int(machine/64) < len(*set) && (*set)[machine/64]&(1<<(machine%64)) != 0
}
