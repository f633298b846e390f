package hostile

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// Finish plays a sound policy, with as many new and honest owners as it takes, until the job ends.
// Whatever came before, it must: a hostile policy may waste budget, but cannot leave a job that no policy could finish.
func (r *Rig) Finish(run *Run) {
	r.Supply(run)
	for round := 0; !run.Job.Ended(); round++ {
		demand(round < 50, "progress: the job does not finish: %+v", *run.Job.Counts())
		r.Apply(kernel.Entry(nil).Resume(run.ID, run.Job.Findings()))
		r.Decide(kernel.Commands{}.SetLimit(run.ID, run.terms.HighestLimit()).SetWindow(run.ID, 1+run.terms.Groups/4).SetTickets(run.ID, 4096))
		r.Decide(r.mend(run))
		for r.work(r.newcomer(), kernel.Offer{Job: run.Job.Number(), Deck: kernel.Fresh, N: exchange.MaxGrants}) {
		}
		for task := range run.tasks {
			r.dealByLot(run, task)
		}
		if run.Siblings != nil { // The kernel must know better, if it is not settled.
			r.follow(&feed.Update{Finish: []ident.Job{run.ID}})
		}
	}
	r.Check()
}

// BreakOff stores a job's first pack, deals it to so many new owners, and cancels the job before any of them reports.
func (r *Rig) BreakOff(run *Run, owners int) {
	r.supply(run, false)
	r.Decide(kernel.Commands{}.SetLimit(run.ID, run.terms.HighestLimit()).SetWindow(run.ID, run.stored))
	for range owners {
		ask := r.newcomer().turn()
		ask.Want, ask.Offers = exchange.MaxGrants, []kernel.Offer{{Job: run.Job.Number(), Deck: kernel.Fresh, N: exchange.MaxGrants}}
		r.Apply(kernel.Entry(nil).Turn(ask), ask)
	}
	r.Apply(kernel.Entry(nil).Cancel(run.ID, "the upload broke off"))
}

// SearchOut deals one new owner all that it can draw of a job, and then cancels that.
func (r *Rig) SearchOut(run *Run) {
	r.Supply(run)
	r.Decide(kernel.Commands{}.SetLimit(run.ID, run.terms.HighestLimit()).SetWindow(run.ID, run.stored*uint32(run.terms.Quorum())))
	for m := r.newcomer(); r.work(m, kernel.Offer{Job: run.Job.Number(), Deck: kernel.Searched, N: exchange.MaxGrants}); {
	}
	r.Apply(kernel.Entry(nil).Cancel(run.ID, "nobody else came"))
}

// Supply stores the rest of a job's packs, or gives a rerun its charges.
func (r *Rig) Supply(run *Run) {
	for !run.Job.Ended() && run.stored < run.terms.Groups {
		r.supply(run, false)
	}
}

// mend returns the commands that give every task the cards that it lacks, and every result a combine that an owner can afford.
func (r *Rig) mend(run *Run) (commands kernel.Commands) {
	j, fanIn := run.Job, int(min(8, run.terms.HighestLimit()))
	var waiting []uint32
	for task := range run.tasks {
		if !task.IsCombine() && j.Combinable(task.Index()) {
			waiting = append(waiting, task.Index())
		}
		switch s := j.Standing(task); {
		case !s.Verdict.NeedsWork():
		case len(run.groupsUnder(task)) > int(run.terms.HighestLimit()) && s.Verdict == kernel.Open:
			commands = commands.Split(run.ID, task)
		case len(run.groupsUnder(task)) > int(run.terms.HighestLimit()) || s.Readers+s.Lacking > kernel.MaxReaders:
			commands = commands.GiveUp(run.ID, task, exchange.Disagreed)
		default:
			commands = commands.SetReaders(run.ID, task, uint8(s.Readers+s.Lacking))
		}
	}
	for groups := range slices.Chunk(waiting, fanIn) {
		commands = commands.FormCombine(run.ID, groups)
	}
	return commands
}

// tasks yields those that the job has come to.
func (run *Run) tasks(yield func(ident.Task) bool) {
	_, frontier := run.Job.Window()
	for n := range max(frontier, run.Job.Counts().Combines) {
		if n < frontier && !yield(ident.GroupTask(n)) || n < run.Job.Counts().Combines && !yield(ident.CombineTask(n)) {
			return
		}
	}
}

// dealByLot gives a task's further cards to holders of tickets, then to listed owners, and what they leave to newcomers.
func (r *Rig) dealByLot(run *Run, task ident.Task) {
	for try := 0; try < 3 && !run.Job.Ended() && run.Job.Standing(task).Extra > 0; try++ {
		r.Apply(kernel.Entry(nil).Resume(run.ID, run.Job.Findings()))
		var commands kernel.Commands
		cards := run.Job.Standing(task).Extra
		if try == 2 {
			var newcomers []ident.Enrollment
			for range cards {
				newcomers = append(newcomers, r.newcomer().enrollment)
			}
			commands = commands.List(run.ID, newcomers)
		}
		r.Decide(commands.DrawLot(run.ID, task, kernel.Lot{Names: uint8(cards), Listed: try > 0}))
		for _, e := range run.Job.View().Named(task) {
			if at := slices.IndexFunc(r.machines, func(m *machine) bool { return m.enrollment == e }); at >= 0 {
				r.work(r.machines[at], kernel.Offer{Job: run.Job.Number(), Deck: kernel.Won, N: 1, Task: task})
			}
		}
	}
}

func (r *Rig) newcomer() *machine {
	r.Enroll(1, 1)
	return r.machines[len(r.machines)-1]
}

// work has a machine take what it can of an offer and report the truth, and tells whether it had anything to report.
func (r *Rig) work(m *machine, offer kernel.Offer) bool {
	ask := m.turn()
	ask.Want, ask.Offers = exchange.MaxGrants, []kernel.Offer{offer}
	r.Apply(kernel.Entry(nil).Turn(ask), ask)
	return r.reportTruth(m)
}

func (r *Rig) reportTruth(m *machine) bool {
	answer := m.turn()
	for _, held := range m.held[:min(len(m.held), exchange.MaxHeld)] {
		answer.Reports = append(answer.Reports, honestReport(held))
	}
	r.Apply(kernel.Entry(nil).Turn(answer), answer)
	return len(answer.Reports) > 0
}
