package hostile

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// Play is one whole history: jobs of random terms on a small fleet, through storms, to their ends and through reruns.
func Play(r *Rig) {
	for range 3 + r.Rand.IntN(25) {
		r.Enroll(1, 1+r.Rand.IntN(3))
	}
	for range 1 + r.Rand.IntN(2) {
		groups := 1 + r.Rand.Uint32N(1<<(2+r.Rand.IntN(6)))
		terms := Terms(groups, max(1, groups/(1+r.Rand.Uint32N(6))))
		terms.Checks, terms.Combine, terms.MergeMargin = 1+r.Rand.Uint32N(4)/3, !r.oneIn(4), min(r.Rand.Uint32N(3), terms.Cap)
		r.Open(terms)
	}
	for live := slices.Clone(r.Runs); len(live) > 0; {
		r.Storm(50 + r.Rand.IntN(250))
		for _, run := range live {
			if r.oneIn(4) {
				r.Apply(kernel.Entry(nil).Cancel(run.ID, "enough"))
			}
			r.Finish(run)
		}
		r.Storm(10)
		ended := live
		live = nil
		for _, run := range ended {
			if terms := run.terms; run.Job.Inherited() && run.stored == terms.Groups && len(r.Runs) < 5 && r.oneIn(2) {
				terms.Cap = max(1, terms.MergeMargin, terms.Cap-r.Rand.Uint32N(4)/3)
				skipOneIn := 1 + r.Rand.IntN(12)
				live = append(live, r.Rerun(run, terms, func(uint32) bool { return r.oneIn(skipOneIn) }))
			}
		}
	}
}

func (r *Rig) oneIn(n int) bool { return r.Rand.IntN(n) == 0 }

func pick[T any](r *Rig, among []T) T { return among[r.Rand.IntN(len(among))] }

// Storm commits so many random entries. The directory and control do as they should, though they may repeat themselves.
// The policy sends whatever can be encoded, and machines lie, collude, fail, hoard and replay.
func (r *Rig) Storm(entries int) {
	for _, m := range r.machines {
		m.vice = pick(r, []float64{0, 0, 0, 0, 0.1, 0.5, 1})
	}
	mergeOneIn := pick(r, []int{20, 60, 400})
	for range entries {
		switch run := r.someRun(); {
		case r.oneIn(mergeOneIn):
			r.Merge(pick(r, r.machines).enrollment, pick(r, r.machines).enrollment, pick(r, r.machines).enrollment)
		case r.oneIn(mergeOneIn):
			r.reopen(run)
		case r.oneIn(60):
			r.bar()
		case r.oneIn(30) && len(r.sent) > 0:
			again := pick(r, r.sent)
			r.Apply(again.commands, again.turns...)
		case r.oneIn(25):
			r.crash()
		case r.oneIn(40):
			r.Check()
		case run.stored < run.terms.Groups && r.oneIn(3):
			r.supply(run, r.oneIn(3))
		default:
			r.mixedEntry()
		}
	}
	r.Check()
}

func (r *Rig) someRun() *Run {
	run := pick(r, r.Runs)
	for tries := 0; run.Job.Ended() && tries < 5; tries++ {
		run = pick(r, r.Runs)
	}
	return run
}

// reopen puts a combined group in doubt, by merging two who agreed on it, and offers it to everyone who has seen it in any way.
// Chance alone seldom lines all that up.
func (r *Rig) reopen(run *Run) {
	combines := run.Job.Counts().Combines
	if combines == 0 {
		return
	}
	combine := ident.CombineTask(r.Rand.Uint32N(combines))
	group := ident.GroupTask(pick(r, run.Job.Inputs(combine)))
	r.Merge(pick(r, run.claims[group]).enrollment, pick(r, run.claims[group]).enrollment)
	commands := kernel.Entry(nil).Resume(run.ID, run.Job.Findings()).SetLimit(run.ID, run.terms.HighestLimit())
	if r.oneIn(2) {
		commands = commands.Split(run.ID, combine)
	}
	commands = commands.SetReaders(run.ID, group, 12, kernel.Large)
	var turns []*kernel.Turn
	for _, m := range r.machines {
		if run.read[m.enrollment][group.Index()] {
			turn := m.turn()
			turn.Want, turn.Offers = 2, []kernel.Offer{{Job: run.Job.Number(), Deck: kernel.Large, N: 2}}
			commands, turns = commands.Turn(turn), append(turns, turn)
		}
	}
	r.Apply(commands, turns...)
}

func (r *Rig) bar() {
	m, barred := pick(r, r.machines), r.oneIn(2)
	if r.oneIn(2) {
		r.record.barred[m.enrollment] = barred
		r.follow(&feed.Update{Enrollments: []feed.Enrollment{{ID: m.enrollment, Barred: barred}}})
	} else {
		r.record.barredMachines[m.id] = barred
		r.follow(&feed.Update{Machines: []feed.Machine{{ID: m.id, Barred: barred}}})
	}
}

func (r *Rig) crash() {
	if r.pending == nil {
		r.captureSnapshot()
	} else {
		r.restartFollower()
	}
}

