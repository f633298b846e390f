package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

func forge(run *hostile.Run, all events) *audit.Bundle {
	return sign(run.ID, run.Manifest, run.Proof, encode(all))
}

func TestEachForgeryOfTheKernelsRecordIsNamedForTheRuleThatItBreaks(t *testing.T) {
	c := finished(hostile.Terms(200, 20), 1)
	run := c.Runs[0]
	clean := eventsOf(c.bundle(run))
	find := func(from int, is func(transcript.Event) bool) int { return from + slices.IndexFunc(clean[from:], is) }
	about := func(from int, kind transcript.Kind, task ident.Task) int {
		return find(from, func(e transcript.Event) bool { return e.Kind == kind && e.Task == task })
	}
	draw, accept, combine := nth(clean, transcript.Draw, 5), nth(clean, transcript.Accept, 0), nth(clean, transcript.Combine, 0)
	pack, limit, window := nth(clean, transcript.Pack, 0), nth(clean, transcript.Limit, 0), nth(clean, transcript.Window, 0)
	producer := about(0, transcript.Draw, clean[accept].Task)
	checker := about(producer+1, transcript.Draw, clean[accept].Task)
	underCombine := about(0, transcript.Draw, ident.GroupTask(clean[combine].List[0]))
	faulty := find(0, func(e transcript.Event) bool { return e.Kind == transcript.Accept && e.Number > 64 })
	lot := about(0, transcript.ListedLot, clean[combine].Task)
	won := about(lot, transcript.Draw, clean[combine].Task)
	insert := func(at int, e ...transcript.Event) events { return slices.Insert(slices.Clone(clean), at, e...) }
	without := func(from, to int) events { return slices.Delete(slices.Clone(clean), from, to) }
	edit := func(change func(events)) events { all := slices.Clone(clean); change(all); return all }
	type event = transcript.Event
	for name, forged := range map[string]struct {
		rule audit.Rule
		events
	}{
		"a steered draw":            {audit.Draws, edit(func(all events) { all[draw].Task = all[draw+1].Task })},
		"a fresh card given by lot": {audit.Draws, edit(func(all events) { all[draw].Number = uint32(kernel.Won) })},
		"a draw from no deck":       {audit.Draws, edit(func(all events) { all[draw].Number = 77 })},
		"a chosen combiner":         {audit.Draws, edit(func(all events) { all[won].Enrollment = 999 })},
		"a lot kept secret":         {audit.Draws, without(won-1, won)},
		"a lot for no card":         {audit.Procedure, insert(draw+1, event{Kind: transcript.Lot, Task: clean[draw].Task, Number: 4, List: []uint32{0}})},
		"a list out of order":       {audit.Draws, insert(draw, event{Kind: transcript.List, List: []uint32{2, 1}})},
		"a false cause":             {audit.Procedure, edit(func(all events) { all[combine+1].Number = uint32(transcript.Failure) })},
		"a vote after a failure":    {audit.Procedure, insert(accept-1, event{Kind: transcript.Fail, Enrollment: clean[accept-1].Enrollment, Task: clean[accept].Task, Number: 1})},
		"a window kept secret":      {audit.Draws, edit(func(all events) { all[window].Number *= 2 })},
		"a self-check":              {audit.Independence, edit(func(all events) { all[checker].Enrollment = all[producer].Enrollment })},
		"a combine of one's own work": {audit.Independence, edit(func(all events) {
			all[about(0, transcript.Draw, all[combine].Task)].Enrollment = all[underCombine].Enrollment
		})},
		"one report accepted":           {audit.Independence, without(accept-1, accept)},
		"a failure on two owners' word": {audit.Independence, without(faulty-1, faulty)},
		"an early finish":               {audit.Independence, insert(draw, event{Kind: transcript.Finish})},
		"a merge with no consequences": {audit.Independence, insert(checker+1, event{
			Kind: transcript.Merge, List: []uint32{uint32(clean[producer].Enrollment), uint32(clean[checker].Enrollment)},
		})},
		"a second result":                   {audit.Results, insert(accept, clean[accept])},
		"a limit over the cap":              {audit.Cap, edit(func(all events) { all[limit].Number++ })},
		"a draw past the limit":             {audit.Cap, edit(func(all events) { all[limit].Number-- })},
		"a free key":                        {audit.Cap, insert(draw, event{Kind: transcript.Handover, Enrollment: 999, Task: clean[draw].Task})},
		"a pack of another size":            {audit.Manifest, edit(func(all events) { all[pack].Number++ })},
		"a pack too many":                   {audit.Manifest, insert(draw, clean[pack])},
		"an agreement ignored":              {audit.Procedure, without(accept, accept+1)},
		"a chosen first reader":             {audit.Procedure, insert(window+1, event{Kind: transcript.Card, Task: 0})},
		"a card in a deck, as of version 2": {audit.Procedure, insert(draw+1, event{Kind: transcript.AddCard, Task: clean[draw].Task, Number: 1})},
		"a fresh card taken out":            {audit.Procedure, insert(draw, event{Kind: transcript.Withdraw, Task: clean[draw].Task})},
		"a result given up":                 {audit.Procedure, insert(accept+1, event{Kind: transcript.GiveUp, Task: clean[accept].Task, Number: uint32(exchange.Crashed)})},
		"a false dispute":                   {audit.Procedure, insert(accept+1, event{Kind: transcript.Dispute, Task: clean[accept].Task})},
		"a draw after the end":              {audit.Procedure, insert(len(clean), event{Kind: transcript.Draw, Enrollment: 999})},
		"a group counted twice":             {audit.Procedure, edit(func(all events) { all[combine].List = append(all[combine].List, all[combine].List[0]) })},
		"a failed document combined":        {audit.Procedure, edit(func(all events) { all[combine].List = []uint32{clean[faulty].Task.Index()} })},
		"a finish that lacks one combine": {audit.Independence, slices.DeleteFunc(slices.Clone(clean), func(e event) bool {
			return e.Task == clean[combine].Task && (e.Kind == transcript.Report || e.Kind == transcript.Accept)
		})},
		"charges in a first run":        {audit.Procedure, insert(1, event{Kind: transcript.Prior, List: []uint32{1}})},
		"an entry of the first version": {audit.Procedure, insert(draw+1, event{Kind: transcript.Lapse, Enrollment: clean[draw].Enrollment, Task: clean[draw].Task})},
		"the first version's rules":     {audit.Procedure, edit(func(all events) { all[0].Number = 1 })},
		"a second opening":              {audit.Procedure, insert(draw, clean[0])},
	} {
		t.Run(name, func(t *testing.T) { wantViolation(t, verify(t, forge(run, forged.events), audit.Known{}), forged.rule) })
	}
}

