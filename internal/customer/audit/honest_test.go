package audit_test

import (
	"context"
	"fmt"
	"iter"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// A cluster answers for the runs of a rig, but for those that were deleted.
type cluster struct {
	*hostile.Rig
	deleted []ident.Job
}

func played(seed uint64) *cluster {
	c := &cluster{Rig: hostile.New(seed)}
	hostile.Play(c.Rig)
	return c
}

// finished returns a cluster with so many sound runs of one input.
func finished(terms job.Terms, runs int) *cluster {
	c := &cluster{Rig: hostile.New(1)}
	c.Finish(c.Open(terms))
	for n := range runs - 1 {
		c.Finish(c.Rerun(c.Runs[n], terms, func(group uint32) bool { return group%10 == uint32(n) }))
	}
	return c
}

func (c *cluster) bundle(run *hostile.Run) *audit.Bundle {
	c.Apply(kernel.Entry(nil).Checkpoint(run.ID))
	return sign(run.ID, run.Manifest, run.Proof, run.Job.Transcript())
}

func (*cluster) WhoAmI(context.Context) (client.Who, error) { return client.Who{}, nil }

func (c *cluster) Transcript(_ context.Context, id ident.Job) (client.Transcript, error) {
	if slices.Contains(c.deleted, id) {
		return client.Transcript{}, api.Errorf(api.NotFound, "deleted")
	}
	at := slices.IndexFunc(c.Runs, func(run *hostile.Run) bool { return run.ID == id })
	return transcriptOf(c.bundle(c.Runs[at])), nil
}

func (c *cluster) Status(_ context.Context, id ident.Job) (client.JobStatus, error) {
	return client.JobStatus{Status: jobstatus.Of(c.Kernel.Job(id))}, nil
}

func (c *cluster) SliceResults(_ context.Context, id ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return yieldAll(resultsOf(c.Kernel.Job(id), from))
}

// pass audits a run, and demands that the recount names exactly the groups that each owner's machines were sent.
func (c *cluster) pass(t *testing.T, run *hostile.Run, earlier ...audit.Checkpoint) *audit.Report {
	t.Helper()
	report, _, err := audit.Job(t.Context(), c, audit.Known{Job: run.ID, Earlier: earlier})
	if err != nil || report.Verdict == audit.Failed || !report.ResultsCompared {
		t.Fatalf("an honest history does not pass: %+v, %v", report, err)
	}
	for _, e := range run.Readers() {
		if _, groups := report.GivenTo(e); run.Job.Inherited() && !slices.Equal(groups, run.Read(e)) {
			t.Fatalf("the owner of enrollment %d was sent %v, and the audit lists %v", e, run.Read(e), groups)
		}
	}
	return report
}

func TestHistoriesOfTheKernelPassWhereverTheyAreCut(t *testing.T) {
	t.Parallel()
	seen := map[transcript.Kind]int{}
	for seed := range uint64(40) {
		play := played
		if seed >= 30 {
			play = playedWithReaders
		}
		c := play(seed)
		for _, run := range c.Runs {
			c.pass(t, run)
			all := eventsOf(c.bundle(run))
			end := slices.IndexFunc(all, func(e transcript.Event) bool { return e.Kind == transcript.Finish || e.Kind == transcript.Cancel })
			for range 5 {
				cut := 1 + c.Rand.IntN(end)
				if report := verify(t, sign(run.ID, run.Manifest, run.Proof, encode(all[:cut])), audit.Known{}); report.Verdict == audit.Failed {
					t.Fatalf("history %d, cut after %d entries: %v", seed, cut, report.Violation)
				}
			}
			for _, e := range all {
				seen[e.Kind]++
			}
		}
	}
	c, sliced := finishedSliced()
	for _, e := range c.histories(sliced)[0] {
		seen[e.Kind]++
	}
	for kind := range transcript.Kinds {
		if seen[kind] == 0 && kind != transcript.Lapse && kind != transcript.AddCard {
			t.Errorf("no history has an entry of the kind %q", kind)
		}
	}
}

func TestAJobThatWasUpgradedMidwayPassesAndCarriesOnFromItsCheckpoints(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tr := [...]func(uint64) *trial{rough, stormy, cramped}[seed%3](seed)
			tr.RunFor(time.Duration(tr.Rand.IntN(3000)) * time.Millisecond)
			signed := after(tr.bundle()).Earlier
			tr.RunFor(200 * time.Millisecond)

			c := &cluster{Rig: hostile.Adopt(seed, tr.upgraded())}
			run := c.Runs[0]
			run.Manifest, run.Proof = tr.manifest, tr.proof
			for _, e := range run.Readers() {
				if sent := tr.Exposure(tr.id(), e); len(run.Read(e)) != sent {
					t.Fatalf("the release sent %d groups to the owner of enrollment %d, and the kernel knows of %d", sent, e, len(run.Read(e)))
				}
			}
			c.pass(t, run, signed...)
			c.Storm(80)
			c.Finish(run)
			if report := c.pass(t, run, signed...); report.UpgradedAt == 0 || !report.State.Ended() {
				t.Fatalf("%+v", report.Recount)
			}
			terms := run.Job.Order().Terms
			terms.Documents = uint64(terms.Groups)
			rerun := c.Rerun(run, terms, func(group uint32) bool { return group > 20 })
			c.Storm(40)
			if c.Finish(rerun); !c.pass(t, rerun).Rerun.Whole {
				t.Fatal("a rerun's charges were not compared with those of the release's job")
			}
		})
	}
}

