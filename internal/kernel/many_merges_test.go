package kernel_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/lab/hostile"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func imageOf(m interface{ Snapshot() func(io.Writer) error }) []byte {
	var image bytes.Buffer
	must.Get(0, m.Snapshot()(&image))
	return image.Bytes()
}

func shardFrom(image []byte) *kernel.Kernel {
	k := new(kernel.Kernel)
	must.Get(0, k.Restore(bytes.NewReader(image)))
	return k
}

func someMerges(random *rand.Rand) (merges []roster.Merge, tags job.MergeTags) {
	for range 1 + random.IntN(20) {
		var merge roster.Merge
		for range 2 + random.IntN(5)/4 {
			merge = append(merge, ident.Enrollment(1+random.IntN(30)))
		}
		if merges = append(merges, merge); random.IntN(4) > 0 {
			tags.Set(merge, hostile.Tag)
		}
	}
	return merges, tags
}

// At random moments of hostile histories, with reruns, slices and tags, copies of the shard and of its archives take a burst of merges in both ways.
func TestManyMergesAtOnceFindWhatOneAtATimeFinds(t *testing.T) {
	for seed := range uint64(90) {
		rig, random := hostile.New(seed), rand.New(rand.NewPCG(seed, 2))
		rig.Observe = func([]byte) {
			if random.IntN(60) == 0 {
				checkBurst(t, random, imageOf(rig.Kernel))
				checkArchives(t, random, shardFrom(imageOf(rig.Kernel)))
			}
			if t.Failed() {
				t.Fatal("the seed is", seed)
			}
		}
		[]func(*hostile.Rig){hostile.Play, hostile.PlayWithReaders, hostile.PlaySliced}[seed%3](rig)
	}
}

func checkBurst(t *testing.T, random *rand.Rand, image []byte) {
	got, want := shardFrom(image), shardFrom(image)
	update := &feed.Update{From: got.Version(), To: got.Version() + 1, FirstMerge: got.MergeCount()}
	update.Merges, update.MergeTags = someMerges(random)
	for _, j := range got.Jobs() {
		merge := slices.Concat(update.Merges[:1+len(update.Merges)/8]...)
		if e, want := j.PreviewMerge(merge, ""), j.PreviewByOnePass(merge, ""); [3]uint32{e.Exposure, e.Dependent, e.ForbiddenGroups} != want {
			t.Errorf("the preview of %v is %+v, and not %v", merge, e, want)
		}
	}
	changed := got.Apply(kernel.NewEntry(nil).Follow(update), true).Changed
	if !slices.Equal(changed, want.FollowOneByOne(update).Changed) || !bytes.Equal(imageOf(got), imageOf(want)) {
		t.Errorf("the shards differ after %v", update.Merges)
	}
}

// A restore ends each job where it stands, and may leave the directory some of its merges, in another order.
func checkArchives(t *testing.T, random *rand.Rand, k *kernel.Kernel) {
	k.Apply(kernel.NewEntry(nil).CancelAll("restored"), false)
	for _, j := range k.Jobs() {
		merges, tags := someMerges(random)
		merges = append(merges, j.Merges()[:random.IntN(1+len(j.Merges()))]...)
		random.Shuffle(len(merges), func(a, b int) { merges[a], merges[b] = merges[b], merges[a] })
		got := must.Get(kernel.LoadArchive(bytes.NewReader(imageOf(j)), merges[:random.IntN(len(merges))], tags))
		got.CatchUp(merges, tags)
		want := must.Get(kernel.LoadArchive(bytes.NewReader(imageOf(j)), nil, nil))
		if want.CatchUpOneByOne(merges, tags); !bytes.Equal(imageOf(got), imageOf(want)) {
			t.Errorf("the archives differ after %v", merges)
		}
	}
}

// dealtRun deals a job's groups to some owners in turn. The first is excluded, so whoever is merged with it is a forbidden reader.
func dealtRun(groups uint32, owners int) (*hostile.Rig, *hostile.Run) {
	rig, terms := hostile.New(1), hostile.Terms(groups, groups/100)
	terms.Combine, terms.Readers.Exclude = false, job.EnrollmentsOf(1)
	run := rig.Open(terms)
	rig.Supply(run)
	rig.Decide(kernel.Commands{}.SetLimit(run.ID, terms.Cap).SetWindow(run.ID, 4000))
	reports := make([][]kernel.Report, owners)
	for n := 0; !run.Job.Ended(); n++ {
		who := n % owners
		turn := kernel.Turn{Machine: ident.Machine(who + 1), Enrollment: ident.Enrollment(who + 1), Seq: uint64(n + 1), Reports: reports[who], Want: 4, Offers: []kernel.Offer{{Job: 1, N: 4}}}
		reports[who] = nil
		for _, grant := range rig.Kernel.Apply(kernel.NewEntry(nil).Turn(&turn), true).Replies[0].Grants {
			reports[who] = append(reports[who], kernel.Report{Held: grant.Held(), Sealed: []byte("label")})
		}
	}
	return rig, run
}

func chainOf(owners int) (chain []roster.Merge) {
	for e := 2; e <= owners; e++ {
		chain = append(chain, roster.Merge{1, ident.Enrollment(e)})
	}
	return chain
}

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Work is counted by the bytes that it allocates, since a pass for each merge lists the owner's groups each time.
func TestAChainOfMergesCostsAboutWhatOneMergeOfAllItsOwnersDoes(t *testing.T) {
	const groups, owners = 30_000, 300
	_, run := dealtRun(groups, owners)
	archive := imageOf(run.Job)
	costs := func(merges []roster.Merge) (load, check uint64) {
		var j *kernel.Job
		load = allocatedBy(func() { j = must.Get(kernel.LoadArchive(bytes.NewReader(archive), merges, nil)) })
		checkpoint := must.Get(hostile.Signer.Checkpoint(run.ID, j.Transcript()))
		bundle := &audit.Bundle{Keys: hostile.Keys, Manifest: run.Manifest, Proof: run.Proof, Checkpoint: checkpoint, Records: j.Transcript()}
		check = allocatedBy(func() {
			if report := must.Get(audit.Verify(t.Context(), bundle, audit.Known{})); report.Verdict == audit.Failed || len(report.Overruns) != 2 || len(report.Overruns[1].Groups) != groups {
				t.Fatalf("the audit finds %d overruns: %v", len(report.Overruns), report.Violation)
			}
		})
		return load, check
	}
	load, check := costs([]roster.Merge{slices.Concat(chainOf(owners)...)})
	chainLoad, chainCheck := costs(chainOf(owners))
	if t.Logf("the load takes %d bytes in place of %d, and the audit %d in place of %d", chainLoad, load, chainCheck, check); chainLoad > 3*load || chainCheck > 3*check {
		t.Fail()
	}
}

// BenchmarkLaterMerges loads a job of the size that Capline is made for, after no merges and after 4,000.
func BenchmarkLaterMerges(b *testing.B) {
	_, run := dealtRun(600_000, 8000)
	archive := imageOf(run.Job)
	var pairs []roster.Merge
	for e := ident.Enrollment(1); e < 8000; e += 2 {
		pairs = append(pairs, roster.Merge{e, e + 1})
	}
	for name, merges := range map[string][]roster.Merge{"none": nil, "one": pairs[1:2], "pairs": pairs, "chain": chainOf(4001)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(kernel.LoadArchive(bytes.NewReader(archive), merges, nil))
			}
		})
	}
}