// The job is tiny, since in a larger one the lots that are cut out would change whom the later ones name.
func TestAFinishWithNoCombinesIsCaught(t *testing.T) {
	c := finished(hostile.Terms(1, 1), 1)
	run := c.Runs[0]
	forged := slices.DeleteFunc(eventsOf(c.bundle(run)), func(e transcript.Event) bool { return e.Task.IsCombine() })
	wantViolation(t, verify(t, forge(run, forged), audit.Known{}), audit.Procedure)
}

func TestDrawsAheadOfTheUploadAreCaught(t *testing.T) {
	c := &cluster{Rig: hostile.New(2)}
	run := c.Open(hostile.Terms(200, 20))
	c.Finish(run)
	clean := eventsOf(c.bundle(run))
	pack := clean[nth(clean, transcript.Pack, 0)]
	// A window of one card deals the groups in order.
	history := events{clean[0], pack, {Kind: transcript.Limit, Number: 20}, {Kind: transcript.Window, Number: 1}}
	for group := range pack.Number/10 + 1 {
		wantWords(t, verify(t, forge(run, history), audit.Known{}), audit.Verified, "Not ended")
		for _, e := range []ident.Enrollment{1, 2} {
			history = append(history, transcript.Event{Kind: transcript.Draw, Enrollment: e, Task: ident.GroupTask(group)})
		}
	}
	wantWords(t, verify(t, forge(run, history), audit.Known{}), audit.Failed, fmt.Sprint("past the limit of ", pack.Number/10))
	history[3].Number = 2*pack.Number + 1
	wantWords(t, verify(t, forge(run, history), audit.Known{}), audit.Failed, "a window that had run down")
}

