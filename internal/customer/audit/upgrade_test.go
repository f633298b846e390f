package audit_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/lab/hostile"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A stopped shard is one that release 59ac79b's own hostile policy left with a job that had retries and combines in its decks.
type stopped struct {
	Snapshot, Manifest, Proof []byte
	// Checkpoint was signed a little earlier.
	Checkpoint string
	// Archive is the job, cancelled there. Merged is what the release signed for it after the Later merges.
	Archive []byte
	Later   []roster.Merge
	Merged  string
}

func eachStoppedShard(t *testing.T, test func(t *testing.T, seed uint64, shard stopped)) {
	var shards []stopped
	stored := must(os.ReadFile("testdata/59ac79b-stopped.gob.gz"))
	must(0, gob.NewDecoder(must(gzip.NewReader(bytes.NewReader(stored)))).Decode(&shards))
	for n, shard := range shards {
		t.Run(fmt.Sprint(n), func(t *testing.T) { test(t, uint64(n), shard) })
	}
}

func TestAJobThatRelease59ac79bLeftRunningGoesOnByLotAndPasses(t *testing.T) {
	eachStoppedShard(t, func(t *testing.T, seed uint64, shard stopped) {
		k := new(kernel.Kernel)
		m := migrate.Shard(k)
		must(0, m.Restore(bytes.NewReader(shard.Snapshot)))
		m.Apply(kernel.NewEntry(nil), false)
		c := &cluster{Rig: hostile.Adopt(seed, k)}
		run, signed := c.Runs[0], audit.Checkpoint{Source: "the release", Note: []byte(shard.Checkpoint)}
		run.Manifest, run.Proof = shard.Manifest, shard.Proof
		c.pass(t, run, signed)
		checkNoCombinerMayVote(t, k, run.Job)
		c.Storm(80)
		c.Finish(run)
		report := c.pass(t, run, signed)
		if report.UpgradedAt == 0 || !report.State.Ended() || report.Lots.Drawn == 0 {
			t.Fatalf("%+v", report.Recount)
		}
		if report.Lots.Unverified > 0 {
			wantWords(t, report, report.Verdict, "An earlier release chose who got")
		}
	})
}

// That release's merges left such an owner its attempt, with which it could confirm a result that it had been shown.
func checkNoCombinerMayVote(t *testing.T, k *kernel.Kernel, j *kernel.Job) {
	for n := range j.Attempts() {
		if e, task := j.Attempt(n); task.IsCombine() {
			for _, group := range j.Inputs(task) {
				for pending := range j.Pending(ident.GroupTask(group)) {
					if k.Owner(pending) == k.Owner(e) {
						t.Errorf("the owner of enrollment %d has read %v, and may yet vote on group %d", e, task, group)
					}
				}
			}
		}
	}
}

// The directory's list leaves out the job's own merges here, as it may after a restore.
func TestAnArchiveOfRelease59ac79bTakesLaterMergesAsThatReleaseDid(t *testing.T) {
	eachStoppedShard(t, func(t *testing.T, _ uint64, shard stopped) {
		own := must(migrate.LoadArchive(bytes.NewReader(shard.Archive), nil, nil)).Merges()
		for _, merges := range [][]roster.Merge{slices.Concat(own, shard.Later), shard.Later} {
			j := must(migrate.LoadArchive(bytes.NewReader(shard.Archive), merges, nil))
			bundle := sign(j.Order().ID, shard.Manifest, shard.Proof, j.Transcript())
			if string(bundle.Checkpoint) != shard.Merged || migrate.CanCatchUp(j) {
				t.Fatal("the transcript would fork from one that the release has signed")
			}
			if report := verify(t, bundle, audit.Known{}); report.Verdict == audit.Failed {
				t.Fatal(report.Violation)
			}
		}
	})
}

// Customers still audit that release's transcripts, whose further cards came from decks.
func TestForgeriesOfRelease59ac79bsDecksAreNamed(t *testing.T) {
	const retries, large, combines = 1, 2, 3
	tried := map[string]bool{}
	eachStoppedShard(t, func(t *testing.T, _ uint64, shard stopped) {
		j := must(migrate.LoadArchive(bytes.NewReader(shard.Archive), nil, nil))
		clean := eventsOf(sign(j.Order().ID, shard.Manifest, shard.Proof, j.Transcript()))
		for name, forgery := range map[string]struct {
			rule         audit.Rule
			kind         transcript.Kind
			deck, forged uint32
		}{
			"a fresh card from another deck": {audit.Draws, transcript.Draw, 0, large},
			"a retry from another deck":      {audit.Draws, transcript.Draw, retries, combines},
			"a draw from no deck":            {audit.Draws, transcript.Draw, retries, combines + 1},
			"a fresh card added":             {audit.Procedure, transcript.AddCard, retries, 0},
			"a retry among the combines":     {audit.Procedure, transcript.AddCard, retries, combines},
			"a combine among the retries":    {audit.Procedure, transcript.AddCard, combines, retries},
		} {
			all := slices.Clone(clean)
			at := slices.IndexFunc(all, func(e transcript.Event) bool { return e.Kind == forgery.kind && e.Number == forgery.deck })
			if tried[name] = tried[name] || at >= 0; at >= 0 {
				all[at].Number = forgery.forged
				t.Run(name, func(t *testing.T) {
					wantViolation(t, verify(t, sign(j.Order().ID, shard.Manifest, shard.Proof, encode(all)), audit.Known{}), forgery.rule)
				})
			}
		}
		chosen := slices.Insert(clean, nth(clean, transcript.Draw, 0), transcript.Event{Kind: transcript.AddCard, Number: retries})
		wantViolation(t, verify(t, sign(j.Order().ID, shard.Manifest, shard.Proof, encode(chosen)), audit.Known{}), audit.Procedure)
	})
	for name, once := range tried {
		if !once {
			t.Errorf("no recorded job allows %s", name)
		}
	}
}