func TestARerunIsAuditedWithAsManyEarlierRunsAsThereStillAre(t *testing.T) {
	c := finished(hostile.Terms(5000, 500), 3) // more groups than one part of the charges has
	first, second, last := c.Runs[0], c.Runs[1], c.Runs[2]
	report := c.pass(t, last)
	if want := []ident.Job{first.ID, second.ID}; !report.Rerun.Whole || !slices.Equal(report.Rerun.Audited, want) || report.Rerun.Skipped != 500 ||
		!strings.Contains(strings.Join(report.Opinion().Checked, "\n"), "2 earlier runs") {
		t.Fatalf("%+v", report.Rerun)
	}
	for _, gone := range []*hostile.Run{first, second} {
		c.deleted = append(c.deleted, gone.ID)
		wantWords(t, c.pass(t, last), audit.Verified, "Not every earlier run")
	}
	c.deleted = c.deleted[:1]
	if report, _, err := audit.Job(t.Context(), c, audit.Known{Job: last.ID, Runs: []*audit.Bundle{c.bundle(first)}}); err != nil || !report.Rerun.Whole {
		t.Fatalf("a saved bundle does not stand in for a deleted run: %+v, %v", report, err)
	}
}

func TestRunsThatAreMissingOutOfOrderOrOfAnotherInputAreTheUsersMistake(t *testing.T) {
	c := finished(hostile.Terms(40, 10), 3)
	c.Finish(c.Open(hostile.Terms(40, 10)))
	for _, order := range [][]int{{0, 2}, {1, 0}, {2, 1}, {3, 1}} {
		_, err := audit.Verify(t.Context(), c.bundle(c.Runs[order[1]]), audit.Known{Runs: []*audit.Bundle{c.bundle(c.Runs[order[0]])}})
		if api.CodeOf(err) != api.Invalid {
			t.Errorf("the runs %v give %v", order, err)
		}
	}
}

func TestFailedDocumentsAndTheWindowAreInTheOpinion(t *testing.T) {
	c := finished(hostile.Terms(200, 20), 1)
	report := c.pass(t, c.Runs[0])
	wantWords(t, report, audit.Verified, "Failed documents: in 18 groups, 3 owners agreed", "The cluster decides when an attempt is late (which was the cause of 0 further cards)")
	if report.Retries != 18 || report.Lots.Cards.Disagreement != 18 {
		t.Errorf("each of 18 groups had one further card, and the audit counts %d drawn, of %+v", report.Retries, report.Lots.Cards)
	}
	if report.NarrowestWindow != 51 {
		t.Fatalf("the window was kept at 51 cards, and the audit finds %d", report.NarrowestWindow)
	}
}

func TestTheAuditSharesOnlyTheDeckWithTheKernel(t *testing.T) {
	for dependency := range strings.FieldsSeq(string(must(exec.Command("go", "list", "-deps", ".").Output()))) {
		if slices.Contains([]string{"capline/internal/kernel", "capline/internal/policy", "capline/internal/migrate/job"}, dependency) {
			t.Errorf("the audit depends on %s, whose mistakes it would then repeat", dependency)
		}
	}
}

func TestARerunThatHasYetToInheritItsChargesCountsThoseOfTheRunBefore(t *testing.T) {
	terms := hostile.Terms(40, 10)
	c := finished(terms, 1)
	first, rerun := c.bundle(c.Runs[0]), c.bundle(c.Rerun(c.Runs[0], terms, func(uint32) bool { return false }))
	want := verify(t, first, audit.Known{}).LargestExposure()
	if got, _ := verify(t, rerun, audit.Known{Runs: []*audit.Bundle{first}}).Exposure(); got != want || want == 0 {
		t.Errorf("the largest exposure is %d, and was %d in the first run", got, want)
	}
	if said := verify(t, rerun, audit.Known{}).Opinion().Conclusion; !strings.Contains(said, "does not count the earlier runs") {
		t.Errorf("alone, its audit says: %s", said)
	}
}
