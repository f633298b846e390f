package audit_test

import (
	"context"
	"crypto/sha256"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/jobstatus"
	"capline/internal/lab/hostile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
	"capline/internal/proto/transcript"
)

// A slicedJob is the slices of one run, in order.
type slicedJob []*hostile.Run

func playedSliced(seed uint64) (*cluster, []slicedJob) {
	c := &cluster{Rig: hostile.New(seed)}
	hostile.PlaySliced(c.Rig)
	var runs []slicedJob
	for _, run := range c.Runs {
		if run == run.Siblings[0] {
			runs = append(runs, run.Siblings)
		}
	}
	return c, runs
}

func finishedSliced() (*cluster, slicedJob) {
	c, terms := &cluster{Rig: hostile.New(1)}, hostile.Terms(120, 24)
	all := c.OpenSliced(terms, terms.Cut(3))
	for _, slice := range all {
		c.Rule(slice)
		c.Finish(slice)
	}
	return c, all
}

func (c *cluster) histories(j slicedJob) (all []events) {
	for _, slice := range j {
		all = append(all, eventsOf(c.bundle(slice)))
	}
	return all
}

func (j slicedJob) forge(histories []events) *audit.Bundle {
	whole := forge(j[0], histories[0])
	for i, slice := range j[1:] {
		whole.Later = append(whole.Later, forge(slice, histories[i+1]))
	}
	return whole
}

// read returns what an owner's machines were sent of all slices, in the whole job's numbers.
func (j slicedJob) read(e ident.Enrollment) (groups []uint32) {
	for _, slice := range j {
		for _, group := range slice.Read(e) {
			groups = append(groups, slice.Job.Order().Slice.First+group)
		}
	}
	return groups
}

func TestEachOwnersTotalIsWhatItWasSentOfAllSlicesAndOnlyATotalOverTheCapIsAnOverrun(t *testing.T) {
	t.Parallel()
	var overShare, overCap, reruns int
	for seed := range uint64(60) {
		c, runs := playedSliced(seed)
		var known audit.Known
		for _, j := range runs {
			bundle := must(audit.DecodeBundle(j.forge(c.histories(j)).Encode()))
			report := verify(t, bundle, known)
			if report.Verdict == audit.Failed || report.Verdict == audit.Partial && len(known.Runs) == 0 || len(report.Slices) != len(j) {
				t.Fatalf("history %d is %s: %v %v", seed, report.Verdict, report.Violation, report.Gaps)
			}
			known.Runs, reruns = append(known.Runs, bundle), reruns+len(known.Runs)
			if slices.ContainsFunc(j, func(slice *hostile.Run) bool { return !slice.Job.Inherited() }) {
				continue
			}
			for _, slice := range j {
				for _, e := range slice.Readers() {
					enrollments, groups := report.GivenTo(e)
					isListed := slices.ContainsFunc(job.OverCap(report.Overruns), func(o job.Overrun) bool { return o.Owner == enrollments[0] })
					isOver := len(groups) > int(report.Terms.CapInForce(true, report.Stored))
					if !slices.Equal(groups, j.read(e)) || isListed != isOver {
						t.Fatalf("history %d: enrollment %d was sent %v, and the audit lists %v, with the overruns %v", seed, e, j.read(e), groups, report.Overruns)
					}
					if isOver {
						overCap++
					} else if len(slice.Read(e)) > int(slice.Job.Order().Terms.Cap) {
						overShare++
					}
				}
			}
		}
	}
	if min(overShare, overCap, reruns) == 0 {
		t.Errorf("the histories have %d owners over a share alone, %d over the cap, and %d reruns", overShare, overCap, reruns)
	}
}

func TestSlicesPassWhereverEachOnesRecordIsCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		c, runs := playedSliced(seed)
		for _, j := range runs {
			whole := c.histories(j)
			for range 5 {
				var cut []events
				for _, all := range whole {
					end := slices.IndexFunc(all, func(e transcript.Event) bool { return e.Kind == transcript.Finish || e.Kind == transcript.Cancel })
					cut = append(cut, all[:1+c.Rand.IntN(end)])
				}
				if report := verify(t, j.forge(cut), audit.Known{}); report.Verdict == audit.Failed {
					t.Fatalf("history %d: %v", seed, report.Violation)
				}
			}
		}
	}
}

