package audit_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/hostile"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A swapper changes a byte of one result, and signs the true results, those that it shows, or none.
type swapper struct {
	*cluster
	swapped ident.Task
	signs   audit.Cluster
}

func (s *swapper) SliceResults(ctx context.Context, id ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return func(yield func(job.Result, error) bool) {
		for result, err := range s.cluster.SliceResults(ctx, id, from) {
			if result.Task == s.swapped {
				result.Sealed = append(slices.Clone(result.Sealed[1:]), ^result.Sealed[0])
			}
			if !yield(result, err) {
				return
			}
		}
	}
}

func (s *swapper) Transcript(ctx context.Context, id ident.Job) (client.Transcript, error) {
	fetched, err := s.cluster.Transcript(ctx, id)
	if s.signs != nil {
		results := attest.NewResultsHash()
		for _, first := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
			for result, err := range s.signs.SliceResults(ctx, id, first) {
				must(0, err)
				results.Add(result.Task, result.Sealed)
			}
		}
		fetched.Head.Checkpoint, err = signer.LastCheckpoint(id, fetched.Records, attest.Outcome{Results: results.Sum()})
	}
	return fetched, err
}

func TestAClusterCannotChangeAResultThatItHasSigned(t *testing.T) {
	honest := finished(hostile.Terms(200, 20), 1)
	id, folder := honest.Runs[0].ID, audit.Folder(t.TempDir())
	check := func(c audit.Cluster) *audit.Report {
		kept := must(folder.Checkpoints())
		report, bundle, err := audit.Job(t.Context(), c, audit.Known{Job: id, Earlier: kept})
		if must(0, err); report.Verdict != audit.Failed {
			must(folder.Keep(report, bundle, kept))
		}
		return report
	}
	none := ident.GroupTask(job.MaxGroups)
	wantViolation(t, check(&swapper{honest, ident.GroupTask(7), honest}), audit.Results)
	for _, c := range []audit.Cluster{&swapper{honest, none, honest}, honest} { // The second signs as earlier releases did.
		if report := check(c); report.Verdict != audit.Verified || report.ResultsDigest == (ident.Hash{}) {
			t.Fatalf("of the true results, the audit gives %+v", report)
		}
	}
	for _, task := range []ident.Task{ident.GroupTask(199), ident.CombineTask(0)} {
		liar := &swapper{cluster: honest, swapped: task}
		wantViolation(t, check(liar), audit.Results)
		liar.signs = liar
		wantViolation(t, check(liar), audit.History)
	}
}

func TestOnlyTheClusterCanSayInABundleThatARestoreEndedItsJob(t *testing.T) {
	// The upload stops after its first pack, and all who read of that prove to be one owner.
	c := &cluster{Rig: hostile.New(1)}
	var run *hostile.Run
	for first := uint32(0); first < 40 || first > 90; { // so that two owners' shares pass the share of one, and not the cap
		run = c.Open(hostile.Terms(200, 20))
		first = must(pack.DecodeManifest(run.Manifest, sha256.Sum256(run.Manifest))).Packs[0].Groups
	}
	c.BreakOff(run, 2)
	id := run.ID
	c.Merge(run.Readers()...)
	bundle := c.bundle(run)
	signedAs := func(s *attest.Signer, records [][]byte, restored bool) []byte {
		lines := bytes.SplitAfter(must(s.LastCheckpoint(id, records, attest.Outcome{Restored: restored})), []byte("\n"))
		return append(must(signer.Checkpoint(id, bundle.Records)), lines[len(lines)-2]...)
	}
	for _, c := range []struct {
		checkpoint []byte
		verdict    audit.Verdict
		says       string
	}{
		{bundle.Checkpoint, audit.Qualified, "EXCEEDED, unless a restore"},
		{signedAs(signer, bundle.Records, false), audit.Qualified, "EXCEEDED."},
		{signedAs(signer, bundle.Records, true), audit.Partial, "up to the whole cap"},
		{signedAs(signer, nil, true), audit.Failed, "not signed"},
		{signedAs(attest.NewSigner([32]byte{9, 9}), bundle.Records, true), audit.Failed, "not signed"},
	} {
		bundle.Checkpoint = c.checkpoint
		report := verify(t, must(audit.DecodeBundle(bundle.Encode())), audit.Known{})
		if said := report.Opinion().Conclusion; report.Verdict != c.verdict || !strings.Contains(said, c.says) {
			t.Errorf("the audit is not %s with %q: %s", c.verdict, c.says, said)
		}
	}
}

// An understater shows a job's own exposure for that over all its runs, and says that it was counted in another.
type understater struct {
	*cluster
	countedIn ident.Job
}

func (u understater) Status(ctx context.Context, id ident.Job) (client.JobStatus, error) {
	status, err := u.cluster.Status(ctx, id)
	status.CountedIn, status.Runs = u.countedIn, 2
	return status, err
}

func TestKnownNothingChecksTheCountThatADeletedRerunLeft(t *testing.T) {
	c := finished(hostile.Terms(40, 10), 2)
	first, last := c.Runs[0], c.Runs[1]
	c.Merge(first.Readers()[0], last.Readers()[len(last.Readers())-1])
	truth := c.pass(t, last).LargestExposure()
	c.deleted = append(c.deleted, last.ID)
	report, _, err := audit.Job(t.Context(), understater{c, last.ID}, audit.Known{Job: first.ID})
	must(0, err)
	stated, _ := report.Exposure()
	knownbugs.Expect(t, "k21-transcript-lacks-results", report.Verdict != audit.Failed && stated < truth, report.Opinion().Conclusion)
}
