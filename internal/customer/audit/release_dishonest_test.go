package audit_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

type events = []transcript.Event

func nth(all events, kind transcript.Kind, n int) int {
	for i, e := range all {
		if e.Kind == kind {
			if n--; n < 0 {
				return i
			}
		}
	}
	return -1
}

func TestAnyEntryChangedDroppedOrMovedBreaksTheSignatureOrAnEarlierCheckpoint(t *testing.T) {
	tr := calm(1, 20, shardtest.Terms(20, 10)).finish(t)
	all := tr.events()
	genuine := tr.sign(encode(all))
	for i := range len(all) - 1 {
		changed, moved := slices.Clone(all), slices.Clone(all)
		changed[i].Kind ^= 1
		moved[i], moved[i+1] = moved[i+1], moved[i]
		for _, edited := range []events{changed, moved, slices.Delete(slices.Clone(all), i, i+1)} {
			unsigned := *genuine
			if unsigned.Records = encode(edited); bytes.Equal(unsigned.Records[0], genuine.Records[0]) {
				continue // two equal entries changed places
			}
			wantViolation(t, verify(t, &unsigned, audit.Known{}), audit.Signature)
			wantViolation(t, verify(t, tr.sign(unsigned.Records), after(genuine)), audit.History)
		}
	}
}

func TestRecordsAddedBehindTheCheckpointAreRefused(t *testing.T) {
	bundle := calm(1, 20, shardtest.Terms(20, 10)).finish(t).bundle()
	bundle.Records = append(bundle.Records, encode(events{{Kind: transcript.Merge, List: []uint32{1, 2}}})...)
	wantViolation(t, verify(t, bundle, audit.Known{}), audit.Signature)
}

// With no earlier checkpoint to go by, the rules themselves must expose what the operator edited and signed again.
func TestAnOperatorWhoSignsAnEditedHistoryIsCaughtByTheRules(t *testing.T) {
	t.Parallel()
	edits := map[string]func(all events, at int) events{
		"drop":   func(all events, at int) events { return slices.Delete(all, at, at+1) },
		"repeat": func(all events, at int) events { return slices.Insert(all, at, all[at]) },
		"retask": func(all events, at int) events { all[at].Task += 2; return all },
		"hasten": func(all events, at int) events {
			return slices.Insert(slices.Delete(slices.Clone(all), at, at+1), 2, all[at])
		},
	}
	kinds := []transcript.Kind{transcript.Draw, transcript.Accept, transcript.Combine, transcript.Split, transcript.Void, transcript.Overrun}
	tried := map[transcript.Kind]int{}
	for seed := range uint64(60) {
		tr := [...]func(uint64) *trial{stormy, cramped}[seed%2](seed)
		tr.Storm(10 * time.Second)
		all := tr.events()
		for _, kind := range kinds {
			at := nth(all, kind, 1+tr.Rand.IntN(1<<tr.Rand.IntN(8)))
			for name, edit := range edits {
				// An overrun names no task, and draws that the seed gives in any order are a true history in any order.
				if at < 0 || kind == transcript.Overrun && name == "retask" || kind == transcript.Draw && name == "hasten" {
					continue
				}
				tried[kind]++
				if verify(t, tr.sign(encode(edit(slices.Clone(all), at))), audit.Known{}).Verdict != audit.Failed {
					t.Errorf("seed %d: the edit %q of entry %d, %+v, passed", seed, name, at+1, all[at])
				}
			}
		}
	}
	if len(tried) < len(kinds) {
		t.Fatalf("some kinds were never edited: %v", tried)
	}
}

