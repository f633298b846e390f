package policy

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A run is a job that has not ended, with the state of each rule for it.
type run struct {
	*liveJob
	fleet *fleet

	tasks    tasks
	window   window
	budget   budget
	account  account
	combiner combiner
	lots     lots
	retries  retries
	stall    stall
	dataWait dataWait
	canvass  canvass
	holds    holds

	// admitted is set once the ledger can make the job's keys, and surveyed once this leader has held it against the whole fleet.
	admitted, surveyed bool
	// withheld is set while its customer may be suspended, or it waits for memory.
	withheld bool
	// grantedAt is when a task was last given out.
	grantedAt Moment
	// ratedFrom is when the rates, which fade during a hold, have recovered from the last.
	ratedFrom Moment
	// outageAt is when the minutes since an outage were last counted.
	outageAt Moment
	// clocks has what the watch has gathered for the note, in which they were last left at clocksAt.
	clocks   []job.AttemptClocks
	clocksAt Moment
	// scanned is how far the tasks that an earlier leader left have been looked at, and scanEnd where they end.
	scanned, scanEnd ident.Task

	// pass is the core time that it has had, over its share. The market serves the job with the least first.
	share, pass float64
	guess       guess
	use         use
	// onOffer counts the fresh cards that this entry can still offer, and firstOffered is when any was.
	onOffer      int
	firstOffered Moment
	// offeredLimit is the limit under which owners may have been told that they are spent.
	offeredLimit uint32
}

func newRun(j *liveJob, f *fleet, board *switchboard) *run {
	r, s := &run{liveJob: j, fleet: f, grantedAt: f.now, share: j.terms.Weight, dataWait: newDataWait(j, f.now)}, setting{j, f, board}
	r.census, r.drawnAt, r.measuredAt = &f.census, f.now, f.now
	r.tasks, r.window, r.budget = tasks{job: j, laterVotes: map[ident.Task][]vote{}, troubled: map[ident.Task]bool{}}, window{setting: s}, budget{setting: s}
	r.account = account{job: j, budget: &r.budget, spent: j.note.Copies}
	r.combiner = combiner{setting: s, tasks: &r.tasks}
	r.lots = lots{entrants: entrants{setting: s, holding: tallies{}, listedWith: tallies{}}, budget: &r.budget, combiner: &r.combiner, byTask: map[ident.Task]*lot{}}
	r.retries = retries{
		setting: s, tasks: &r.tasks, budget: &r.budget, combiner: &r.combiner, lots: &r.lots,
		retrying: map[ident.Task]bool{}, parked: map[ident.Task]bool{}, recalls: map[ident.Task][]*call{},
	}
	r.stall = stall{setting: s, checkedAt: f.now, reads: j.Counts().Reads, window: &r.window, budget: &r.budget, lots: &r.lots, retries: &r.retries}
	r.canvass.setting = s
	r.inheritHold()
	_, frontier := j.Window()
	r.scanEnd = ident.GroupTask(max(frontier, j.Counts().Combines))
	if _, most := j.Tickets(); most != tickets {
		*j.commands = j.commands.SetTickets(j.order.ID, tickets)
	}
	return r
}

// isWilling reports whether the job's own state lets it give out tasks.
func (r *run) isWilling() bool {
	return r.admitted && !r.withheld && !r.over && !r.isClogged() && r.Dealing() && !r.budget.hopeless && !r.retries.failing()
}

// freshOnOffer is none while tasks wait in line to be retried, since the function may be broken.
func (r *run) freshOnOffer() int {
	if !r.isWilling() || len(r.retries.waiting) > 0 {
		return 0
	}
	return r.window.cardsOnOffer()
}

// survey applies the rules that go by time and by the fleet. It reports whether the owners' allowances have grown.
func (r *run) survey(dealing bool, effort int) (widened bool) {
	now := r.fleet.now
	if !r.Dealing() || r.holds.logged.Standing(r.Findings()) != "" {
		r.ratedFrom = now + r.long + 2*max(slack, r.meanTask()/2)
	}
	dealing = dealing && r.isWilling()
	r.guess.review(r.fleet)
	r.followOutage()
	if now >= r.quickUntil {
		r.quickPace, r.luckyPace = r.lots.winners()
		r.neededPace, r.quickUntil = r.slowestNeeded(), now+slack
	}
	r.hasteFrom = scale(beat, 1/max(1, r.fleet.stranger.pace))
	if r.jumpsQueues {
		r.hasteFrom = 0
	}
	if r.isLeftUndrawn(now) {
		r.openUntil = now + exchange.StillEvery
	}
	r.stall.check(dealing && now-max(r.grantedAt, r.budget.limitAt) > slack && !r.lacksInput(now) && !r.dataWait.lasts && !r.budget.unproven)
	r.noteIdleness()
	r.budget.weigh(r.stall.stands, r.lots.inStage[untakeable] > 0)
	r.account.note(now)
	if r.budget.unproven {
		r.signsUntil = now + slack
	}
	r.canvass.review(r.Dealing() && (r.stall.stands || r.budget.lacking || r.budget.hopeless || r.dataWait.isInVain() || r.lots.inStage[untakeable] > 0),
		r.needsRoll())
	r.combiner.chooseFanIn(r.budget.readers, r.budget.usualRoom())
	widened = r.window.resize() || r.dataWait.count(r) || r.window.startSearches()
	switch {
	case !dealing:
		effort = 0
	case r.stall.stands && r.holds.inherited == "": // A new leader has yet to go through the lots.
		effort = ownersPerSurvey
	}
	if len(r.lots.all) > 0 && r.terms.Readers.Require != "" { // The kernel takes off the list whoever loses a tag, if only for a moment.
		r.lots.listed = r.Listed()
	}
	for _, task := range r.lots.tend(effort, r.ending() || len(r.retries.waiting) > 0) {
		r.retries.review(task)
		r.retries.callBackReaders(task)
	}
	r.retries.reviewWaiting()
	return widened
}

// needsRoll reports whether the job waits for lost attempts, or could raise its limit, according to whether most owners reach the shard.
func (r *run) needsRoll() bool {
	mayRise := r.stall.isNear() || r.budget.lacking && r.Limit() < r.terms.HighestLimit()
	return r.Dealing() && !r.budget.hopeless && (mayRise || r.budget.recalled > 0 && r.fleet.now < r.fleet.expectedUntil)
}

func (r *run) formCombines() { r.combiner.form(len(r.retries.parked) + r.late) }

// scan takes up an earlier leader's tasks, a part at a time so that dealing need not wait for it.
func (r *run) scan() {
	_, frontier := r.Window()
	for end := min(r.scanEnd, r.scanned+mostEffort); r.scanned < end; r.scanned++ {
		id := r.scanned
		if id.IsCombine() && id.Index() >= r.Counts().Combines || !id.IsCombine() && id.Index() >= frontier {
			continue
		}
		if r.Verdict(id).NeedsWork() {
			r.inheritTries(id)
			r.retries.review(id)
		}
		if !id.IsCombine() {
			r.combiner.collect(id.Index())
			r.retries.noteAccepted(id)
		}
	}
}

// writeOff stops waiting for an attempt. The caller has its task reviewed.
func (r *run) writeOff(h *holding) {
	if h.reported {
		r.timeTurnaround(r.fleet.now - h.dealtAt)
		r.timeOut.Add((r.fleet.now - h.dealtAt - h.seenWait).Seconds())
	}
	h.moveTo(writtenOff)
	r.tasks.stopAwaiting(h.task)
}
