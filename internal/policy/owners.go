package policy

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A census is the owners that a job can count on, by the directory's word.
type census struct {
	kernel kernel.View
	// standings is indexed by enrollment.
	standings []feed.Enrollment
	pool
	// tagged has the part of the pool with each set of tags that jobs have asked for since the last count.
	tagged map[job.Tags]*pool
	// suspendedMachines has those that are so on their own account.
	suspendedMachines map[ident.Machine]bool
	// unrevoked has those, and the machines that have been let back in, which the kernel hears later.
	unrevoked map[ident.Machine]bool
	// merged has the enrollments of each owner that has several.
	merged map[ident.Enrollment][]ident.Enrollment

	// informed is set once the directory has told of every enrollment.
	informed bool
	// stale is set by news of owners, which the kernel has by version newsIn. version is the kernel's as of the last count.
	stale           bool
	version, newsIn uint64
	// counts rises with each count, and with news of a machine's memory.
	counts int
}

// A pool has in known the owners who were seen in the last day and are not revoked. Of those, reachable are there now, and suspended may not be.
// The others who are not revoked are absent. All are in order.
type pool struct {
	known, reachable, suspended, absent []ident.Enrollment
	// mostUnheard is the answer of areMostUnheard until heardUntil.
	mostUnheard bool
	heardUntil  Moment
}

// pool has the owners with the job's tags, and is shared by all jobs that require those. The few whom it excludes are in it, and have no room.
func (j *liveJob) pool() *pool {
	c, tags := j.census, j.terms.Readers.Require
	if tags == "" {
		return &c.pool
	}
	if c.tagged[tags] == nil {
		holders := func(owners []ident.Enrollment) []ident.Enrollment {
			return slices.DeleteFunc(slices.Clone(owners), func(e ident.Enrollment) bool { return !c.kernel.HasTags(e, tags) })
		}
		c.tagged[tags] = &pool{known: holders(c.known), reachable: holders(c.reachable), suspended: holders(c.suspended), absent: holders(c.absent)}
	}
	return c.tagged[tags]
}

// unexcluded counts the owners in one of the pool's lists whom the job does not exclude, with no pass over that.
func (j *liveJob) unexcluded(owners []ident.Enrollment) int {
	excluded := map[int]bool{}
	for _, e := range j.terms.Readers.Exclude.List() {
		if at, found := slices.BinarySearch(owners, j.census.kernel.Owner(e)); found {
			excluded[at] = true
		}
	}
	return len(owners) - len(excluded)
}

func (c *census) hear(update *feed.Update) {
	c.informed = c.informed || update.Whole
	if len(update.Enrollments)+len(update.Machines)+len(update.Tags)+len(update.Merges) > 0 {
		c.stale, c.newsIn = true, max(c.newsIn, update.To)
	}
	for _, e := range update.Enrollments {
		c.standings = roster.Grow(c.standings, e.ID)
		c.standings[e.ID] = e
	}
	if c.suspendedMachines == nil {
		c.suspendedMachines, c.unrevoked = map[ident.Machine]bool{}, map[ident.Machine]bool{}
	}
	for _, id := range update.SuspendedMachines {
		c.suspendedMachines[id], c.unrevoked[id] = true, true
	}
	for _, m := range update.Machines {
		c.suspendedMachines[m.ID], c.unrevoked[m.ID] = m.Suspended, m.Suspended || !m.Barred
	}
}

// passEvery is how often a rule may go over all owners.
func (c *census) passEvery() Moment {
	return surveyEvery + surveyEvery*Moment(len(c.known))/ownersPerSurvey
}

func (c *census) isStale() bool { return c.stale || c.version < min(c.newsIn, c.kernel.Version()) }

func (c *census) recount() {
	if !c.isStale() {
		return
	}
	clear(c.tagged)
	c.absent = c.absent[:0]
	c.stale, c.version, c.counts = false, c.kernel.Version(), c.counts+1
	c.known, c.reachable, c.suspended, c.merged = c.known[:0], c.reachable[:0], c.suspended[:0], map[ident.Enrollment][]ident.Enrollment{}
	for e := range ident.Enrollment(len(c.standings)) {
		if c.kernel.Merged(e) {
			c.merged[c.kernel.Owner(e)] = append(c.merged[c.kernel.Owner(e)], e)
		}
	}
	for e := range ident.Enrollment(len(c.standings)) {
		// An owner's presence is a pass over its enrollments, so it is asked only once.
		if c.kernel.Owner(e) != e {
			continue
		}
		if presence := c.presenceOf(e); presence != roster.Absent {
			c.known = append(c.known, e)
			if presence == roster.Reachable {
				c.reachable = append(c.reachable, e)
			} else if c.isSuspended(e) {
				c.suspended = append(c.suspended, e)
			}
		} else if c.anyEnrollment(e, func(ident.Enrollment) bool { return true }) {
			c.absent = append(c.absent, e)
		}
	}
}

// anyEnrollment reports whether one of those that make up an enrollment's owner passes a test. Revoked ones do not count.
func (c *census) anyEnrollment(e ident.Enrollment, test func(ident.Enrollment) bool) bool {
	all := []ident.Enrollment{e}
	if c.kernel.Merged(e) && c.merged[c.kernel.Owner(e)] != nil {
		all = c.merged[c.kernel.Owner(e)]
	}
	for _, e := range all {
		if int(e) < len(c.standings) && (!c.standings[e].Barred || c.standings[e].Suspended) && test(e) {
			return true
		}
	}
	return false
}

// isBarred goes by the directory's word and the kernel's, of which each is first to change in its turn.
func (c *census) isBarred(e ident.Enrollment) bool {
	return c.standings[e].Barred || c.kernel.Barred(e)
}

// presenceOf an owner is that of its most present enrollment. A suspension is for a time, so it counts as being away.
func (c *census) presenceOf(owner ident.Enrollment) roster.Presence {
	most := roster.Absent
	c.anyEnrollment(owner, func(e ident.Enrollment) bool {
		presence := c.standings[e].Presence
		if c.isBarred(e) {
			presence = min(presence, roster.Seen)
		}
		most = max(most, presence)
		return most == roster.Reachable
	})
	return most
}

func (c *census) isThere(owner ident.Enrollment) bool { return c.presenceOf(owner) == roster.Reachable }

func (c *census) isSuspended(owner ident.Enrollment) bool {
	return c.anyEnrollment(owner, c.isBarred) && !c.isThere(owner)
}

// hasOutage reports whether most of the owners are unreachable.
func (p *pool) hasOutage() bool { return 2*len(p.reachable) < len(p.known) }
