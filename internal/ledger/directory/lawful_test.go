package directory

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// tell acts out a story about one job that requires "eu nda", and returns whether its last merge leaves the owner a lawful reader.
// The owners old and twin have those tags from the start, and stranger has none.
func tell(t *testing.T, story string, byOwner bool) (lawful bool) {
	s, run := newSaga(t, 0), binding(1, 10)
	s.do(invitation(Owner, "old", "twin", "stranger"))
	s.tag("old", "eu nda")
	s.tag("twin", "eu nda")
	backup := s.backUp()
	run.Bind.Order.Terms.Readers.Require = "eu nda"
	s.do(run)
	s.save()
	for step := range strings.SplitSeq(story, "; ") {
		switch words := strings.Fields(step); words[0] {
		case "end":
			s.do(Command{Archive: &Archive{Job: ident.Job{1}, Work: 1}})
		case "invite":
			s.do(invitation(Owner, words[1]))
			s.tag(words[1], job.Tags(strings.Join(words[2:], " ")))
		case "tag":
			s.tag(words[2], job.Tags(words[1]))
		case "untag":
			s.do(Command{Tags: &SetTags{By: admin, Seen: s.Version(), Names: words[2:], Take: job.Tags(words[1]), Dated: true}})
		case "restore":
			s.save()
			s.restoreWith(backup, Inherit{})
		case "merge":
			c := Merge{Seen: s.Version(), Names: words[1:], Dated: true, ByOwner: byOwner}
			merge, _ := s.Resolve(c)
			foreseen := slices.Contains(s.Cleared(s.Union(merge)), ident.Job{1}) || s.CommonTags(s.Union(merge)).HasAll("eu nda")
			s.do(Command{Merge: &c})
			s.reread()
			if lawful = slices.Contains(s.MergeCleared[job.MergeKey(merge)], ident.Job{1}) || s.MergeTags.Of(merge).HasAll("eu nda"); byOwner && lawful != foreseen {
				t.Errorf("%s: the dry run of %q gave %t", story, step, foreseen)
			}
		default:
			t.Fatal(step)
		}
	}
	return lawful
}

func TestAnEnrollmentMadeAfterAJobIsExcusedOnlyForWhatItsOwnerHasLost(t *testing.T) {
	for _, story := range []string{
		"end; untag nda old; invite new eu; merge old new",
		"end; invite new eu nda; untag nda old new; merge old new",
		"end; untag nda old; invite new eu; merge old new; invite newer eu; merge new newer",
		"end; untag nda old; invite new eu; merge old new; tag nda old; merge old twin",
		"end; invite new eu nda; merge old new; untag nda new; merge old twin",
		"end; merge old twin; untag nda twin; invite new eu; merge old new",
		"end; untag nda old; invite new eu; restore; merge old new",
		"end; untag nda old; restore; invite new eu; merge old new",
		"untag nda old; invite new eu; merge old new",
		"untag nda old; invite new eu; end; merge old new",
		"merge old twin; untag nda twin; invite new eu; merge old new",
	} {
		if !tell(t, story, true) {
			t.Errorf("%s: a lawful reader is forbidden", story)
		}
		if tell(t, story, false) {
			t.Errorf("%s: an earlier release's command has changed its meaning", story)
		}
	}
	for _, story := range []string{
		"end; invite new eu; merge old new",
		"end; untag nda old; invite new; merge old new",
		"end; untag nda old; merge old stranger",
		"end; untag nda old; invite new eu; merge old new; merge new stranger",
		"end; untag nda old; invite new eu; merge new stranger; merge old new",
		"end; invite new eu; merge twin new; merge old new",
		"invite new eu; end; untag nda old; merge old new",
		"invite new eu; end; untag nda old; restore; merge old new",
		"invite new eu; merge old new",
		"untag nda old; invite new eu; merge old new twin",
	} {
		if tell(t, story, true) {
			t.Errorf("%s: an untagged owner is excused", story)
		}
	}
}

// Jobs share a verdict only if nothing that it rests on tells them apart.
func TestEachJobIsClearedAsItWouldBeAlone(t *testing.T) {
	for seed := range uint64(200) {
		s, dice, owners, jobs := newSaga(t, 2), rand.New(rand.NewPCG(seed, 0)), 2, byte(0)
		anyone := func() string { return ownerName(1 + dice.IntN(owners)) }
		anyTags := func() job.Tags { return []job.Tags{"nda", "nda", "eu", "eu nda"}[dice.IntN(4)] }
		for range 60 {
			switch dice.IntN(8) {
			case 0:
				owners++
				s.do(invitation(Owner, ownerName(owners)))
			case 1, 2, 3:
				s.tag(anyone(), anyTags())
			case 4:
				s.do(Command{Tags: &SetTags{By: admin, Seen: s.Version(), Names: []string{anyone(), anyone()}, Take: anyTags(), Dated: true}})
			case 5, 6:
				jobs++
				run := binding(jobs, 10)
				run.Bind.Order.Terms.Readers.Require = anyTags()
				if s.Do(run).Err == nil && dice.IntN(4) > 0 {
					s.save()
					s.do(Command{Archive: &Archive{Job: ident.Job{jobs}}})
				}
			default:
				c := Merge{Seen: s.Version(), Names: []string{anyone(), anyone()}, ByOwner: true}
				if merge, err := s.Resolve(c); err == nil {
					members := s.Union(merge)
					alone := s.clearedIf(members, func(j *Job) bool { return s.eachHadTags(members, j) || s.onlyLatecomersLacked(s.partsOf(members), j) })
					if together := s.Cleared(members); !slices.Equal(together, alone) {
						t.Fatalf("seed %d: %v are cleared, and should be %v", seed, together, alone)
					}
					s.do(Command{Merge: &c})
				}
			}
		}
	}
}
