package audit_test

import (
	"slices"
	"strings"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

func noGroup(uint32) bool { return false }

func (c *cluster) runAgain(before *hostile.Run, terms job.Terms) *hostile.Run {
	run := c.Rerun(before, terms, noGroup)
	c.Finish(run)
	return run
}

func TestBundlesThatCouldHideAForbiddenReaderAreNotVerified(t *testing.T) {
	const excluded = 900
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	terms.Readers.Exclude = job.EnrollmentsOf(excluded)
	first := c.Open(terms)
	c.Finish(first)
	second := c.runAgain(first, terms)
	both := func(first, second *audit.Bundle) *audit.Report {
		return verify(t, second, audit.Known{Runs: []*audit.Bundle{first}})
	}
	staleFirst, staleSecond := c.bundle(first), c.bundle(second)
	c.Merge(901, 902)
	wantWords(t, both(staleFirst, c.bundle(second)), audit.Verified, "all 2 runs")
	wantWords(t, verify(t, staleSecond, audit.Known{}), audit.Partial, "an earlier run is missing")

	again := eventsOf(staleSecond)
	c.Merge(slices.Compact([]ident.Enrollment{first.Readers()[0], again[nth(again, transcript.Draw, 0)].Enrollment, excluded})...)
	wantWords(t, both(staleFirst, c.bundle(second)), audit.Qualified, "was saved before")
	wantWords(t, both(c.bundle(first), staleSecond), audit.Qualified, "was saved before")
	if report := both(c.bundle(first), c.bundle(second)); len(report.Overruns) != 1 || report.Gaps != nil {
		t.Errorf("one forbidden reader of both runs gives %+v and %q", report.Overruns, report.Gaps)
	}
}

func TestAMergeBetweenTwoRunsIsNotHiddenByTheEarlierBundle(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	terms.Readers.Exclude = job.EnrollmentsOf(900)
	first := c.Open(terms)
	c.Finish(first)
	stale := c.bundle(first)
	c.Merge(first.Readers()[0], 900)
	wantWords(t, verify(t, c.bundle(c.runAgain(first, terms)), audit.Known{Runs: []*audit.Bundle{stale}}), audit.Partial, "PARTIAL", "900 were known to be one owner")
}

func TestAForbiddenReaderIsShownWithWhatOtherRunsGaveIt(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	first := c.Open(terms)
	c.Finish(first)
	terms.Readers.Exclude = job.EnrollmentsOf(900)
	second := c.runAgain(first, terms)
	all := eventsOf(c.bundle(second))
	c.Merge(append(first.Readers(), all[nth(all, transcript.Draw, 0)].Enrollment, 900)...)
	wantWords(t, c.pass(t, second), audit.Qualified, "Other runs admitted it")
}

func TestARerunThatNeverInheritedDoesNotVouchForAllRuns(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	first := c.Open(terms)
	c.Finish(first)
	third := c.Rerun(c.runAgain(first, terms), terms, noGroup)
	cancelled := forge(third, events{eventsOf(c.bundle(third))[0], {Kind: transcript.Cancel}})
	report := verify(t, cancelled, audit.Known{Runs: []*audit.Bundle{c.bundle(first)}})
	if wantWords(t, report, audit.Partial, "runs may be missing"); report.Rerun.Whole || strings.Contains(report.Opinion().Conclusion, "together") {
		t.Errorf("without the second run it concludes: %s", report.Opinion().Conclusion)
	}
}

func TestRowsStayInDoubtWhenARunBetweenIsDeleted(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	first := c.Open(terms)
	c.Finish(first)
	trial := c.runAgain(first, terms)
	mended := c.Complete(first.ID, trial, terms, func(group uint32) bool { return group > 0 })
	c.Supply(mended)
	c.Apply(kernel.Entry(nil).Cancel(mended.ID, "so that it has no doubt of its own"))
	c.Merge(first.Readers()...)
	c.deleted = append(c.deleted, trial.ID)
	wantWords(t, c.pass(t, mended), audit.Qualified, "In doubt from an earlier run")
	wantWords(t, verify(t, c.bundle(mended), audit.Known{}), audit.Partial, "had independent checks")
}

func TestAnAuditThatLacksADeletedRunIsPartial(t *testing.T) {
	c, terms := &cluster{Rig: hostile.New(3)}, hostile.Terms(40, 40)
	terms.Readers.Exclude = job.EnrollmentsOf(900)
	first := c.Open(terms)
	c.Finish(first)
	trial := c.runAgain(first, terms)
	last, saved := c.runAgain(trial, terms), c.bundle(trial)
	wantWords(t, c.pass(t, last), audit.Verified)
	c.deleted = append(c.deleted, trial.ID)
	wantWords(t, c.pass(t, last), audit.Partial, "unsigned word")
	if report, _, err := audit.Job(t.Context(), c, audit.Known{Job: last.ID, Runs: []*audit.Bundle{saved}}); err != nil || report.Verdict != audit.Verified {
		t.Errorf("with the deleted run's bundle, the audit gives %+v, %v", report, err)
	}
}
