package policy

import (
	"capline/internal/proto/ident"
)

// A run is a job that has not ended, with the state of each rule for it.
type run struct {
	*liveJob
	fleet *fleet

	tasks    tasks
	window   window
	budget   budget
	combiner combiner
	lots     lots
	retries  retries
	copies   copies
	supply   supply
	dataWait dataWait

	// admitted is set once the ledger can make the job's keys, and surveyed once this leader has held it against the whole fleet.
	admitted, surveyed bool
	// stalled jobs have work that no reachable owner may take. grantedAt is when a task was last given out.
	stalled   bool
	grantedAt Moment
	// effort is how many more owners its lots may look at before the next survey.
	effort int
	// scanned is how far the tasks that an earlier leader left have been looked at, and scanEnd where they end.
	scanned, scanEnd ident.Task

	// pass is the core time that it has had, over its share. The market serves the job with the least first.
	share, pass float64
	// onOffer counts the fresh cards that this entry can still offer, and firstOffered is when any was.
	onOffer      int
	firstOffered Moment
	// offeredLimit is the limit under which owners may have been told that they are spent.
	offeredLimit uint32
}

func newRun(j *liveJob, f *fleet, board *switchboard) *run {
	r := &run{liveJob: j, fleet: f, grantedAt: f.now, share: j.terms.Weight, dataWait: newDataWait(j, f.now)}
	r.tasks = tasks{job: j, laterVotes: map[ident.Task][]vote{}}
	r.window = window{job: j, drawnAt: f.now}
	r.budget = budget{job: j, fleet: f}
	r.combiner = combiner{job: j, tasks: &r.tasks}
	r.lots = lots{
		job: j, fleet: f, board: board, window: &r.window, budget: &r.budget, combiner: &r.combiner,
		entrants: entrants{job: j, fleet: f}, byTask: map[ident.Task]*lot{},
	}
	r.retries = retries{
		job: j, fleet: f, board: board, tasks: &r.tasks, budget: &r.budget, combiner: &r.combiner, lots: &r.lots,
		retrying: map[ident.Task]bool{}, parked: map[ident.Task]bool{}, recalls: map[ident.Task][]*call{},
	}
	r.copies = copies{job: j, tasks: &r.tasks, budget: &r.budget, retries: &r.retries}
	_, frontier := j.Window()
	r.scanEnd = ident.GroupTask(max(frontier, j.Counts().Combines))
	if _, most := j.Tickets(); most != tickets {
		*j.commands = j.commands.SetTickets(j.order.ID, tickets)
	}
	return r
}

// isWilling reports whether the job's own state lets it give out tasks.
func (r *run) isWilling() bool {
	return r.admitted && !r.over && r.Dealing() && !r.budget.hopeless && !r.retries.failing()
}

// freshOnOffer is none while tasks wait in line to be retried, since the function may be broken.
func (r *run) freshOnOffer() int {
	if !r.isWilling() || len(r.retries.line) > 0 {
		return 0
	}
	return r.window.cardsOnOffer()
}

// survey applies the rules that go by time and by the fleet. It reports whether the job's limit has changed, or its allowances grown.
func (r *run) survey(dealing bool, effort int) (newLimit, widened bool) {
	now := r.fleet.now
	dealing = dealing && r.isWilling()
	// Only a grant ends a stall, which spares a job that is held a pass over the owners.
	r.stalled = dealing && now-r.grantedAt >= slack && !r.supply.isCutOff(now) && (r.stalled || r.lacksTakers())
	r.budget.countShortage(r.stalled)
	newLimit = r.budget.weigh(r.stalled)
	r.combiner.chooseFanIn(r.budget.readers, r.budget.room)
	widened = r.window.resize(r.fleet) || r.dataWait.count(r.fleet, r.liveJob)
	r.retries.advance()
	if r.stalled {
		effort = ownersPerSurvey // it may be so for days
	}
	r.effort = min(r.effort, 0) + effort
	if r.lots.forgetCounts(); dealing {
		r.lots.chase(len(r.retries.line) > 0)
		r.drawLots(&r.lots.queue)
		r.drawLots(&r.lots.putOff)
	}
	return newLimit, widened
}

// lacksTakers goes by who is reachable, and not by who has asked, so no overload looks like a stall. A job that is being uploaded gains room.
func (r *run) lacksTakers() bool {
	fresh := r.Cards() > 0 && len(r.retries.line) == 0
	return r.uploaded() && (fresh || r.lots.blocked > 0 || len(r.retries.recalls) > 0) &&
		!r.lots.haveTakers() && !r.retries.recallsReachable() && (!fresh || !r.window.hasTaker(r.fleet))
}

func (r *run) drawLots(list *[]*lot) {
	for _, task := range r.lots.drawFrom(list, &r.effort) {
		r.retries.review(task)
	}
}

// scan takes up so many of an earlier leader's tasks, a part at a time so that dealing need not wait for it.
func (r *run) scan(most int) {
	_, frontier := r.Window()
	for end := min(r.scanEnd, r.scanned+ident.Task(most)); r.scanned < end; r.scanned++ {
		id := r.scanned
		if id.IsCombine() && id.Index() >= r.Counts().Combines || !id.IsCombine() && id.Index() >= frontier {
			continue
		}
		if r.Verdict(id).NeedsWork() {
			r.retries.review(id)
		}
		if !id.IsCombine() {
			r.combiner.collect(id.Index())
		}
	}
}

// writeOff stops waiting for an attempt. The caller has its task reviewed.
func (r *run) writeOff(h *holding) {
	h.moveTo(writtenOff)
	r.tasks.stopAwaiting(h.task)
}
