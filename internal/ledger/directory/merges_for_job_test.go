package directory

import (
	"encoding/json"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// withClearedJobs has so many jobs that require a tag, and 60 merges. A third leave their owners the tag, and a third clear every other job.
func withClearedJobs(t *testing.T, jobs int) *State {
	s := founded(t, 120)
	var cleared []ident.Job
	for i := range jobs {
		bind := binding(byte(i+1), 10)
		bind.Bind.Order.Terms.Readers.Require = "nda"
		if do(t, s, bind); i%2 == 0 {
			cleared = append(cleared, bind.Bind.Order.ID)
		}
	}
	for i := range 60 {
		names := []string{ownerName(2*i + 1), ownerName(2*i + 2)}
		if i%3 == 0 {
			do(t, s, tagging(s, "eu nda", "", names...))
		}
		if do(t, s, merging(s, names...)); i%3 == 1 {
			s.setCleared(s.Merges()[i], cleared)
		}
	}
	return s
}

func TestAJobIsToldInPagesOfOnlyItsOwnTags(t *testing.T) {
	for _, jobs := range []int{4, 40} {
		s := withClearedJobs(t, jobs)
		all := s.TagsOfMerges(s.Merges(), func(*Job) bool { return true })
		for _, run := range []ident.Job{{1}, {2}} {
			for rest := s.Merges(); len(rest) > 0; {
				meet := s.MeetRequirement(rest, run, "nda", 1000)
				if len(meet) == 0 || len(meet) > 10 || len(MergesWithin(rest, 100)) > 6 {
					t.Fatalf("a page has %d answers", len(meet))
				}
				for _, meets := range meet {
					if meets != all.In(rest[0], run).HasAll("nda") {
						t.Errorf("merge %v is said to leave %v its tag: %v", rest[0], run, meets)
					}
					rest = rest[1:]
				}
			}
		}
	}
}

func TestAShardIsToldOfOnlyItsOwnJobsThatAMergeClears(t *testing.T) {
	s := withClearedJobs(t, 40)
	all := s.TagsOfMerges(s.Merges(), func(*Job) bool { return true })
	for _, j := range s.Jobs() {
		told := s.Update(j.Shard, 0).MergeTags
		for _, merge := range s.Merges() {
			if got, want := told.In(merge, j.Order.ID), all.In(merge, j.Order.ID); got != want {
				t.Fatalf("its shard takes merge %v to leave job %v the tags %q, and not %q", merge, j.Order.ID, got, want)
			}
		}
	}
	size := func(tags job.MergeTags) int { return len(must.Get(json.Marshal(tags))) }
	if many, few := size(s.Update(7, 0).MergeTags), size(withClearedJobs(t, 4).Update(7, 0).MergeTags); many != few {
		t.Errorf("a new shard is told %d bytes of tags, and %d where there are fewer jobs", many, few)
	}
}