// supply stores a job's next pack, or gives a rerun its charges. If wrong, it leaves a gap or forgives some.
func (r *Rig) supply(run *Run, wrong bool) {
	var commands kernel.Entry
	switch {
	case run.Job.Ended():
		return
	case run.Before != nil:
		for n, part := range run.parts {
			if wrong {
				part = make([]byte, 2*run.terms.Groups) // no group is left out, and none has a reader
			}
			commands = commands.Inherit(run.ID, uint32(n), part)
		}
		if !wrong || slices.Equal(run.parts[0], make([]byte, 2*run.terms.Groups)) {
			run.stored = run.terms.Groups
		}
		commands = commands.Store(run.ID, 0, run.terms.Groups, ident.Hash{})
	case wrong:
		commands = commands.Store(run.ID, run.stored+1, 1, ident.Hash{}).Store(run.ID, run.stored, run.terms.Groups+1-run.stored, ident.Hash{})
	default:
		next := run.packs[0]
		run.packs, run.stored = run.packs[1:], run.stored+next.Groups
		commands = commands.Store(run.ID, next.First, next.Groups, ident.Hash{byte(next.First)})
	}
	r.Apply(commands)
	if wrong {
		r.sent = r.sent[:len(r.sent)-1] // later it might fit, and control never sends a pack that is not the manifest's
	}
}

func (r *Rig) mixedEntry() {
	var commands kernel.Entry
	var turns []*kernel.Turn
	for range 1 + r.Rand.IntN(6) {
		if r.oneIn(2) {
			commands = r.command(commands, r.someRun())
			continue
		}
		turns = append(turns, r.unrulyTurn(pick(r, r.machines)))
		commands = commands.Turn(turns[len(turns)-1])
	}
	r.Apply(commands, turns...)
}

// someTask favours those that need work, and now and then names one that the job lacks.
func (r *Rig) someTask(run *Run) ident.Task {
	_, frontier := run.Job.Window()
	task, reached := ident.GroupTask, frontier
	if r.oneIn(3) {
		task, reached = ident.CombineTask, run.Job.Counts().Combines
	}
	n := r.Rand.Uint32N(reached + 2)
	for tries := r.Rand.IntN(8); tries > 0 && (n >= reached || !run.Job.Verdict(task(n)).NeedsWork()); tries-- {
		n = r.Rand.Uint32N(reached + 2)
	}
	return task(n)
}

func (r *Rig) command(commands kernel.Entry, run *Run) kernel.Entry {
	id, terms, task := run.ID, run.terms, r.someTask(run)
	if r.oneIn(100) {
		id = ident.Job{}
	}
	switch chance := r.Rand.IntN(100); {
	case chance < 12:
		return commands.SetLimit(id, pick(r, []uint32{terms.HighestLimit(), terms.HighestLimit(), terms.Cap, terms.Cap + 1, r.Rand.Uint32N(terms.Cap + 1), 1 << 31}))
	case chance < 20:
		return commands.SetWindow(id, pick(r, []uint32{0, 1, 5, r.Rand.Uint32N(3 * terms.Groups), 1<<32 - 1}))
	case chance < 55:
		in := pick(r, []kernel.Deck{kernel.Retries, kernel.Retries, kernel.Large, kernel.Combines, kernel.Combines, kernel.Fresh, kernel.Again})
		return commands.SetReaders(id, task, pick(r, []uint8{0, 2, 3, 4, 5, 6, 8, kernel.MaxReaders, 255}), in)
	case chance < 78:
		return commands.FormCombine(id, r.someGroups(run))
	case chance < 86:
		return commands.Split(id, task)
	case chance < 88:
		return commands.GiveUp(id, task, exchange.Failure(r.Rand.IntN(int(exchange.FailureKinds)+1)))
	case chance < 96:
		return commands.Resume(id, run.Job.Findings()-r.Rand.Uint32N(3)/2)
	case chance < 98:
		return commands.Checkpoint(id)
	}
	return commands.SetNote(id, Truth(task))
}

func (r *Rig) someGroups(run *Run) (groups []uint32) {
	anyGroup := r.oneIn(3)
	for tries, n := 0, 1+r.Rand.IntN(4); len(groups) < n && tries < 20; tries++ {
		if group := r.Rand.Uint32N(run.terms.Groups + 1); anyGroup || run.Job.Combinable(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (r *Rig) unrulyTurn(m *machine) *kernel.Turn {
	turn := m.turn()
	switch {
	case r.oneIn(10):
		turn.Seq = r.Rand.Uint64N(m.seq)
	case r.oneIn(100):
		turn.Enrollment = pick(r, r.machines).enrollment
	case r.oneIn(300):
		turn.Enrollment += ident.MaxEnrollment + 1
	}
	for _, held := range m.held[:min(len(m.held), 20)] {
		for range pick(r, []int{0, 1, 1, 1, 1, 1, 1, 2}) {
			turn.Reports = append(turn.Reports, r.report(m, held))
		}
	}
	if run := r.someRun(); r.oneIn(5) {
		turn.Reports = append(turn.Reports, r.report(m, kernel.Held{Job: run.Job.Number(), Task: r.someTask(run)}))
	}
	turn.Want = pick(r, []uint8{0, 1, 2, 4, 8, 255})
	for range r.Rand.IntN(6) {
		run := r.someRun()
		offer := kernel.Offer{Job: run.Job.Number(), Deck: kernel.Deck(r.Rand.IntN(int(kernel.Again) + 2)), N: pick(r, []uint8{1, 1, 2, 3, 255}), Task: r.someTask(run)}
		if r.oneIn(4) {
			offer.Deck = kernel.Fresh
		}
		turn.Offers = append(turn.Offers, offer)
	}
	return turn
}
