package policy

import (
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A census is the owners that a job can count on, by the directory's word.
type census struct {
	kernel kernel.View
	// presence is indexed by enrollment.
	presence []roster.Presence
	// known has the owners who were seen in the last day and are not barred, and reachable those who are there now. Both are in order.
	known, reachable []ident.Enrollment
	// merged has the enrollments of each owner that has several.
	merged map[ident.Enrollment][]ident.Enrollment

	// informed is set once the directory has told of every enrollment.
	informed bool
	// stale is set by news, and version is the kernel's as of the last of so many counts.
	stale   bool
	version uint64
	counts  int
}

func (c *census) hear(update *feed.Update) {
	c.informed, c.stale = c.informed || update.Whole, c.stale || len(update.Enrollments) > 0
	for _, e := range update.Enrollments {
		c.presence = roster.Grow(c.presence, e.ID)
		c.presence[e.ID] = e.Presence
	}
}

// passEvery is how often a rule may go over all owners.
func (c *census) passEvery() Moment {
	return surveyEvery + surveyEvery*Moment(len(c.known))/ownersPerSurvey
}

func (c *census) isStale() bool { return c.stale || c.version != c.kernel.Version() }

func (c *census) recount() {
	if !c.isStale() {
		return
	}
	c.stale, c.version, c.counts = false, c.kernel.Version(), c.counts+1
	c.known, c.reachable, c.merged = c.known[:0], c.reachable[:0], map[ident.Enrollment][]ident.Enrollment{}
	for e := range ident.Enrollment(len(c.presence)) {
		if c.kernel.Merged(e) {
			c.merged[c.kernel.Owner(e)] = append(c.merged[c.kernel.Owner(e)], e)
		}
	}
	for e := range ident.Enrollment(len(c.presence)) {
		if presence := c.presenceOf(e); presence != roster.Absent && c.kernel.Owner(e) == e {
			if c.known = append(c.known, e); presence == roster.Reachable {
				c.reachable = append(c.reachable, e)
			}
		}
	}
}

// anyEnrollment reports whether one of those that make up an enrollment's owner passes a test. Barred ones do not count.
func (c *census) anyEnrollment(e ident.Enrollment, test func(ident.Enrollment) bool) bool {
	all := []ident.Enrollment{e}
	if c.kernel.Merged(e) && c.merged[c.kernel.Owner(e)] != nil {
		all = c.merged[c.kernel.Owner(e)]
	}
	for _, e := range all {
		if int(e) < len(c.presence) && !c.kernel.Barred(e) && test(e) {
			return true
		}
	}
	return false
}

// presenceOf an owner is that of its most present enrollment.
func (c *census) presenceOf(owner ident.Enrollment) roster.Presence {
	most := roster.Absent
	c.anyEnrollment(owner, func(e ident.Enrollment) bool {
		most = max(most, c.presence[e])
		return most == roster.Reachable
	})
	return most
}

func (c *census) isThere(owner ident.Enrollment) bool { return c.presenceOf(owner) == roster.Reachable }
