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
		r.narrow(&terms)
		r.Open(terms)
	}
	if r.oneIn(4) {
		doomed := r.Open(Terms(8, 2))
		r.Storm(20)
		r.refund(doomed)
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
				r.narrow(&terms)
				skipOneIn := 1 + r.Rand.IntN(12)
				live = append(live, r.Rerun(run, terms, func(uint32) bool { return r.oneIn(skipOneIn) }))
			}
		}
	}
}

func (r *Rig) oneIn(n int) bool { return r.Rand.IntN(n) == 0 }

func pick[T any](r *Rig, among []T) T { return among[r.Rand.IntN(len(among))] }

// Storm commits so many random entries. The directory and control do as they should, though they may repeat themselves or leave a gap.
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
		case run.Siblings != nil && r.oneIn(60):
			r.straddle(run)
		case run.Siblings != nil && r.oneIn(6):
			r.ruleOrRepeat(run)
		case r.oneIn(mergeOneIn):
			r.reopen(run)
		case r.record.tagged != nil && r.oneIn(12):
			r.tag(pick(r, r.machines).enrollment, !r.oneIn(3))
		case r.oneIn(200):
			r.skipMerge()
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

// reopen puts a combined group in doubt, by merging two who agreed on it, and offers it to everyone. It then merges
// one who has taken it with one who has combined it. Chance alone seldom lines all that up.
func (r *Rig) reopen(run *Run) {
	combines := run.Job.Counts().Combines
	if combines == 0 {
		return
	}
	combine := ident.CombineTask(r.Rand.Uint32N(combines))
	group := ident.GroupTask(pick(r, run.Job.Inputs(combine)))
	r.offerToAll(run, kernel.Commands{}, combine, 3)
	r.Merge(pick(r, run.claims[group]).enrollment, pick(r, run.claims[group]).enrollment)
	var commands kernel.Commands
	if r.oneIn(2) {
		commands = commands.Split(run.ID, combine)
	}
	r.offerToAll(run, commands, group, uint8(1+r.Rand.IntN(8)))
	checkers := slices.Collect(run.Job.Pending(group))
	combiners := slices.DeleteFunc(run.Readers(), func(e ident.Enrollment) bool { return !run.combined[pair{e, group}] })
	if len(checkers) > 0 && len(combiners) > 0 && r.oneIn(2) {
		if r.oneIn(2) {
			r.reportAll()
		}
		r.Merge(pick(r, checkers), pick(r, combiners))
	}
}

// offerToAll follows commands with so many further cards for a task, and a lot that names everyone who may take one.
func (r *Rig) offerToAll(run *Run, commands kernel.Commands, task ident.Task, cards uint8) {
	commands = commands.SetLimit(run.ID, run.terms.HighestLimit()).SetReaders(run.ID, task, uint8(run.Job.Standing(task).Readers)+cards)
	commands = commands.List(run.ID, r.someOwners(1)).DrawLot(run.ID, task, kernel.Lot{Names: 255, Listed: true})
	entry := kernel.Entry(nil).Resume(run.ID, run.Job.Findings()).Decided(commands)
	var turns []*kernel.Turn
	for _, m := range r.machines {
		turn := m.turn()
		turn.Want, turn.Offers = 2, []kernel.Offer{{Job: run.Job.Number(), Deck: kernel.Won, N: 2, Task: task}}
		entry, turns = entry.Turn(turn), append(turns, turn)
	}
	r.Apply(entry, turns...)
}

func (r *Rig) reportAll() {
	for _, m := range r.machines {
		r.reportTruth(m)
	}
}

// someOwners lists one in so many enrollments.
func (r *Rig) someOwners(oneIn int) (list []ident.Enrollment) {
	for e := range r.enrollments {
		if r.oneIn(oneIn) {
			list = append(list, e+1)
		}
	}
	return list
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

func (r *Rig) command(entry kernel.Entry, run *Run) kernel.Entry {
	id := run.ID
	if r.oneIn(100) {
		id = ident.Job{}
	}
	switch chance := r.Rand.IntN(100); {
	case chance < 8:
		return entry.Resume(id, run.Job.Findings()-r.Rand.Uint32N(3)/2)
	case chance < 10:
		return entry.Checkpoint(id)
	}
	return entry.Decided(r.decision(run, id))
}

func (r *Rig) decision(run *Run, id ident.Job) (c kernel.Commands) {
	terms, task := run.terms, r.someTask(run)
	lot := kernel.Lot{Names: pick(r, []uint8{0, 1, 4, 8, 255}), LeastRoom: pick(r, []uint32{0, 0, 0, 1, 3, 1 << 31}), Listed: r.oneIn(2)}
	switch chance := r.Rand.IntN(100); {
	case chance < 12:
		return c.SetLimit(id, pick(r, []uint32{terms.HighestLimit(), terms.HighestLimit(), terms.Cap, terms.Cap + 1, r.Rand.Uint32N(terms.Cap + 1), 1 << 31}))
	case chance < 20:
		return c.SetWindow(id, pick(r, []uint32{0, 1, 5, r.Rand.Uint32N(3 * terms.Groups), 1<<32 - 1}))
	case chance < 25:
		return c.SetTickets(id, pick(r, []uint32{0, 2, 5, 4096, 1<<32 - 1}))
	case chance < 30:
		list := r.someOwners(1 + r.Rand.IntN(3))
		return c.List(id, pick(r, [][]ident.Enrollment{list, list, list, append(list, r.enrollments), append(list, 1), {ident.MaxEnrollment + 1}}))
	case chance < 50:
		return c.SetReaders(id, task, pick(r, []uint8{0, 2, 3, 4, 5, 6, 8, kernel.MaxReaders, 255})).DrawLot(id, pick(r, []ident.Task{task, r.someTask(run)}), lot)
	case chance < 65:
		return c.DrawLot(id, task, lot)
	case chance < 88:
		return c.FormCombine(id, r.someGroups(run)).DrawLot(id, ident.CombineTask(run.Job.Counts().Combines), lot)
	case chance < 96:
		return c.Split(id, task)
	case chance < 98:
		return c.GiveUp(id, task, exchange.Failure(r.Rand.IntN(int(exchange.FailureKinds)+1)))
	}
	return c.SetNote(id, Truth(task))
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
		offer := kernel.Offer{Job: run.Job.Number(), Deck: pick(r, []kernel.Deck{kernel.Fresh, kernel.Fresh, kernel.Won, kernel.Won, kernel.Won, kernel.Again, 77}), N: pick(r, []uint8{1, 1, 2, 3, 255}), Task: r.someTask(run)}
		for tries := 0; offer.Deck == kernel.Won && len(run.Job.View().Named(offer.Task)) == 0 && tries < 8; tries++ {
			offer.Task = r.someTask(run)
		}
		turn.Offers = append(turn.Offers, offer)
	}
	return turn
}
