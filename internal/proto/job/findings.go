package job

import (
	"slices"

	"capline/internal/proto/ident"
)

// These are the servers' one rule for what a merge finds: in a job, in what a deleted run left, and in a dry run.
// Logs replay through them, so they never change their meaning.

// Judge returns a run's finding about the owner that a merge makes of some enrollments, in order, with these tags in common.
// earlier has the run's findings so far, and given lists what the run itself gave to some enrollments.
func (r Readers) Judge(members []ident.Enrollment, tags Tags, earlier []Overrun, given func([]ident.Enrollment) []uint32) (_ Overrun, forbidden bool) {
	found := Overrun{Owner: members[0], Enrollments: members, Forbidden: true}
	if slices.ContainsFunc(members, r.Exclude.Has) || !tags.HasAll(r.Require) || slices.ContainsFunc(earlier, found.covers) {
		found.Groups = given(members)
	}
	return found, len(found.Groups) > 0
}

// covers reports whether an earlier finding is of the same kind, and about a part of the same owner.
func (o *Overrun) covers(earlier Overrun) bool {
	_, isPart := slices.BinarySearch(o.Enrollments, earlier.Owner)
	return isPart && earlier.Forbidden == o.Forbidden
}

// AddOverrun puts one in the place of those that it covers. It is news unless one of them was acknowledged with as many groups.
func AddOverrun(overruns []Overrun, o Overrun) (_ []Overrun, isNews bool) {
	o.Acknowledged = slices.ContainsFunc(overruns, func(earlier Overrun) bool {
		return o.covers(earlier) && earlier.Acknowledged && len(earlier.Groups) == len(o.Groups)
	})
	return append(slices.DeleteFunc(slices.Clone(overruns), o.covers), o), !o.Acknowledged
}

// SortGroups ends a series of merges, through which a finding's groups are only counted and may be in any order.
func SortGroups(overruns []Overrun) {
	for _, o := range overruns {
		slices.Sort(o.Groups)
	}
}
