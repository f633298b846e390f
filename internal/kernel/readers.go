package kernel

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// The transcript does not list the fleet's tags. For the audit to repeat every lot, it must only tell who in the two drums may read.
// A holder of a ticket has read some of the job, so each change of its standing is recorded. The list has nobody who may not read.

// Admits reports whether the enrollment's owner is among the job's readers now, and no ruling has barred it. It costs the same in a fleet of any size.
func (j *Job) Admits(e ident.Enrollment) bool {
	return !j.isBarred(e) && (j.order.Terms.Readers.IsZero() || j.meetsTerms(e))
}

func (j *Job) meetsTerms(e ident.Enrollment) bool {
	readers := &j.terms().Readers
	if !j.shard.Merged(e) {
		return !readers.Exclude.Has(e) && j.shard.tagsOf(e).HasAll(readers.Require)
	}
	// The customer was told that the job goes on without a forbidden owner, so no later tag lets it back in.
	return !slices.ContainsFunc(j.shard.roster.Members(e), readers.Exclude.Has) && j.shard.HasTags(e, readers.Require) && !j.isForbidden(e)
}

func (j *Job) isForbidden(e ident.Enrollment) bool {
	return slices.ContainsFunc(j.overruns, func(o job.Overrun) bool { return o.Forbidden && j.owner(o.Owner) == j.owner(e) })
}

// HasTags reports whether every enrollment of e's owner has all of them.
func (k *Kernel) HasTags(e ident.Enrollment, tags job.Tags) bool {
	return !slices.ContainsFunc(k.roster.Members(e), func(member ident.Enrollment) bool { return !k.tagsOf(member).HasAll(tags) })
}

func (k *Kernel) tagsOf(e ident.Enrollment) job.Tags { return roster.At(k.tags, e) }

// retag takes the directory's word on tags. An owner that loses one had it when it read, so that alone is no finding.
func (k *Kernel) retag(news []feed.Tagged, dated bool) {
	if len(news) == 0 {
		return
	}
	jobs := slices.DeleteFunc(slices.Clone(k.jobs), func(j *Job) bool { return j.Ended() || len(j.terms().Readers.Require) == 0 })
	for _, alike := range news {
		for _, e := range alike.IDs {
			k.setTags(e, alike.Tags, jobs, dated)
		}
	}
	for _, j := range jobs {
		j.weedList()
	}
}

func (k *Kernel) setTags(e ident.Enrollment, tags job.Tags, concerned []*Job, dated bool) {
	k.tags = roster.Grow(k.tags, e)
	before := k.tags[e]
	k.tags[e] = tags
	for _, j := range concerned {
		had, has := before.HasAll(j.terms().Readers.Require), tags.HasAll(j.terms().Readers.Require)
		if had != has && j.Exposure(e) > 0 {
			j.recordTags(e)
		}
		if had && !has && dated {
			j.noteLoss(e)
		}
	}
}

func (j *Job) recordTags(e ident.Enrollment) {
	var has uint32
	if j.shard.HasTags(e, j.terms().Readers.Require) {
		has = 1
	}
	j.recordAttempt(transcript.Tagged, j.owner(e), 0, has)
}

// weedList lists anew, if some of those who are listed may no longer read.
func (j *Job) weedList() {
	if rest := j.admitted(slices.Clone(j.listed.Tickets())); len(rest) < len(j.listed.Tickets()) {
		j.setList(rest)
	}
}

func (j *Job) admitted(enrollments []ident.Enrollment) []ident.Enrollment {
	return slices.DeleteFunc(enrollments, func(e ident.Enrollment) bool { return !j.Admits(e) })
}

// checkReaders follows a merge that left these enrollments one owner, with these tags. In a job that has ended it goes by those and its own dates alone.
func (j *Job) checkReaders(members []ident.Enrollment, r *recount, tags job.Tags) {
	readers, owner := &j.terms().Readers, members[0]
	if readers.IsZero() {
		return
	}
	hasRead := j.Exposure(owner) > 0
	if found, forbidden := j.judgeReader(members, r, tags, hasRead); forbidden {
		j.addOverrun(transcript.Forbidden, found)
	}
	if hasRead && j.ended == 0 && !j.shard.HasTags(owner, readers.Require) {
		j.recordTags(owner)
	}
	if j.listed.Has(owner) && !j.Admits(owner) || len(j.bars) > 0 { // Nobody else's standing has changed, but by a ruling.
		j.weedList()
	}
}

// judgeReader leaves out what an earlier run gave, which that run answers for by its own terms.
func (j *Job) judgeReader(members []ident.Enrollment, r *recount, tags job.Tags, hasRead bool) (_ job.Overrun, forbidden bool) {
	if !hasRead {
		return job.Overrun{}, false
	}
	return j.terms().Readers.Judge(members, j.tagsOfOwner(members, tags), j.overruns, r.given)
}
