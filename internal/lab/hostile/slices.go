package hostile

import (
	"slices"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// PlaySliced is Play for one job in slices, and its reruns. Rulings come late, to one slice at a time, and again out of turn.
// Every other history says who may read.
func PlaySliced(r *Rig) {
	if r.oneIn(2) {
		r.UseTags()
	}
	for range 4 + r.Rand.IntN(16) {
		r.Enroll(1, 1+r.Rand.IntN(2))
	}
	count, share := 2+r.Rand.Uint32N(2), 2+2*r.Rand.Uint32N(3)
	terms := Terms(count*share*(1+r.Rand.Uint32N(5)), count*share)
	terms.Combine, terms.MergeMargin = !r.oneIn(3), r.Rand.Uint32N(3)
	r.narrow(&terms)
	all := r.OpenSliced(terms, terms.Cut(int(count)))
	for runs := 1; ; runs++ {
		r.Storm(50 + r.Rand.IntN(200))
		for _, run := range all {
			r.Supply(run)
		}
		for _, run := range all { // The others go on beside one that has ended.
			if r.oneIn(6) {
				r.Apply(kernel.Entry(nil).Cancel(run.ID, "enough"))
			}
			r.Rule(run)
			r.Finish(run)
			r.Storm(30)
		}
		if runs == 3 || r.oneIn(3) {
			return
		}
		r.narrow(&terms)
		skipOneIn := 1 + r.Rand.IntN(12)
		all = r.RerunSliced(all, terms, func(uint32) bool { return r.oneIn(skipOneIn) })
	}
}

// OpenSliced is Open for a job that is cut so. It returns the slices, in order.
func (r *Rig) OpenSliced(terms job.Terms, cut job.Cut) []*Run {
	var drafts []draft
	for _, groups := range cut {
		drafts = append(drafts, r.draftUpload(terms.OfSlice(groups, uint64(groups))))
	}
	return r.openSlices(terms, cut, drafts)
}

// RerunSliced is Rerun for all slices of a job. It shows skip each slice's own numbers.
func (r *Rig) RerunSliced(before []*Run, terms job.Terms, skip func(group uint32) bool) []*Run {
	var drafts []draft
	var cut job.Cut
	for _, slice := range before {
		groups := slice.terms.Groups
		cut, drafts = append(cut, groups), append(drafts, draftRerun(ident.Job{}, slice, terms.OfSlice(groups, uint64(groups)), skip))
	}
	return r.openSlices(terms, cut, drafts)
}

func (r *Rig) openSlices(terms job.Terms, cut job.Cut, drafts []draft) (all []*Run) {
	first := &drafts[0].manifest
	for i := range drafts {
		m := &drafts[i].manifest
		m.Job = r.newID()
		m.Slice = cut.Slice(first.Job, terms, i)
		if i > 0 {
			_, hash, err := m.Encode()
			first.Later = append(first.Later, pack.Source{Job: m.Job, Manifest: must.Get(hash, err)})
		}
	}
	for _, d := range drafts {
		all = append(all, r.open(d))
	}
	for _, run := range all {
		run.Siblings = all
	}
	return all
}

// Rule gives one slice the ruling that the directory's leader would, if every slice has its earlier charges.
func (r *Rig) Rule(run *Run) {
	if slices.ContainsFunc(run.Siblings, func(slice *Run) bool { return !slice.Job.Inherited() }) {
		if !run.Job.Inherited() { // The slice must know better itself.
			r.Apply(kernel.Entry(nil).Rule(run.ID, r.Kernel.MergeCount(), nil))
			r.sent = r.sent[:len(r.sent)-1]
		}
		return
	}
	var ruling job.Ruling
	for _, slice := range run.Siblings {
		ruling.Add(slice.terms.Cap, slice.Job.Exposures(), slice.Job.Overruns())
	}
	awaited, findings := run.Job.AwaitsRuling(), run.Job.Findings()
	run.lastRuling = kernel.Entry(nil).Rule(run.ID, r.Kernel.MergeCount(), ruling.Bars())
	r.Apply(run.lastRuling)
	if awaited {
		run.checkRuled(findings)
	}
}

// ruleOrRepeat may send a slice its last ruling again, as a deposed leader would after a later merge.
func (r *Rig) ruleOrRepeat(run *Run) {
	if run.lastRuling != nil && r.oneIn(3) {
		r.Apply(run.lastRuling)
	} else {
		r.Rule(run)
	}
}

// straddle fills two owners in one slice, has one of them take a task of another, merges them, and has that one ask again
// for what it holds. Chance alone seldom lines all that up.
func (r *Rig) straddle(full *Run) {
	other, first, second := pick(r, full.Siblings), r.newcomer(), r.newcomer()
	draw := func(m *machine, run *Run, cards uint8) {
		r.Rule(run)
		ask := m.turn()
		ask.Want, ask.Offers = cards, []kernel.Offer{{Job: run.Job.Number(), Deck: kernel.Fresh, N: cards}}
		open := kernel.Commands{}.SetLimit(run.ID, run.terms.HighestLimit()).SetWindow(run.ID, 2*run.terms.Groups)
		r.Apply(kernel.Entry(nil).Resume(run.ID, run.Job.Findings()).Decided(open).Turn(ask), ask)
	}
	draw(first, full, exchange.MaxGrants)
	draw(second, full, exchange.MaxGrants)
	draw(first, other, 1)
	r.Merge(first.enrollment, second.enrollment)
	again := &kernel.Turn{Machine: first.id, Enrollment: first.enrollment, Seq: first.seq}
	r.Apply(kernel.Entry(nil).Turn(again), again)
}

// A total is what one owner has read of a whole job.
type total struct {
	enrollment ident.Enrollment
	groups     int
}

func (run *Run) totalOf(e ident.Enrollment) (groups int) {
	for _, slice := range run.Siblings {
		groups += len(slice.Read(e))
	}
	return groups
}

// checkRuled demands that a ruling holds the slice for a new total over the cap, and for nothing else but a forbidden reader.
func (run *Run) checkRuled(findingsBefore uint32) {
	var over, forbidden bool
	for _, slice := range run.Siblings {
		forbidden = forbidden || len(slice.forbidden) > 0
		for _, e := range slice.Readers() {
			now := total{e, run.totalOf(e)}
			isKnown := func(known total) bool {
				return known.groups == now.groups && slices.Contains(run.rig.record.membersOf(e), known.enrollment)
			}
			if now.groups > int(run.Job.Order().Slice.Cap) && !slices.ContainsFunc(run.heldFor, isKnown) {
				over, run.heldFor = true, append(run.heldFor, now)
			}
		}
	}
	held := run.Job.Findings() > findingsBefore
	demand(!run.Job.AwaitsRuling(), "progress: a slice has had its ruling, and still waits")
	demand(!over || held && !run.Job.Dealing(), "cap: an owner is over the cap of the whole job, and a slice goes on")
	demand(!forbidden || run.heldForForbidden || held, "readers: one slice has a forbidden reader, and another goes on")
	run.heldForForbidden = forbidden
	demand(!held || over || forbidden, "a slice is held, though no owner is over the cap of the whole job")
}

// checkSiblings is the part of checkGrant that goes by the whole job. It comes before the grant is on record.
func (run *Run) checkSiblings(e ident.Enrollment, task ident.Task) {
	for _, slice := range run.Siblings {
		demand(slice.Before == nil || slice.stored > 0, "cap: a rerun gave %v before all its slices had their earlier charges", task)
		demand(len(slice.Read(e)) <= int(slice.terms.Cap), "cap: enrollment %d is over its share of one slice, and was given %v of another", e, task)
		demand(!slice.isOut(e), "readers: enrollment %d is forbidden in one slice, and was given %v of another", e, task)
	}
}