func TestEachForgeryOfARulingIsCaught(t *testing.T) {
	t.Parallel()
	next := func(all events, from int, kinds ...transcript.Kind) int {
		at := slices.IndexFunc(all[from+1:], func(e transcript.Event) bool { return slices.Contains(kinds, e.Kind) })
		if at < 0 {
			return -1
		}
		return from + 1 + at
	}
	// Each changes a ruling that has bars, or what follows it. It returns nil if that history has no such place.
	forgeries := map[string]struct {
		words  string
		change func(all events, at int, bars []job.Bar) events
	}{
		"a bar left out": {"over its share of a slice", func(all events, at int, bars []job.Bar) events {
			if bars[0].Forbidden {
				return nil
			}
			all[at].List = transcript.RulingList(bars[1:])
			return all
		}},
		"a total too low": {"over its share of a slice", func(all events, at int, bars []job.Bar) events {
			bars[0].Groups--
			all[at].List = transcript.RulingList(bars)
			return all
		}},
		"a forbidden reader left out": {"may not read", func(all events, at int, bars []job.Bar) events {
			if !slices.ContainsFunc(bars, func(b job.Bar) bool { return b.Forbidden }) {
				return nil
			}
			all[at].List = transcript.RulingList(slices.DeleteFunc(bars, func(b job.Bar) bool { return b.Forbidden }))
			return all
		}},
		"a key for a barred owner": {"barred from every slice", func(all events, at int, bars []job.Bar) events {
			if at = next(all, at, transcript.Draw); at < 0 {
				return nil
			}
			all[at].Enrollment = bars[0].Owner
			return all
		}},
		"dealing with no ruling": {"before the slice had been told", func(all events, at int, _ []job.Bar) events {
			if after := next(all, at, transcript.Draw, transcript.Merge); after < 0 || all[after].Kind != transcript.Draw {
				return nil
			}
			return slices.Delete(all, at, at+1)
		}},
		"a second ruling": {"follows no opening or merge", func(all events, at int, _ []job.Bar) events {
			return slices.Insert(all, at, all[at])
		}},
		"a total over the cap that holds nothing": {"held for the customer", func(all events, at int, bars []job.Bar) events {
			if after := next(all, at, transcript.Draw, transcript.Resume); after < 0 || all[after].Kind != transcript.Draw {
				return nil
			}
			bars[0].Groups += 1000
			all[at].List = transcript.RulingList(bars)
			return all
		}},
	}
	named := map[string]int{}
	for seed := range uint64(25) {
		c, runs := playedSliced(seed)
		j := runs[0]
		honest := c.histories(j)
		for i, all := range honest {
			at := slices.IndexFunc(all, func(e transcript.Event) bool { return e.Kind == transcript.Ruling && len(e.List) > 0 })
			for name, forgery := range forgeries {
				if at < 0 {
					break
				}
				bars, _ := transcript.Bars(all[at].List)
				forged := slices.Clone(honest)
				if forged[i] = forgery.change(slices.Clone(all), at, bars); forged[i] == nil {
					continue
				}
				v := verify(t, j.forge(forged), audit.Known{}).Violation
				if v == nil || v.Slice != i+1 {
					t.Fatalf("%s in slice %d of history %d gives %v", name, i+1, seed, v)
				} else if strings.Contains(v.Problem, forgery.words) {
					named[name]++
				}
			}
		}
	}
	for name := range forgeries {
		if named[name] == 0 {
			t.Errorf("no audit names %s for what it is", name)
		}
	}
}

func TestASliceMayNotBeToldOfOtherMergesAndOneThatLacksTheLastLeavesAGap(t *testing.T) {
	c, j := finishedSliced()
	merge := func(a, b ident.Enrollment) events {
		return events{{Kind: transcript.Merge, List: []uint32{uint32(a), uint32(b)}}, {Kind: transcript.Ruling}}
	}
	forged := c.histories(j)
	for i := range forged {
		forged[i] = slices.Insert(forged[i], nth(forged[i], transcript.Ruling, 0)+1, merge(900, ident.Enrollment(901+i/2))...)
	}
	if report := verify(t, j.forge(forged), audit.Known{}); report.Violation == nil || !strings.Contains(report.Violation.Error(), "in slice 3, merge number 1") {
		t.Errorf("the audit gives %v", report.Violation)
	}

	// Only the first slice hears that all who have read the second are one.
	forged = c.histories(j)
	readers := j[1].Readers()
	c.Merge(readers...)
	forged[0] = c.histories(j)[0]
	report := verify(t, j.forge(forged), audit.Known{})
	if _, groups := report.GivenTo(readers[0]); len(report.Gaps) == 0 || report.Verdict != audit.Qualified || !slices.Equal(groups, j.read(readers[0])) {
		t.Errorf("the audit is %s, with the gaps %q, and the owner has %d of its %d groups", report.Verdict, report.Gaps, len(groups), len(j.read(readers[0])))
	}
}