func TestEachForgeryIsNamedForTheRuleThatItBreaks(t *testing.T) {
	tr := calm(1, 100, shardtest.Terms(200, 20)).finish(t)
	clean := tr.events()
	draw, accept := nth(clean, transcript.Draw, 30), nth(clean, transcript.Accept, 0)
	drawOf := func(task ident.Task, n int) int {
		at := -1
		for range n {
			at += 1 + slices.IndexFunc(clean[at+1:], func(e transcript.Event) bool { return e.Kind == transcript.Draw && e.Task == task })
		}
		return at
	}
	producer, checker := drawOf(clean[accept].Task, 1), drawOf(clean[accept].Task, 2)
	combine := nth(clean, transcript.Combine, 0)
	insert := func(at int, kind transcript.Kind, e ident.Enrollment, task ident.Task, number uint32) events {
		return slices.Insert(slices.Clone(clean), at, transcript.Event{Kind: kind, Enrollment: e, Task: task, Number: number})
	}
	edit := func(change func(events)) events { all := slices.Clone(clean); change(all); return all }
	for name, forged := range map[string]struct {
		rule audit.Rule
		events
	}{
		"a steered draw":    {audit.Draws, edit(func(all events) { all[draw].Task = all[draw+1].Task })},
		"two draws swapped": {audit.Draws, edit(func(all events) { all[draw], all[draw+1] = all[draw+1], all[draw] })},
		"a self-check":      {audit.Independence, edit(func(all events) { all[checker].Enrollment = all[producer].Enrollment })},
		"a combine of one's own work": {audit.Independence, edit(func(all events) {
			all[drawOf(all[combine].Task, 1)].Enrollment = all[producer].Enrollment
		})},
		"one report accepted":  {audit.Independence, slices.Delete(slices.Clone(clean), accept-1, accept)},
		"an early finish":      {audit.Independence, insert(draw, transcript.Finish, 0, 0, 0)},
		"a second result":      {audit.Results, insert(accept, transcript.Accept, 0, clean[accept].Task, 0)},
		"a limit over the cap": {audit.Cap, insert(draw, transcript.Limit, 0, 0, 21)},
		"a free key":           {audit.Cap, insert(draw, transcript.Handover, 999, clean[draw].Task, 0)},
		"an extra card":        {audit.Procedure, insert(draw, transcript.AddCard, 0, clean[draw].Task, 0)},
		"a card taken out":     {audit.Procedure, insert(draw, transcript.Withdraw, 0, clean[draw].Task, 0)},
		"a task given up":      {audit.Procedure, insert(draw, transcript.GiveUp, 0, clean[draw].Task, uint32(exchange.Crashed))},
		"a false dispute":      {audit.Procedure, insert(accept+1, transcript.Dispute, 0, clean[accept].Task, 0)},
		"a draw after the end": {audit.Procedure, insert(len(clean), transcript.Draw, 999, 0, 0)},
		"a chosen combine":     {audit.Procedure, edit(func(all events) { all[combine].List = all[combine].List[1:] })},
		"a merge with no consequences": {audit.Independence, append(slices.Clone(clean), transcript.Event{
			Kind: transcript.Merge, List: []uint32{uint32(clean[producer].Enrollment), uint32(clean[checker].Enrollment)},
		})},
	} {
		t.Run(name, func(t *testing.T) {
			wantViolation(t, verify(t, tr.sign(encode(forged.events)), audit.Known{}), forged.rule)
		})
	}
}

func TestALedgerThatDealsPastTheCapIsCaughtAtTheFirstSuchDraw(t *testing.T) {
	promised, run := shardtest.Terms(200, 10), shardtest.Terms(200, 11)
	promised.MergeMargin, promised.Combine, run.MergeMargin, run.Combine = 1, false, 1, false
	f := shardtest.New(1)
	f.Enroll(38, 1)
	tr := open(f, promised, run).finish(t)
	wantViolation(t, verify(t, tr.bundle(), audit.Known{}), audit.Cap)

	all := tr.events()
	all[1].Number = promised.Cap
	report := verify(t, tr.sign(encode(all)), audit.Known{})
	wantViolation(t, report, audit.Cap)
	wantWords(t, report, audit.Failed, "took its owner to 11 groups, past the limit of 10")
}

