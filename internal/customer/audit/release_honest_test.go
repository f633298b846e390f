package audit_test

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/customer/audit"
	released "capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// pass audits a trial, and demands that the recount agrees with the ledger's own books and with what machines were sent.
func pass(t *testing.T, tr *trial) *audit.Report {
	t.Helper()
	report, _, err := audit.Job(t.Context(), tr, audit.Known{Job: tr.id()})
	if err != nil || report.Verdict == audit.Failed || !report.ResultsCompared {
		t.Fatalf("an honest history does not pass: %v, %v", report.Violation, err)
	}
	s := tr.job.Status()
	byOwner := func(a, b job.Overrun) int { return cmp.Compare(a.Owner, b.Owner) }
	slices.SortFunc(s.Overruns, func(a, b released.Overrun) int { return cmp.Compare(a.Owner, b.Owner) })
	slices.SortFunc(report.Overruns, byOwner)
	var overruns []job.Overrun
	for _, o := range s.Overruns {
		overruns = append(overruns, o.Current())
	}
	ledger := []any{s.Grants, s.Reads, s.Owners, s.LargestExposure, s.Limit, s.Lifted, s.Accepted, s.CombinesAccepted, overruns, s.Dependent, s.Disputed}
	recount := []any{
		report.Draws, report.Reads, uint32(len(report.Exposures)), report.LargestExposure(), report.Limit, report.LiftedAfter != nil,
		report.Accepted, report.CombinesAccepted, report.Overruns, inOrder(report.Dependent), inOrder(report.Disputed),
	}
	if !reflect.DeepEqual(fmt.Sprint(ledger), fmt.Sprint(recount)) {
		t.Fatalf("the ledger has %v, and the audit %v", ledger, recount)
	}
	for _, exposure := range report.Exposures {
		if sent := tr.Exposure(tr.id(), exposure.Owner); sent != int(exposure.Groups) {
			t.Fatalf("owner %d was sent %d groups, and the audit counts %d", exposure.Owner, sent, exposure.Groups)
		}
	}
	return report
}

func inOrder(tasks []ident.Task) []ident.Task { return slices.Sorted(slices.Values(tasks)) }

func (tr *trial) mergeAtRandom() {
	pick := func() ident.Enrollment { return tr.Machines[tr.Rand.IntN(len(tr.Machines))].Enrollment }
	tr.Merge(pick(), pick(), pick())
}

func TestEveryStormPassesAndTheRecountMatchesTheLedger(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tr := stormy(seed)
			tr.RunFor(time.Second)
			pass(t, tr)
			early := tr.bundle()
			tr.Storm(20 * time.Second)
			pass(t, tr)
			for range 3 {
				tr.mergeAtRandom()
			}
			pass(t, tr)
			if report := verify(t, tr.bundle(), after(early)); report.EarlierCheckpoints != 1 {
				t.Fatalf("the history does not carry on from its own start: %v", report.Violation)
			}
		})
	}
}

func TestHistoriesWithEveryKindOfEntryPassWhereverTheyAreCut(t *testing.T) {
	t.Parallel()
	seen := map[transcript.Kind]int{}
	trials := []*trial{doomed(1), doomed(2)}
	for seed := range uint64(60) {
		trials = append(trials, [...]func(uint64) *trial{rough, cramped}[seed%2](seed))
	}
	for n, tr := range trials {
		pass(t, tr)
		events := tr.events()
		for range 5 {
			cut := 2 + tr.Rand.IntN(len(events)-1)
			ended := slices.ContainsFunc(events[:cut], func(e transcript.Event) bool { return e.Kind == transcript.Finish })
			if report := verify(t, tr.sign(encode(events[:cut])), audit.Known{}); !ended && report.Verdict == audit.Failed {
				t.Fatalf("history %d, cut after %d entries: %v", n, cut, report.Violation)
			}
		}
		tr.Apply(shard.AppendCancel(nil, tr.id(), "enough"))
		tr.mergeAtRandom()
		pass(t, tr)
		for _, e := range tr.events() {
			seen[e.Kind]++
		}
	}
	for kind := transcript.Open; kind <= transcript.Cancel; kind++ {
		if seen[kind] == 0 {
			t.Errorf("no history has an entry of the kind %q", kind)
		}
	}
}

func wantWords(t *testing.T, report *audit.Report, verdict audit.Verdict, phrases ...string) {
	t.Helper()
	opinion := report.Opinion()
	text := strings.Join(slices.Concat([]string{opinion.Conclusion}, opinion.Findings, opinion.Limits), "\n")
	for _, phrase := range phrases {
		if report.Verdict != verdict || !strings.Contains(text, phrase) {
			t.Fatalf("want the verdict %q and the words %q, have:\n%s", verdict, phrase, text)
		}
	}
}

func TestACleanRunIsVerifiedWithNoFindings(t *testing.T) {
	report := pass(t, calm(1, 100, shardtest.Terms(200, 20)).finish(t))
	wantWords(t, report, audit.Verified, "VERIFIED", "The cap is 20 groups (10%)", "Who signed was not checked")
	if findings := report.Opinion().Findings; len(findings) > 0 || report.Reads != 4*200 {
		t.Fatalf("%d reads, and the findings %q", report.Reads, findings)
	}
}

func TestALiftIsAFinding(t *testing.T) {
	wantWords(t, pass(t, calm(1, 50, shardtest.Terms(200, 20)).finish(t)), audit.Verified, "Margin lifted")
}

func TestAnOverrunAndLostIndependenceQualifyAFinishedJob(t *testing.T) {
	tr := calm(1, 100, shardtest.Terms(200, 20)).finish(t)
	tr.Merge(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	wantWords(t, pass(t, tr), audit.Qualified, "THE CAP WAS EXCEEDED", "Over the cap: enrollments 1, 2, 3", "Not independently checked")
}

func TestAResultThatWasCheckedAgainIsAFinding(t *testing.T) {
	tr := calm(1, 100, shardtest.Terms(2000, 2000))
	tr.RunUntil(time.Minute, func() bool { return tr.job.Status().Accepted > 1000 })
	tr.Merge(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	wantWords(t, pass(t, tr), audit.Qualified, "lack an independent check", "Not ended")
	wantWords(t, pass(t, tr.finish(t)), audit.Verified, "Checked again")
}
