package kernel_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/proto/job"
)

const defaultSeeds = 300

var seeds = flag.Uint64("seeds", defaultSeeds, "how many histories the hostile policy plays")

// The rig panics if the cap, who may read, the one result or independence is broken, if a job cannot be finished, or if two replicas differ.
func TestAHostilePolicyBreaksNoPromiseAndPassesTheAudit(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, play := range []func(*hostile.Rig){hostile.Play, hostile.PlayWithReaders} {
			rig := hostile.New(seed)
			play(rig)
			for _, run := range rig.Runs {
				checkAudit(t, rig, run)
			}
		}
	})
}

// It also panics if an owner gets a key of one slice while it is over its share of another, or a job is held for less than its whole cap.
func TestHostileSlicesKeepTheWholeCap(t *testing.T) {
	eachSeed(t, func(_ *testing.T, seed uint64) { hostile.PlaySliced(hostile.New(seed)) })
}

// eachSeed has each worker take seeds in turn, so that the first failure ends the test.
func eachSeed(t *testing.T, play func(*testing.T, uint64)) {
	workers := uint64(runtime.GOMAXPROCS(0))
	var wait sync.WaitGroup
	for worker := range workers {
		wait.Go(func() {
			for seed := worker; seed < *seeds && !t.Failed(); seed += workers {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, seed) })
			}
		})
	}
	wait.Wait()
}

func bundleOf(rig *hostile.Rig, run *hostile.Run) *audit.Bundle {
	rig.Apply(kernel.Entry(nil).Checkpoint(run.ID))
	records := run.Job.Transcript()
	checkpoint := must.Get(hostile.Signer.Checkpoint(run.ID, records))
	return &audit.Bundle{Keys: hostile.Keys, Manifest: run.Manifest, Proof: run.Proof, Checkpoint: checkpoint, Records: records}
}

// checkAudit demands that the audit, from the transcripts alone, names exactly the groups that each owner was sent.
func checkAudit(t *testing.T, rig *hostile.Rig, run *hostile.Run) {
	var known audit.Known
	overruns := run.Job.Overruns()
	for before := run.Before; before != nil; before = before.Before {
		known.Runs = slices.Insert(known.Runs, 0, bundleOf(rig, before))
		overruns = job.WithForbidden(overruns, before.Job.Overruns())
	}
	report, err := audit.Verify(t.Context(), bundleOf(rig, run), known)
	if err != nil || report.Verdict == audit.Failed {
		t.Fatalf("the audit fails: %v, %v", report.Violation, err)
	}
	counts := run.Job.Counts()
	ledger := fmt.Sprint(counts.Grants, counts.Reads, counts.Accepted, counts.Faulty, counts.CombinesAccepted, counts.Stored, run.Job.Limit(),
		inWords(overruns), run.Job.Doubted(kernel.Rechecking), run.Job.Doubted(kernel.Disputed))
	recount := fmt.Sprint(report.Draws, report.Reads, report.Accepted, report.Faulty, report.CombinesAccepted, report.Stored, report.Limit,
		inWords(report.Overruns), slices.Sorted(slices.Values(report.Dependent)), slices.Sorted(slices.Values(report.Disputed)))
	if ledger != recount {
		t.Fatalf("the kernel has %s, and the audit %s", ledger, recount)
	}
	for _, e := range run.Readers() {
		if _, groups := report.GivenTo(e); run.Job.Inherited() && !slices.Equal(groups, run.Read(e)) {
			t.Fatalf("the owner of enrollment %d was sent %v, and the audit lists %v", e, run.Read(e), groups)
		}
	}
}

func inWords(overruns []job.Overrun) (all []string) {
	for _, o := range overruns {
		all = append(all, fmt.Sprint(o.Owner, o.Forbidden, o.Groups))
	}
	slices.Sort(all)
	return all
}