// redrafted returns a bundle whose manifests were changed before they were signed, as by a cluster and a client together.
func redrafted(j slicedJob, honest *audit.Bundle, change func([]*pack.Manifest)) *audit.Bundle {
	var manifests []*pack.Manifest
	for _, slice := range j {
		manifests = append(manifests, must(pack.DecodeManifest(slice.Manifest, sha256.Sum256(slice.Manifest))))
	}
	change(manifests)
	parts := append([]*audit.Bundle{honest}, honest.Later...)
	for i, m := range slices.Backward(manifests) {
		data, hash, err := m.Encode()
		_, proof := signer.Seed(must(hash, err))
		if parts[i] = sign(m.Job, data, proof, parts[i].Records); i > 0 {
			manifests[0].Later[i-1].Manifest = hash
		}
	}
	parts[0].Later = parts[1:]
	return parts[0]
}

func TestSlicesThatOverlapOrShareOutMoreThanTheCapFail(t *testing.T) {
	c, j := finishedSliced()
	honest := j.forge(c.histories(j))
	if report := verify(t, redrafted(j, honest, func([]*pack.Manifest) {}), audit.Known{}); report.Verdict != audit.Verified {
		t.Fatalf("the honest job is %s: %v", report.Verdict, report.Violation)
	}
	all := func(change func(*pack.Manifest)) func([]*pack.Manifest) {
		return func(manifests []*pack.Manifest) {
			for _, m := range manifests {
				change(m)
			}
		}
	}
	for name, forgery := range map[string]struct {
		rule   audit.Rule
		words  string
		change func([]*pack.Manifest)
	}{
		"an overlap":             {audit.Manifest, "does not begin where", func(m []*pack.Manifest) { m[2].Slice.First-- }},
		"a hole":                 {audit.Manifest, "does not begin where", func(m []*pack.Manifest) { m[1].Slice.First++ }},
		"another job's slice":    {audit.Manifest, "another job's", func(m []*pack.Manifest) { m[1].Slice.Job = ident.Job{1} }},
		"groups in no slice":     {audit.Manifest, "the slices have 120 groups", all(func(m *pack.Manifest) { m.Slice.Groups, m.Slice.Documents, m.Slice.Cap = 125, 125, 25 })},
		"other checks":           {audit.Manifest, "other terms", func(m []*pack.Manifest) { m[2].Terms.Checks++ }},
		"a larger share":         {audit.Cap, "has a share of 9", func(m []*pack.Manifest) { m[1].Terms.Cap++ }},
		"shares of a larger cap": {audit.Cap, "has a share of 8", all(func(m *pack.Manifest) { m.Slice.Cap-- })},
	} {
		v := verify(t, redrafted(j, honest, forgery.change), audit.Known{}).Violation
		if v == nil || v.Rule != forgery.rule || !strings.Contains(v.Problem, forgery.words) {
			t.Errorf("%s gives %+v", name, v)
		}
	}
}

func TestABundleMustHaveEachSliceInItsPlace(t *testing.T) {
	c, j := finishedSliced()
	for name, forgery := range map[string]struct {
		rule   audit.Rule
		change func(*audit.Bundle)
	}{
		"a slice left out":     {audit.Manifest, func(b *audit.Bundle) { b.Later = b.Later[:1] }},
		"the first alone":      {audit.Manifest, func(b *audit.Bundle) { b.Later = nil }},
		"a later one alone":    {audit.Manifest, func(b *audit.Bundle) { *b = *b.Later[0] }},
		"one twice":            {audit.Manifest, func(b *audit.Bundle) { b.Later[1] = b.Later[0] }},
		"another's transcript": {audit.Signature, func(b *audit.Bundle) { b.Later[1].Records = b.Later[0].Records }},
		"another's seed":       {audit.Seed, func(b *audit.Bundle) { b.Later[1].Proof = b.Proof }},
		"other keys":           {audit.Signature, func(b *audit.Bundle) { b.Later[0].Keys = append([]byte(" "), b.Keys...) }},
		"rules without rulings": {audit.Procedure, func(b *audit.Bundle) {
			b.Later[0] = forge(j[1], events{{Kind: transcript.Open, Number: transcript.Version}})
		}},
	} {
		bundle := j.forge(c.histories(j))
		forgery.change(bundle)
		if v := verify(t, bundle, audit.Known{}).Violation; v == nil || v.Rule != forgery.rule {
			t.Errorf("%s gives %+v", name, v)
		}
	}
}

