package independent

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Tagging gave a tag to an enrollment. Taken is its removal, which is Never answered if there was none.
type Tagging struct {
	Span
	Enrollment ident.Enrollment
	Tag        string
	Taken      Span
}

// whyNot says why one enrollment surely kept its owner from the job all through a span, if it did.
func (t trial) whyNot(e ident.Enrollment, during Span) string {
	if slices.Contains(t.Terms.Readers.Exclude.List(), e) {
		return "is excluded"
	}
	for _, tag := range t.Terms.Readers.Require.List() {
		mayHold := func(given Tagging) bool {
			return given.Enrollment == e && given.Tag == tag && !given.After(during) && !during.After(given.Taken)
		}
		if !slices.ContainsFunc(t.Taggings, mayHold) {
			return "lacks the tag " + tag
		}
	}
	return ""
}

func (o ownership) membersWith(e ident.Enrollment) []ident.Enrollment {
	members := []ident.Enrollment{e}
	for member, owner := range o {
		if owner == o.of(e) {
			members = append(members, member)
		}
	}
	return members
}

// checkReaders: no key, not even a resend, goes to an owner of whom one enrollment is excluded or lacks a required tag.
func (t trial) checkReaders() {
	for _, deal := range t.Deals {
		if t.Terms.Readers.IsZero() || len(deal.Grants) == 0 {
			continue
		}
		for _, e := range t.ownersAt(deal.Sent).membersWith(deal.Enrollment) {
			if why := t.whyNot(e, deal.Span); why != "" {
				t.breach("enrollment %d got keys at %v, and its owner's enrollment %d %s", deal.Enrollment, deal.Span, e, why)
			}
		}
	}
}

// isHeldFor is false only for a forbidden reader of an earlier run, whom this run gave no key before a merge of that owner.
func (t trial) isHeldFor(overrun job.Overrun) bool {
	isSame := func(o job.Overrun) bool { return o.Forbidden && slices.Contains(overrun.Enrollments, o.Owner) }
	if !overrun.Forbidden || t.Earlier == nil || !slices.ContainsFunc(last(t.Earlier.Statuses).Overruns, isSame) {
		return true
	}
	for _, merge := range t.Merges {
		readBefore := func(deal Deal) bool {
			return len(deal.Grants) > 0 && slices.Contains(overrun.Enrollments, deal.Enrollment) && !deal.After(merge.Span)
		}
		if slices.Contains(overrun.Enrollments, merge.Enrollments[0]) && slices.ContainsFunc(t.Deals, readBefore) {
			return true
		}
	}
	return false
}

// checkForbidden: if a merge shows that an owner may not read, every group that it has had is reported.
// A tag counts that an enrollment had at the owner's last key, or at any time since.
func (t trial) checkForbidden() {
	for _, merge := range t.Merges {
		members := t.ownersAt(merge.Answered).membersWith(merge.Enrollments[0])
		sinceLastKey := Span{Answered: merge.Answered}
		for _, deal := range t.Deals {
			if len(deal.Grants) > 0 && slices.Contains(members, deal.Enrollment) && merge.After(deal.Span) {
				sinceLastKey.Sent = max(sinceLastKey.Sent, deal.Sent)
			}
		}
		if !slices.ContainsFunc(members, func(e ident.Enrollment) bool { return t.whyNot(e, sinceLastKey) != "" }) {
			continue
		}
		var reported []uint32
		for _, overrun := range last(t.Statuses).Overruns {
			if overrun.Forbidden && slices.Contains(overrun.Enrollments, members[0]) {
				reported = append(reported, overrun.Groups...)
			}
		}
		for _, deal := range t.Deals {
			if !slices.Contains(members, deal.Enrollment) || !merge.After(deal.Span) {
				continue
			}
			for _, grant := range deal.Grants {
				if slices.ContainsFunc(groupsOf(grant), func(group uint32) bool { return !slices.Contains(reported, group) }) {
					t.breach("enrollment %d had %v before the merge %+v showed that it may not read, and that is not reported", deal.Enrollment, grant.Task, merge)
				}
			}
		}
	}
}
