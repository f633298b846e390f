package policy

import (
	"iter"
	"slices"

	"capline/internal/proto/ident"
)

// A setting is what each of a job's rules works in. A rule keeps its own state beside it.
type setting struct {
	job   *liveJob
	fleet *fleet
	board *switchboard
}

// mayBeLargeEnough reports whether an owner has a machine with the memory for the job, for all that the shard knows.
// One who has drawn a card has, though a new leader may have met only its others.
func (s setting) mayBeLargeEnough(owner ident.Enrollment) bool {
	return s.job.fitsAny() || s.hasDrawn(owner) || s.fleet.anyMachine(owner, func(m *machine) bool { return m.isEquippedFor(s.job) })
}

// isLargeEnough reports whether it has shown one, to this leader or by drawing a card.
func (s setting) isLargeEnough(owner ident.Enrollment) bool {
	return s.fleet.anyMachine(owner, func(m *machine) bool { return m.isEquippedFor(s.job) && (m.memoryMiB > 0 || s.hasDrawn(owner)) })
}

func (s setting) hasDrawn(owner ident.Enrollment) bool {
	return s.job.HasTicket(owner) || s.job.order.Rerun == nil && s.job.Exposure(owner) > 0
}

// willFit reports whether an owner has a machine that can run the job's tasks now, or once it has fetched their data.
func (s setting) willFit(owner ident.Enrollment) bool {
	return s.fleet.anyMachine(owner, func(m *machine) bool { return m.willFit(s.job) })
}

// isHindered reports whether an owner could run the job, but that its disk holds other jobs' data.
func (s setting) isHindered(owner ident.Enrollment) bool {
	return !s.willFit(owner) && s.fleet.anyMachine(owner, func(m *machine) bool { return m.isEquippedFor(s.job) && !m.noModules && len(m.data) > 0 })
}

// isUseful asks also that its score is not far from good standing, and that it is not suspended, which the directory's word on its owner shows late.
// That may save a job time and reads, and never raises its limit.
func (s setting) isUseful(owner ident.Enrollment) bool {
	f := s.fleet
	useful := func(m *machine) bool { return m.willFit(s.job) && f.excess(m, s.job) < 2*tolerance }
	if len(f.suspendedMachines) > 0 && f.anyMet(owner, func(id ident.Machine) bool { return f.suspendedMachines[id] }) {
		return f.anyMet(owner, func(id ident.Machine) bool { return !f.suspendedMachines[id] && useful(f.at(id)) })
	}
	return f.anyMachine(owner, useful)
}

func (s setting) couldTake(owner ident.Enrollment, task ident.Task) bool {
	return s.job.MayDraw(owner, task) && s.fleet.anyMachine(owner, func(m *machine) bool { return m.willFit(s.job) && s.job.isAbove(m, task) })
}

func (s setting) anyCouldTake(among []ident.Enrollment, task ident.Task) bool {
	return slices.ContainsFunc(among, func(e ident.Enrollment) bool { return s.couldTake(e, task) })
}

func (s setting) hasRoom(owner ident.Enrollment) bool { return s.job.Room(owner) > 0 }

// someReachable yields up to so many of the job's reachable owners, chosen by chance.
func (s setting) someReachable(most int) iter.Seq[ident.Enrollment] {
	const stride = 2_147_483_647 // a prime, so that the walk meets no owner twice
	return func(yield func(ident.Enrollment) bool) {
		all := s.job.pool().reachable
		for left, at := min(len(all), most), s.fleet.random.IntN(max(1, len(all))); left > 0 && yield(all[at]); left-- {
			at = (at + stride%len(all)) % len(all)
		}
	}
}

func count(owners iter.Seq[ident.Enrollment], test func(ident.Enrollment) bool) (n int) {
	for e := range owners {
		if test(e) {
			n++
		}
	}
	return n
}
