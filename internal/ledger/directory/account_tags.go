package directory

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func (s *accountTable) allHad(members []ident.Enrollment, tags job.Tags, version uint64) bool {
	return !slices.ContainsFunc(members, func(e ident.Enrollment) bool { return !s.accounts[Owner][e-1].tagsAt(version).HasAll(tags) })
}

// allHadAtLastChance reports whether all of some enrollments had a job's tags at the last moment at which any of them could get a key.
func (s *accountTable) allHadAtLastChance(members []ident.Enrollment, j *Job) bool {
	required, end := j.Order.Terms.Readers.Require, j.dealsUntil()
	var last uint64
	for _, e := range members {
		last = max(last, s.accounts[Owner][e-1].lastHad(required, end))
	}
	return s.allHad(members, required, last)
}

// allHadAtRestore is for a run that one cut short. Its end is that of the record which survives, and it may have dealt until its life ended.
// Tags that a loss has made void show nothing, since the ruling that took one may be lost.
func (s *accountTable) allHadAtRestore(members []ident.Enrollment, run *Job) bool {
	end := run.end()
	return end > beforeAnyTag && LifeOf(end) >= s.WrittenOff.Tags && s.allHad(members, run.Order.Terms.Readers.Require, endOfLife(end))
}

// CommonTags returns those that each of some enrollments has, which are their owner's if they are all of it.
func (s *accountTable) CommonTags(enrollments []ident.Enrollment) job.Tags {
	common := s.accounts[Owner][enrollments[0]-1].Tags
	for _, e := range enrollments[1:] {
		if tags := s.accounts[Owner][e-1].Tags; tags != common {
			common = common.Common(tags)
		}
	}
	return common
}

// Admits reports whether the owner that has just these enrollments is among a job's readers. It is for plans: the kernel decides.
func (s *accountTable) Admits(readers job.Readers, enrollments []ident.Enrollment) bool {
	return readers.IsZero() || !slices.ContainsFunc(enrollments, readers.Exclude.Has) && s.CommonTags(enrollments).HasAll(readers.Require)
}
