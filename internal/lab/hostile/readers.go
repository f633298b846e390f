package hostile

import (
	"maps"
	"slices"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Tag is the only one that a rig's jobs require.
const Tag job.Tags = "nda"

// PlayWithReaders is Play with jobs that say who may read, and an operator who gives and takes the tag.
func PlayWithReaders(r *Rig) {
	r.UseTags()
	Play(r)
}

// UseTags gives the Tag to most owners who enroll before any job opens, and to all who come later.
func (r *Rig) UseTags() { r.record.tagged = map[ident.Enrollment]bool{} }

// narrow adds to a job's conditions, in a history that has them.
func (r *Rig) narrow(terms *job.Terms) {
	if r.record.tagged != nil {
		terms.Readers = terms.Readers.And(job.Readers{Require: pick(r, []job.Tags{"", Tag}), Exclude: job.EnrollmentsOf(r.someOwners(pick(r, []int{5, 1000}))...)})
	}
}

func (r *Rig) tag(e ident.Enrollment, has bool) {
	for _, run := range r.Runs {
		switch {
		case run.Job.Ended() && run.taggedAtEnd == nil:
			run.taggedAtEnd = maps.Clone(r.record.tagged)
		case !run.Job.Ended() && len(run.given) > 0 && r.record.tagged[e] && !has:
			run.sinceLoss[e] = map[ident.Enrollment]bool{}
		}
	}
	news := feed.Tagged{IDs: []ident.Enrollment{e}, Tags: "nda-draft other"}
	r.record.tagged[e] = has
	if has {
		news.Tags = news.Tags.With(Tag)
	}
	r.follow(&feed.Update{Tags: []feed.Tagged{news}})
}

func (rec *record) hasTag(e ident.Enrollment) bool {
	return !slices.ContainsFunc(rec.membersOf(e), func(member ident.Enrollment) bool { return !rec.tagged[member] })
}

func (run *Run) mayRead(e ident.Enrollment) bool {
	return !run.isOut(e) && (run.terms.Readers.Require == "" || run.rig.record.hasTag(e))
}

func (run *Run) isOut(e ident.Enrollment) bool {
	return slices.ContainsFunc(run.rig.record.membersOf(e), func(member ident.Enrollment) bool {
		return run.forbidden[member] || slices.Contains(run.terms.Readers.Exclude.List(), member)
	})
}

// lostTagAfterLastKey reports whether each of an owner's enrollments still had the tag after the last key to any of them.
// In a run during which nobody lost it, that is for the directory to say, which a rig does not have.
func (run *Run) lostTagAfterLastKey(e ident.Enrollment) bool {
	members, tagged := run.rig.record.membersOf(e), run.taggedAtEnd
	if tagged == nil {
		tagged = run.rig.record.tagged
	}
	return len(run.sinceLoss) > 0 && !slices.ContainsFunc(members, func(member ident.Enrollment) bool {
		keyed, lost := run.sinceLoss[member]
		return !tagged[member] && (!lost || slices.ContainsFunc(members, func(other ident.Enrollment) bool { return keyed[other] }))
	})
}

// givenHere returns, in order, the groups that this run itself has given to e's owner.
func (run *Run) givenHere(e ident.Enrollment) []uint32 {
	groups := map[uint32]bool{}
	for given := range run.given {
		if slices.Contains(run.rig.record.membersOf(e), given.enrollment) {
			for _, group := range run.groupsUnder(given.task) {
				groups[group] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(groups))
}

func (run *Run) noteMerge(e ident.Enrollment) {
	if (run.isOut(e) || !run.mayRead(e) && !run.lostTagAfterLastKey(e)) && len(run.givenHere(e)) > 0 {
		run.forbidden[e] = true
	}
}

// checkForbidden demands a finding, with the exact groups, for just the owners whom a merge has shown to be no readers.
func (run *Run) checkForbidden() {
	want, got := map[ident.Enrollment][]uint32{}, map[ident.Enrollment][]uint32{}
	for e := range run.forbidden {
		want[run.rig.record.membersOf(e)[0]] = run.givenHere(e)
	}
	for _, o := range job.Forbidden(run.Job.Overruns()) {
		got[o.Owner] = o.Groups
	}
	demand(maps.EqualFunc(want, got, slices.Equal), "readers: those who may not read have %v, and the job reports %v", want, got)
}
