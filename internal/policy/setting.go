package policy

import "capline/internal/proto/ident"

// A setting is what each of a job's rules works in. A rule keeps its own state beside it.
type setting struct {
	job   *liveJob
	fleet *fleet
	board *switchboard
}

// isUseful reports whether an owner has a machine that can run the job's tasks, and whose score is not far from good standing.
func (s setting) isUseful(owner ident.Enrollment) bool {
	return s.fleet.anyMachine(owner, func(m *machine) bool { return m.willFit(s.job) && s.fleet.excess(m) < 2*tolerance })
}

func (s setting) couldTake(owner ident.Enrollment, task ident.Task) bool {
	return s.job.MayDraw(owner, task) && s.fleet.anyMachine(owner, func(m *machine) bool { return m.willFit(s.job) })
}

// countTakers counts, up to most, those of some owners who could take a card of a task.
func (s setting) countTakers(among []ident.Enrollment, task ident.Task, most int) (takers int) {
	for i := 0; i < len(among) && takers < most; i++ {
		if s.couldTake(among[i], task) {
			takers++
		}
	}
	return takers
}

func (s setting) hasRoom(owner ident.Enrollment) bool { return s.job.Room(owner) > 0 }
