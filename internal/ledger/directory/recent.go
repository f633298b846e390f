package directory

import (
	"iter"
	"slices"
)

// The feed and the register ask what has changed since a version, many times a second. The state remembers which rows
// its latest commands touched, so that the answer costs what changed, and not the size of the fleet or of history.
//
// That memory only narrows a search. Each reader still judges a row by the versions in it, and reads every row
// if the memory does not reach back far enough. So it is in no snapshot, and replicas need not agree on it.

// recentRows is the fewest touches that each table remembers.
const recentRows = 1 << 17

// A touchLog has, in order, every touch of one table's rows after the version from.
type touchLog struct {
	from    uint64
	touches []touch
}

// A touch's version is no earlier than any that the change put in the row.
type touch struct {
	version uint64
	row     int
}

type recent struct {
	accounts                       [roleCount]touchLog
	machines, jobs, lists, results touchLog
}

func (s *versions) touch(log *touchLog, row int) {
	if len(log.touches) >= 2*recentRows {
		log.from = log.touches[recentRows-1].version
		log.touches = slices.Delete(log.touches, 0, recentRows)
	}
	log.touches = append(log.touches, touch{s.Latest, row})
}

func (s *versions) touchAccount(role Role, id uint32) { s.touch(&s.recent.accounts[role], int(id)-1) }

// forgetTouches follows any change that does not name the rows that it touched.
func (s *versions) forgetTouches() {
	empty := touchLog{from: s.Latest}
	s.recent = recent{machines: empty, jobs: empty, lists: empty, results: empty}
	for role := range roleCount {
		s.recent.accounts[role] = empty
	}
}

// namesItsRows lists the frequent commands, which call touch for each row to which they give a version.
// Any other is taken to have touched every row.
func (c *Command) namesItsRows() bool {
	return c.Invite != nil || c.Enroll != nil || c.Leave != nil || c.Standing != nil || c.Presence != nil || c.Merge != nil ||
		c.Bind != nil || c.Archive != nil || c.Delete != nil || c.Abandon != nil || c.List != nil || c.Release != nil ||
		c.Progress != nil || c.Saved != nil || c.ListKey != nil || c.Part != nil || c.Hour != nil || c.Tags != nil || c.Epoch != 0 || c.Start != nil
}

// after yields, in order, each of a table's rows that may have changed after a version. Zero gives them all.
func (l *touchLog) after(version uint64, rows int) iter.Seq[int] {
	if version == 0 || version < l.from {
		return func(yield func(int) bool) {
			for row := 0; row < rows && yield(row); row++ {
			}
		}
	}
	var touched []int
	for i := len(l.touches) - 1; i >= 0 && l.touches[i].version > version; i-- {
		touched = append(touched, l.touches[i].row)
	}
	slices.Sort(touched)
	return slices.Values(slices.Compact(touched))
}

// AccountsAfter yields the place among Accounts of each that may have changed after a version.
func (s *accountTable) AccountsAfter(role Role, version uint64) iter.Seq[int] {
	return s.recent.accounts[role].after(version, len(s.accounts[role]))
}

// MachinesAfter yields the place among Machines of each whose standing may have changed after a version.
func (s *machineTable) MachinesAfter(version uint64) iter.Seq[int] {
	return s.recent.machines.after(version, len(s.machines))
}

// JobsAfter yields, oldest first, the jobs that may have changed after a version, and those that wait for the register.
func (s *jobTable) JobsAfter(version uint64) iter.Seq[*Job] {
	return s.withUnsaved(s.jobsAt(s.recent.jobs.after(version, len(s.Bindings))))
}
