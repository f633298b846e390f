package audit_test

import (
	"slices"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/lab/hostile"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

func playedWithReaders(seed uint64) *cluster {
	c := &cluster{Rig: hostile.New(seed)}
	hostile.PlayWithReaders(c.Rig)
	return c
}

func TestAKeyToAnOwnerWhoMayNotReadIsCaught(t *testing.T) {
	const excluded = 900
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 20)
	c.UseTags()
	terms.Readers = job.Readers{Require: hostile.Tag, Exclude: job.EnrollmentsOf(excluded)}
	run := c.Open(terms)
	c.Finish(run)
	clean := eventsOf(c.bundle(run))
	wantWords(t, verify(t, forge(run, clean), audit.Known{}), audit.Verified, "each reader had the required tags")

	type event = transcript.Event
	insert := func(at int, e ...event) events { return slices.Insert(slices.Clone(clean), at, e...) }
	fresh, combine := nth(clean, transcript.Draw, 0), slices.IndexFunc(clean, func(e event) bool { return e.Kind == transcript.Draw && e.Task.IsCombine() })
	reader, swapped := clean[fresh].Enrollment, slices.Clone(clean)
	swapped[fresh].Enrollment = excluded
	merge := event{Kind: transcript.Merge, List: []uint32{uint32(reader), excluded}}
	for name, forged := range map[string]events{
		"a group for the excluded":       swapped,
		"a group for its merged partner": insert(fresh, merge),
		"a group without the tag":        insert(fresh, event{Kind: transcript.Tagged, Enrollment: reader}),
		"a combine without the tag":      insert(combine, event{Kind: transcript.Tagged, Enrollment: clean[combine].Enrollment}),
		"a key again without the tag":    insert(fresh+1, event{Kind: transcript.Tagged, Enrollment: reader}, event{Kind: transcript.Handover, Enrollment: reader, Task: clean[fresh].Task}),
		"a finding left out":             insert(len(clean), merge),
		"a finding understated":          insert(len(clean), merge, event{Kind: transcript.Forbidden, Enrollment: reader, Number: uint32(len(run.Read(reader)) - 1)}),
	} {
		t.Run(name, func(t *testing.T) { wantViolation(t, verify(t, forge(run, forged), audit.Known{}), audit.Readers) })
	}

	terms.Readers.Require = ""
	wider := c.Rerun(run, terms, func(uint32) bool { return false })
	wantViolation(t, verify(t, c.bundle(wider), audit.Known{Runs: []*audit.Bundle{c.bundle(run)}}), audit.Readers)
	c.Merge(reader, excluded)
	wantWords(t, verify(t, c.bundle(run), audit.Known{}), audit.Qualified, "AN OWNER WHO MAY NOT READ THE JOB")
}

// An ended job's record says nothing of a tag that is given back.
func TestAMergeThatJoinsNobodyAlsoSaysAnewWhetherATagIsLacking(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 20)
	c.UseTags()
	terms.Readers = job.Readers{Require: hostile.Tag}
	run := c.Open(terms)
	c.Finish(run)
	all := eventsOf(c.bundle(run))
	reader := all[nth(all, transcript.Draw, 0)].Enrollment
	all = slices.Insert(all, nth(all, transcript.Finish, 0), transcript.Event{Kind: transcript.Tagged, Enrollment: reader})
	all = append(all, transcript.Event{Kind: transcript.Merge, List: []uint32{uint32(reader), uint32(reader)}})
	if report := verify(t, forge(run, all), audit.Known{}); report.Verdict == audit.Failed {
		t.Error(report.Violation)
	}
}

func TestATagThatAMergeVoidsIsNotSaidToBeTakenAway(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 20)
	c.UseTags()
	terms.Readers = job.Readers{Require: hostile.Tag}
	run := c.Open(terms)
	c.Finish(run)
	all := eventsOf(c.bundle(run))
	first := nth(all, transcript.Draw, 0)
	reader := all[first].Enrollment
	merged := append(all[:first+1], events{
		{Kind: transcript.Merge, List: []uint32{uint32(reader), 900}}, {Kind: transcript.Forbidden, Enrollment: reader, Number: 1}, {Kind: transcript.Tagged, Enrollment: reader},
	}...)
	if report := verify(t, forge(run, merged), audit.Known{}); report.Verdict != audit.Qualified || len(report.LostTags) > 0 {
		t.Errorf("the audit says %+v", report.Opinion())
	}
}
