package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func tagging(s *State, give, take job.Tags, names ...string) Command {
	return Command{Tags: &SetTags{By: admin, Seen: s.Version(), Names: names, Give: give, Take: take}}
}

func TestAReplayCannotGiveBackATagThatWasTaken(t *testing.T) {
	s := founded(t, 2)
	give := tagging(s, "nda", "", "owner-1", "owner-2")
	do(t, s, give)
	do(t, s, give)
	from := s.Version()
	do(t, s, tagging(s, "", "nda", "owner-2"))
	refused(t, s, ErrConflict, give)
	refused(t, s, ErrNotFound, tagging(s, "nda", "", "owner-2", "nobody"))
	refused(t, s, ErrInvalid, tagging(s, "a b c d e f g h i j k l m n o p", "", "owner-2", "owner-1"))
	if got := fmt.Sprint(s.Update(1, from).Tags, s.Update(1, 0).Tags); got != "[{[2] }] [{[1] nda} {[2] }]" {
		t.Errorf("shards are told %s", got)
	}
}

func TestAMergedOwnerHasOnlyTheTagsThatAllItsEnrollmentsDo(t *testing.T) {
	first := founded(t, 4)
	do(t, first, tagging(first, "eu nda", "", "owner-1", "owner-2", "owner-3"))
	do(t, first, tagging(first, "eu", "", "owner-4"))
	do(t, first, merging(first, "owner-1", "owner-2"))
	do(t, first, merging(first, "owner-3", "owner-4"))
	do(t, first, tagging(first, "", "eu", "owner-2"))
	s := New()
	if err := s.Restore(bytes.NewReader(snapshotOf(t, first))); err != nil {
		t.Fatal(err)
	}
	for tags, want := range map[job.Tags][]ident.Enrollment{"nda": {1}, "eu": {3}, "eu nda": nil, "gone": nil, "eu gone": nil} {
		var got []ident.Enrollment
		s.Holders(tags, func(owner ident.Enrollment) { got = append(got, owner) })
		if !slices.Equal(got, want) {
			t.Errorf("%v have %v", got, tags)
		}
	}
	if u := s.Update(1, 0); u.MergeTags.Of(u.Merges[0]) != "eu nda" || u.MergeTags.Of(u.Merges[1]) != "eu" {
		t.Errorf("the merges are said to have left %v", u.MergeTags)
	}
}

func TestNoClientCanWidenARerun(t *testing.T) {
	s, first, second := founded(t, 2), binding(1, 10), binding(2, 10)
	first.Bind.Order.Terms.Readers.Exclude = job.EnrollmentsOf(1)
	do(t, s, first)
	do(t, s, Command{Archive: &Archive{Job: ident.Job{1}}})
	order := &second.Bind.Order
	order.Rerun, order.Terms.Readers.Exclude = &job.Rerun{Input: ident.Job{1}, Earlier: 1}, job.EnrollmentsOf(2)
	refused(t, s, ErrRefused, second)
	order.Terms.Readers.Exclude = job.EnrollmentsOf(2, 1)
	do(t, s, second)
}

func BenchmarkHalfAMillionTaggedOwners(b *testing.B) {
	s := founded(b, 0)
	for batch := range 100 {
		names := make([]string, 5000)
		for i := range names {
			names[i] = ownerName(batch*len(names) + i)
		}
		do(b, s, invitation(Owner, names...))
		do(b, s, tagging(s, job.Tags(fmt.Sprint("country:", batch, " nda")), "", names...))
	}
	for _, tag := range []job.Tags{"nda", "country:7"} {
		b.Run("holders of "+string(tag), func(b *testing.B) {
			for b.Loop() {
				s.Holders(tag, func(owner ident.Enrollment) { s.Reachable(owner) })
			}
		})
	}
	b.Run("telling a new shard", func(b *testing.B) {
		for b.Loop() {
			sent, _ := json.Marshal(s.Update(1, 0))
			if err := json.Unmarshal(sent, new(feed.Update)); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(len(sent)), "bytes")
		}
	})
}
