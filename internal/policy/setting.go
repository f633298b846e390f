package policy

import (
	"slices"

	"capline/internal/proto/ident"
)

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

func (s setting) anyCouldTake(among []ident.Enrollment, task ident.Task) bool {
	return slices.ContainsFunc(among, func(e ident.Enrollment) bool { return s.couldTake(e, task) })
}

func (s setting) hasRoom(owner ident.Enrollment) bool { return s.job.Room(owner) > 0 }