func TestARerunThatForgivesChargesForgetsAMergeOrRaisesTheCapIsCaught(t *testing.T) {
	terms, all := hostile.Terms(40, 10), func(uint32) bool { return false }
	c := finished(terms, 2)
	first, second := c.Runs[0], c.Runs[1]
	check := func(run *hostile.Run, forged events, before ...*hostile.Run) *audit.Report {
		var known audit.Known
		for _, earlier := range before {
			known.Runs = append(known.Runs, c.bundle(earlier))
		}
		return verify(t, forge(run, forged), known)
	}
	clean := eventsOf(c.bundle(second))
	prior := nth(clean, transcript.Prior, 3)
	wantWords(t, check(second, slices.Delete(slices.Clone(clean), prior, prior+1)), audit.Failed, "not those that their digest stands for")
	lazy := slices.Clone(clean)
	lazy[prior].Number = 1
	wantWords(t, check(second, lazy), audit.Failed, "is left out")

	// A ledger that follows the first run again is true to that run, and forgives all that the second gave out.
	fork := c.Rerun(first, terms, all)
	c.Finish(fork)
	wantWords(t, check(fork, eventsOf(c.bundle(fork)), first, second), audit.Failed, "not what the runs up to "+second.ID.String()+" gave out")

	terms.Cap++
	wider := c.Rerun(second, terms, all)
	wantWords(t, check(wider, eventsOf(c.bundle(wider)), first, second), audit.Failed, "a cap of 11 of 40 groups, and the run before it had 10")

	c.Merge(9001, 9002)
	c.Finish(c.Open(terms))
	knew := c.Runs[len(c.Runs)-1]
	later := c.Rerun(knew, terms, all)
	c.Finish(later)
	forgetful := slices.DeleteFunc(eventsOf(c.bundle(later)), func(e transcript.Event) bool { return e.Kind == transcript.Merge })
	wantWords(t, check(later, forgetful, knew), audit.Failed, "has forgotten owners")

	steered := eventsOf(c.bundle(first))
	steered[nth(steered, transcript.Draw, 0)].Task += 2
	wantWords(t, verify(t, c.bundle(second), audit.Known{Runs: []*audit.Bundle{forge(first, steered)}}), audit.Failed, "in the earlier run "+first.ID.String())
}

// FuzzSignedKernelTranscript gets past the signature, as the author of a hostile bundle can with keys of their own.
func FuzzSignedKernelTranscript(f *testing.F) {
	var runs []*hostile.Run
	for seed := uint64(0); len(runs) < 12; seed++ {
		c := played(seed)
		for _, run := range c.Runs {
			if groups := run.Job.Order().Terms.Groups; groups >= 4 && groups <= 30 {
				f.Add(uint8(len(runs)), slices.Concat(encode(eventsOf(c.bundle(run)))...))
				runs = append(runs, run)
			}
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, record []byte) {
		run := runs[int(which)%len(runs)]
		checkFuzzed(t, sign(run.ID, run.Manifest, run.Proof, [][]byte{record}))
	})
}

func checkFuzzed(t *testing.T, bundle *audit.Bundle) {
	report, err := audit.Verify(t.Context(), bundle, audit.Known{})
	if err == nil && (report.Opinion().Conclusion == "" || report.Verdict == audit.Verified && report.LargestExposure() > report.Terms.Cap) {
		t.Fatalf("an exposure over the cap is verified: %+v", report.Recount)
	}
}
