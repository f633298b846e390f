package hostile

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// Finish plays a sound policy, with as many new and honest owners as it takes, until the job ends.
// Whatever came before, it must: a hostile policy may waste budget, but cannot leave a job that no policy could finish.
func (r *Rig) Finish(run *Run) {
	r.Supply(run)
	for round := 0; !run.Job.Ended(); round++ {
		demand(round < 50, "progress: the job does not finish: %+v", *run.Job.Counts())
		r.Apply(kernel.Entry(nil).Resume(run.ID, run.Job.Findings()).SetLimit(run.ID, run.terms.HighestLimit()).SetWindow(run.ID, 1+run.terms.Groups/4))
		r.Apply(r.mend(run))
		for r.newcomerWorks(run) {
		}
	}
	r.Check()
}

// Supply stores the rest of a job's packs, or gives a rerun its charges.
func (r *Rig) Supply(run *Run) {
	for !run.Job.Ended() && run.stored < run.terms.Groups {
		r.supply(run, false)
	}
}

// mend returns the commands that give every task the cards that it lacks, and every result a combine that an owner can afford.
func (r *Rig) mend(run *Run) (commands kernel.Entry) {
	j, fanIn := run.Job, int(min(8, run.terms.HighestLimit()))
	mendTask := func(task ident.Task, in kernel.Deck) {
		switch s := j.Standing(task); {
		case !s.Verdict.NeedsWork():
		case len(run.groupsUnder(task)) > int(run.terms.HighestLimit()) && s.Verdict == kernel.Open:
			commands = commands.Split(run.ID, task)
		case len(run.groupsUnder(task)) > int(run.terms.HighestLimit()) || s.Readers+s.Lacking > kernel.MaxReaders:
			commands = commands.GiveUp(run.ID, task, exchange.Disagreed)
		default:
			commands = commands.SetReaders(run.ID, task, uint8(s.Readers+s.Lacking), in)
		}
	}
	var waiting []uint32
	_, frontier := j.Window()
	for group := range frontier {
		if mendTask(ident.GroupTask(group), kernel.Retries); j.Combinable(group) {
			waiting = append(waiting, group)
		}
	}
	for n := range j.Counts().Combines {
		mendTask(ident.CombineTask(n), kernel.Combines)
	}
	for groups := range slices.Chunk(waiting, fanIn) {
		commands = commands.FormCombine(run.ID, groups)
	}
	return commands
}

// newcomerWorks has a new owner take what it can and report the truth, and tells whether it got anything.
func (r *Rig) newcomerWorks(run *Run) bool {
	r.Enroll(1, 1)
	m := r.machines[len(r.machines)-1]
	ask := m.turn()
	ask.Want = exchange.MaxGrants
	for in := range kernel.Decks {
		ask.Offers = append(ask.Offers, kernel.Offer{Job: run.Job.Number(), Deck: in, N: exchange.MaxGrants})
	}
	r.Apply(kernel.Entry(nil).Turn(ask), ask)
	answer := m.turn()
	for _, held := range m.held {
		answer.Reports = append(answer.Reports, honestReport(held))
	}
	r.Apply(kernel.Entry(nil).Turn(answer), answer)
	return len(answer.Reports) > 0
}