func TestALedgerThatIgnoresAStrictMarginOrAHoldIsCaught(t *testing.T) {
	strict := shardtest.Terms(200, 20)
	strict.MergeMargin = 2
	f := shardtest.New(1)
	f.Enroll(50, 1)
	wantViolation(t, verify(t, open(f, strict, shardtest.Terms(200, 20)).finish(t).bundle(), audit.Known{}), audit.Cap)

	tr := calm(1, 200, shardtest.Terms(400, 20))
	tr.RunUntil(time.Minute, func() bool { return tr.job.Status().Reads > 500 })
	tr.Merge(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	tr.Storm(0)
	unasked := slices.DeleteFunc(tr.events(), func(e transcript.Event) bool { return e.Kind == transcript.Resume })
	wantWords(t, verify(t, tr.sign(encode(unasked)), audit.Known{}), audit.Failed, "while the job was held")
}

func TestTwoHistoriesThatEachKeepTheRulesAreAFork(t *testing.T) {
	one, other := calm(1, 100, shardtest.Terms(200, 20)), calm(1, 100, shardtest.Terms(200, 20))
	other.Machines[0].AwayUntil = time.Second
	one.RunFor(200 * time.Millisecond)
	seen := one.bundle()
	pass(t, other.finish(t))
	wantViolation(t, verify(t, other.bundle(), after(seen)), audit.History)
	// A history that was wound back is a fork too.
	wantViolation(t, verify(t, seen, after(one.finish(t).bundle())), audit.History)

	stranger := calm(2, 20, shardtest.Terms(20, 10)).bundle()
	if _, err := audit.Verify(t.Context(), seen, after(stranger)); api.CodeOf(err) != api.Invalid {
		t.Fatalf("another job's checkpoint is the user's mistake and no fork, but gives %v", err)
	}
}

func TestASeedManifestOrKeyOfTheOperatorsChoosingIsCaught(t *testing.T) {
	tr := calm(1, 20, shardtest.Terms(20, 10)).finish(t)
	genuine := tr.bundle()
	known := audit.Known{Cluster: api.AttestPin(genuine.Keys), Job: tr.id(), Manifests: []ident.Hash{sha256.Sum256(genuine.Manifest)}}
	if report := verify(t, genuine, known); report.Verdict != audit.Verified || !report.ClusterPinned || !report.ManifestPinned {
		t.Fatalf("%+v", report)
	}
	otherSeed, padded, otherKeys := *genuine, *genuine, *genuine
	_, otherSeed.Proof = signer.Seed(ident.Hash{1})
	wantViolation(t, verify(t, &otherSeed, known), audit.Seed)

	padded.Manifest = append(bytes.Clone(genuine.Manifest), ' ')
	_, padded.Proof = signer.Seed(sha256.Sum256(padded.Manifest))
	wantViolation(t, verify(t, &padded, known), audit.Manifest)

	impostor := attest.NewSigner([32]byte{2})
	otherKeys.Keys, otherKeys.Checkpoint = must(json.Marshal(impostor.Public())), must(impostor.Checkpoint(tr.id(), genuine.Records))
	wantViolation(t, verify(t, &otherKeys, known), audit.Signature)

	wantViolation(t, verify(t, genuine, audit.Known{Job: ident.Job{9}}), audit.Manifest)
}

// A twoFaced cluster signs the truth, and shows the customer something else.
type twoFaced struct {
	*trial
	status           job.Status
	groups, combines []job.Result
}

func (c *twoFaced) Status(context.Context, ident.Job) (client.JobStatus, error) {
	return client.JobStatus{Status: c.status}, nil
}

func (c *twoFaced) SliceResults(_ context.Context, _ ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	if from.IsCombine() {
		return yieldAll(c.combines)
	}
	return yieldAll(c.groups)
}

func TestAStatusOrResultsThatDifferFromTheTranscriptAreCaught(t *testing.T) {
	tr := calm(1, 100, shardtest.Terms(200, 20)).finish(t)
	tr.Merge(1, 2, 3, 4, 5, 6)
	for name, lie := range map[string]func(*twoFaced){
		"a smaller exposure":     func(c *twoFaced) { c.status.LargestExposure-- },
		"a hidden overrun":       func(c *twoFaced) { c.status.Overruns = nil },
		"another cap":            func(c *twoFaced) { c.status.Terms.Cap++ },
		"another end":            func(c *twoFaced) { c.status.State = job.Cancelled },
		"a result left out":      func(c *twoFaced) { c.groups = slices.Delete(c.groups, 7, 8) },
		"the last one left out":  func(c *twoFaced) { c.groups = c.groups[:199] },
		"a result twice":         func(c *twoFaced) { c.groups = slices.Insert(c.groups, 7, c.groups[7]) },
		"a result as a failure":  func(c *twoFaced) { c.groups[7].Failure = exchange.Crashed },
		"an invented result":     func(c *twoFaced) { c.groups = append(c.groups, job.Result{Task: ident.GroupTask(900)}) },
		"a combine as a group":   func(c *twoFaced) { c.groups[7].Task = ident.CombineTask(7) },
		"a combine left out":     func(c *twoFaced) { c.combines = c.combines[:len(c.combines)-1] },
		"a combine's inputs cut": func(c *twoFaced) { c.combines[0].Inputs = c.combines[0].Inputs[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &twoFaced{tr, tr.status(), tr.results(ident.GroupTask(0)), tr.results(ident.CombineTask(0))}
			lie(cluster)
			report, _, err := audit.Job(t.Context(), cluster, audit.Known{Job: tr.id()})
			if err != nil {
				t.Fatal(err)
			}
			wantViolation(t, report, audit.Results)
		})
	}
}

// A cutOff cluster fails halfway through its results.
type cutOff struct{ *trial }

func (c cutOff) SliceResults(_ context.Context, _ ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return func(yield func(job.Result, error) bool) {
		if yield(c.results(from)[0], nil) {
			yield(job.Result{}, io.ErrUnexpectedEOF)
		}
	}
}

func TestResultsThatCannotBeFetchedGiveNoVerdict(t *testing.T) {
	tr := calm(1, 100, shardtest.Terms(200, 20)).finish(t)
	if report, _, err := audit.Job(t.Context(), cutOff{tr}, audit.Known{Job: tr.id()}); !errors.Is(err, io.ErrUnexpectedEOF) || report.ResultsCompared {
		t.Fatalf("%+v, %v", report, err)
	}
}

func TestTheFirstFaultIsNamedByItsEntryThoughALaterOneCannotBeRead(t *testing.T) {
	tr := calm(1, 100, shardtest.Terms(200, 20)).finish(t)
	all, unreadable := tr.events(), []byte{0x1f}
	for cut := 3; cut < 300; cut++ {
		kept, forged := all[:cut], append(all[:cut:cut], transcript.Event{Kind: transcript.Open})
		for problem, history := range map[string]events{"broken ruling event": kept, "does not open once": forged} {
			v := verify(t, tr.sign(append(encode(history), unreadable)), audit.Known{}).Violation
			if v == nil || v.Entry != uint64(cut)+1 || !strings.Contains(v.Problem, problem) {
				t.Fatalf("want %q at entry %d, have %v", problem, cut+1, v)
			}
		}
	}
}

func TestResultsThatAreAheadOfARunningJobsTranscriptPass(t *testing.T) {
	ahead := calm(1, 100, shardtest.Terms(200, 20)).finish(t)
	behind := calm(1, 100, shardtest.Terms(200, 20))
	behind.RunFor(400 * time.Millisecond)
	cluster := &twoFaced{behind, ahead.status(), ahead.results(ident.GroupTask(0)), ahead.results(ident.CombineTask(0))}
	report, _, err := audit.Job(t.Context(), cluster, audit.Known{Job: behind.id()})
	if err != nil || report.Verdict != audit.Verified || report.State != job.Running {
		t.Fatalf("%+v, %v", report, err)
	}
}
