package directory

import (
	"slices"
	"sort"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A merge judges the owner that it makes, and that owner had fewer enrollments when it read. One that was made after the owner's
// last chance of a key says nothing about what the owner was then. So it need not have a tag that the owner has lost since.
// It must have those that the owner still has, or it is an untagged owner like any other.
// Logs replay through this rule, so it never changes its meaning.

// A part is one of the owners whom a merge joins.
type part struct {
	members []ident.Enrollment
	// formed is the version of the merge that made it, if it has several.
	formed uint64
	// tags are those that this merge left it, and cleared has the jobs that it cleared.
	tags    job.Tags
	cleared map[ident.Job]bool
}

// wasLawful reports whether the part's merge found no fault with its tags for a job.
func (p *part) wasLawful(j *Job) bool {
	return p.cleared[j.Order.ID] || p.tags.HasAll(j.Order.Terms.Readers.Require)
}

// Cleared lists the jobs that the enrollments of some whole owners read lawfully, though as one owner they would lack the tags.
// It is asked before they are merged.
func (s *tagTable) Cleared(members []ident.Enrollment) []ident.Job {
	if !s.haveFormerTags(members) && !slices.ContainsFunc(members, s.owners.Merged) {
		return nil
	}
	// The verdict is the same for all jobs that differ in nothing of this, so a large owner is not gone through for each.
	type likeness struct {
		required      job.Tags
		ended, dealt  int
		partsFoundBad string
	}
	parts, verdicts := s.partsOf(members), map[likeness]bool{}
	dates := s.datesOf(parts)
	period := func(version uint64) int {
		return sort.Search(len(dates), func(i int) bool { return dates[i] > version })
	}
	merged := slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return len(p.members) == 1 })
	return s.clearedIf(members, func(j *Job) bool {
		bad := make([]byte, len(merged))
		for i := range merged {
			if !merged[i].wasLawful(j) {
				bad[i] = 1
			}
		}
		key := likeness{j.Order.Terms.Readers.Require, period(j.end()), period(j.dealsUntil()), string(bad)}
		if _, known := verdicts[key]; !known {
			verdicts[key] = s.eachHadTags(members, j) || s.onlyLatecomersLacked(parts, j)
		}
		return verdicts[key]
	})
}

// datesOf lists, in order, every version that the rule compares with a job's end.
func (s *tagTable) datesOf(parts []part) []uint64 {
	dates := []uint64{1}
	for _, p := range parts {
		dates = append(dates, p.formed)
		for _, e := range p.members {
			a := &s.accounts[Owner][e-1]
			dates = append(dates, a.born(), a.Tagged)
			for _, former := range a.Former {
				dates = append(dates, former.From, former.Until)
			}
		}
	}
	slices.Sort(dates)
	return dates
}

// clearedByEnrollment is Cleared for the commands that ask every enrollment for the tags, whenever it was made.
func (s *tagTable) clearedByEnrollment(members []ident.Enrollment) []ident.Job {
	if !s.haveFormerTags(members) {
		return nil
	}
	return s.clearedIf(members, func(j *Job) bool { return s.eachHadTags(members, j) })
}

func (s *tagTable) haveFormerTags(members []ident.Enrollment) bool {
	return slices.ContainsFunc(members, func(e ident.Enrollment) bool { return len(s.accounts[Owner][e-1].Former) > 0 })
}

func (s *tagTable) clearedIf(members []ident.Enrollment, lawful func(*Job) bool) (cleared []ident.Job) {
	common := s.CommonTags(members)
	for i := range s.Bindings {
		if j := &s.Bindings[i]; !common.HasAll(j.Order.Terms.Readers.Require) && s.MayHaveRead(j, members) && lawful(j) {
			cleared = append(cleared, j.Order.ID)
		}
	}
	return cleared[max(0, len(cleared)-mostCleared):]
}

func (s *tagTable) eachHadTags(members []ident.Enrollment, j *Job) bool {
	return s.allHaveOrHadAtEnd(members, j) || s.allHadAtLastChance(members, j)
}

func (s *tagTable) allHaveOrHadAtEnd(members []ident.Enrollment, j *Job) bool {
	return !slices.ContainsFunc(members, func(e ident.Enrollment) bool {
		a := &s.accounts[Owner][e-1]
		return !a.Tags.With(a.tagsAt(j.end())).HasAll(j.Order.Terms.Readers.Require)
	})
}

func (s *tagTable) partsOf(members []ident.Enrollment) (parts []part) {
	unformed := map[ident.Enrollment]int{}
	for _, e := range members {
		if s.owners.Owner(e) != e {
			continue
		}
		if s.owners.Merged(e) {
			unformed[e] = len(parts)
		}
		parts = append(parts, part{members: s.owners.Members(e)})
	}
	for i := len(s.MergeLog) - 1; i >= 0 && len(unformed) > 0; i-- {
		owner := s.owners.Owner(s.MergeLog[i].Enrollments[0])
		if at, found := unformed[owner]; found {
			p, merge := &parts[at], s.MergeLog[i].Enrollments
			p.formed, p.tags, p.cleared = s.MergeLog[i].Version, s.MergeTags.Of(merge), map[ident.Job]bool{}
			for _, id := range s.MergeCleared[job.MergeKey(merge)] {
				p.cleared[id] = true
			}
			delete(unformed, owner)
		}
	}
	return parts
}

// lastChance returns the last version at which any of a part may have got a key of a job. Since its merge that takes the tags of all.
func (s *tagTable) lastChance(p part, j *Job) uint64 {
	required, end := j.Order.Terms.Readers.Require, j.dealsUntil()
	apart, together := uint64(0), end
	for _, e := range p.members {
		a := &s.accounts[Owner][e-1]
		apart, together = max(apart, a.lastHad(required, min(p.formed, end))), min(together, a.lastHad(required, end))
	}
	return max(apart, together)
}

// onlyLatecomersLacked reports whether the enrollments that there were at the owner's last chance had a job's tags,
// and the later ones lack only those that the owner has lost since.
func (s *tagTable) onlyLatecomersLacked(parts []part, j *Job) bool {
	var last uint64
	for _, p := range parts {
		last = max(last, s.lastChance(p, j))
	}
	// An enrollment belongs to the owner that read if it was there, or joined it in a merge that found nothing.
	var present, belonging, joining []ident.Enrollment
	for _, p := range parts {
		there := s.madeBy(p.members, last)
		present = append(present, there...)
		if len(there) == len(p.members) || len(there) > 0 && p.wasLawful(j) {
			belonging = append(belonging, p.members...)
		} else {
			belonging, joining = append(belonging, there...), append(joining, p.members...)
		}
	}
	required := j.Order.Terms.Readers.Require
	if last == 0 || len(present) == 0 || !s.allHaveOrHadAtEnd(present, j) && !s.allHad(present, required, last) {
		return false
	}
	return len(joining) == 0 || s.CommonTags(joining).HasAll(required.Common(s.CommonTags(belonging)))
}

// born returns the version that made an account, or zero if that is unknown.
// One that a restore brings back is Made anew, and keeps the version that Named it, unless it yields its name.
func (a *Account) born() uint64 {
	if a.Invited != "" {
		return 0
	}
	return min(a.Made, a.Named)
}

// madeBy returns those of some enrollments that there may have been at a version.
func (s *accountTable) madeBy(members []ident.Enrollment, version uint64) []ident.Enrollment {
	return slices.DeleteFunc(slices.Clone(members), func(e ident.Enrollment) bool { return s.accounts[Owner][e-1].born() > version })
}