func TestAKeptCheckpointHoldsEverySliceToItsHistory(t *testing.T) {
	c, j := finishedSliced()
	histories := c.histories(j)
	bundle := j.forge(histories)
	folder := audit.Folder(filepath.Join(t.TempDir(), "audit"))
	must(folder.Keep(verify(t, bundle, audit.Known{}), bundle, nil))
	known := audit.Known{Earlier: must(folder.Checkpoints())}
	if report := verify(t, bundle, known); report.Verdict != audit.Verified || report.EarlierCheckpoints != 1 {
		t.Fatalf("the same record is %s: %v", report.Verdict, report.Violation)
	}
	histories[2] = histories[2][:20]
	if v := verify(t, j.forge(histories), known).Violation; v == nil || v.Rule != audit.History || v.Slice != 3 {
		t.Errorf("a shorter slice gives %+v", v)
	}
}

// slicedCluster shows one finished job as the servers do, or as lie changes it.
type slicedCluster struct {
	*cluster
	job    slicedJob
	bundle *audit.Bundle
	// results are fetched ahead, since the slices are asked for side by side.
	results map[ident.Job][2][]job.Result
	lie     func(*client.JobStatus)
}

func (c *slicedCluster) Transcript(context.Context, ident.Job) (client.Transcript, error) {
	whole := transcriptOf(c.bundle)
	for _, slice := range c.bundle.Later {
		whole.Later = append(whole.Later, transcriptOf(slice))
	}
	return whole, nil
}

func (c *slicedCluster) Status(context.Context, ident.Job) (client.JobStatus, error) {
	first := c.job[0].Job
	status := client.JobStatus{Status: jobstatus.Of(first)}
	status.Terms = first.Order().Slice.Whole(status.Terms)
	for _, slice := range c.job {
		order := slice.Job.Order()
		status.Slices = append(status.Slices, api.SliceStatus{ID: slice.ID, First: order.Slice.First, Groups: order.Terms.Groups, Cap: order.Terms.Cap})
		for _, e := range slice.Readers() {
			status.LargestExposure = max(status.LargestExposure, uint32(len(c.job.read(e))))
		}
	}
	c.lie(&status)
	return status, nil
}

func (c *slicedCluster) SliceResults(_ context.Context, id ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return yieldAll(c.results[id][from])
}

func TestWhatIsShownOfEachSliceMustBeWhatItsRecordHas(t *testing.T) {
	honest, j := finishedSliced()
	for name, lie := range map[string]func(*slicedCluster){
		"": func(*slicedCluster) {},
		"a lost result": func(c *slicedCluster) {
			own := c.results[j[2].ID]
			c.results[j[2].ID] = [2][]job.Result{own[0][1:], own[1]}
		},
		"a lost combine": func(c *slicedCluster) {
			own := c.results[j[1].ID]
			c.results[j[1].ID] = [2][]job.Result{own[0], own[1][1:]}
		},
		"a total too low":    func(c *slicedCluster) { c.lie = func(s *client.JobStatus) { s.LargestExposure-- } },
		"a slice moved":      func(c *slicedCluster) { c.lie = func(s *client.JobStatus) { s.Slices[1].First++ } },
		"a slice not listed": func(c *slicedCluster) { c.lie = func(s *client.JobStatus) { s.Slices = s.Slices[:2] } },
	} {
		c := &slicedCluster{honest, j, j.forge(honest.histories(j)), map[ident.Job][2][]job.Result{}, func(*client.JobStatus) {}}
		for _, slice := range j {
			c.results[slice.ID] = [2][]job.Result{resultsOf(slice.Job, ident.GroupTask(0)), resultsOf(slice.Job, ident.CombineTask(0))}
		}
		lie(c)
		report, _, err := audit.Job(t.Context(), c, audit.Known{Job: j[0].ID})
		if err != nil || name == "" && (report.Verdict != audit.Verified || !report.ResultsCompared) || name != "" && (report.Violation == nil || report.Violation.Rule != audit.Results) {
			t.Errorf("%q gives %+v, %v", name, report.Violation, err)
		}
	}
}
