package kernel

import (
	"capline/internal/kernel/deck"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// Uniform draws make every machine, card, task and attempt a miss in the processor's cache, and one at a time those misses
// are most of what a grant costs. Reading many in a tight loop lets them overlap. Nothing here affects the state.

const turnsAhead, drawsAhead, lotsAhead, namesAhead = 16, 16, 16, 6

// A trail leads from a task through its attempts. next is as task.latest.
type trail struct {
	job  *Job
	task ident.Task
	at   *task
	next uint32
}

type trails []trail

func (ts trails) add(j *Job, id ident.Task) trails {
	return append(ts, trail{job: j, task: id, at: j.peek(id)})
}

// follow reads each task and its two newest attempts, which is all that most have.
func (ts trails) follow() {
	for i := range ts {
		ts[i].next = ts[i].at.latest
	}
	for range 2 {
		for i := range ts {
			if t := &ts[i]; t.next > 0 {
				t.next = t.job.attempts.Peek(int(t.next) - 1).earlier
			}
		}
	}
}

// reach adds a task, if its job is there and has it.
func (ts trails) reach(j *Job, id ident.Task) trails {
	if j == nil || !j.reached(id) {
		return ts
	}
	return ts.add(j, id)
}

// priced is follow for tasks that are about to be priced, which for a combine reads its groups too. A job that is not small has
// many under each, and warmInputs reads those together. It returns a number that means nothing, and spoils the list.
func (ts trails) priced() (sum uint32) {
	for _, t := range ts {
		if sum += t.job.named.Touch(t.task); t.task.IsCombine() {
			sum += uint32(len(t.job.Inputs(t.task)))
		}
	}
	ts.follow()
	groups := ts[:0]
	for _, t := range ts {
		sum += uint32(roster.At(t.job.named.Get(t.task), uint32(0)))
		if t.task.IsCombine() && len(t.job.Inputs(t.task)) > 0 {
			groups = append(groups, trail{job: t.job, task: ident.GroupTask(t.job.Inputs(t.task)[0])})
		}
	}
	for i, t := range groups {
		groups[i].at = t.job.peek(t.task)
	}
	groups.follow()
	return sum
}

func (k *Kernel) warmTurns(turns []Turn) {
	var sum uint32
	for i := range turns {
		sum += uint32(len(roster.At(k.machines, turns[i].Machine).held))
	}
	won, reported := k.trails[0][:0], k.trails[1][:0]
	for i := range turns {
		t := &turns[i]
		sum += roster.At(roster.At(k.machines, t.Machine).held, uint32(0)).Job
		for _, offer := range t.Offers {
			if j := k.numbered(offer.Job); j != nil {
				if sum += j.accounts.Touch(t.Enrollment); offer.Deck == Won {
					won = won.reach(j, offer.Task)
				}
			}
		}
		for n := range t.Reports {
			reported = reported.reach(k.numbered(t.Reports[n].Job), t.Reports[n].Task)
		}
	}
	for _, t := range reported {
		sum += t.job.digests.Touch(keyOf(t.task, 1)) + t.job.named.Touch(t.task)
	}
	reported.follow()
	k.warmth = sum + won.priced()
	clear(won)
	clear(reported)
	k.trails = [2]trails{won, reported}
}

func (k *Kernel) warmLots(lots []dueLot) {
	type entrant struct {
		job    *Job
		ticket *ident.Enrollment
	}
	ts, entrants := make(trails, 0, lotsAhead), make([]entrant, 0, lotsAhead*namesAhead)
	var last *deck.Drum[ident.Enrollment]
	after := 0
	for _, due := range lots {
		if due.job.Ended() {
			continue
		}
		drum, _ := due.job.drumFor(due.Lot)
		if after++; drum != last {
			after, last = 0, drum
		}
		for place := range min(namesAhead, len(drum.Tickets())) {
			entrants = append(entrants, entrant{due.job, drum.Forecast(after, place)})
		}
		ts = ts.reach(due.job, due.task)
	}
	sum := ts.priced()
	for _, e := range entrants {
		sum += uint32(*e.ticket)
	}
	for _, e := range entrants {
		sum += e.job.accounts.Touch(*e.ticket)
	}
	k.warmth = sum
}

// warmDraws comes before each draw.
func (j *Job) warmDraws() {
	fresh := j.fresh
	if fresh.Len() <= deck.SearchLimit {
		return
	}
	if j.warmed--; j.warmed > 0 {
		return
	}
	var places [drawsAhead]*ident.Task
	for n, growth := 0, 0; n < len(places); n++ {
		places[n] = fresh.Forecast(n, growth)
		if growth--; fresh.Len()+growth < int(j.window) && j.frontier < j.counts.Stored {
			growth += j.terms().Quorum()
		}
	}
	var cards [drawsAhead]ident.Task
	for n, place := range places {
		cards[n] = *place
	}
	ts := make(trails, 0, drawsAhead)
	for _, id := range cards {
		ts = ts.add(j, id)
	}
	ts.follow()
	j.warmed = drawsAhead
}

func (k *Kernel) warmHeld(held []Held) {
	ts := make(trails, 0, exchange.MaxHeld)
	for _, h := range held {
		ts = ts.reach(k.numbered(h.Job), h.Task)
	}
	ts.follow()
}

// warmInputs skips a repeat, since a lot or a deal prices one combine several times in a row.
func (j *Job) warmInputs(combine ident.Task) {
	if j.warmedCombine == combine || len(j.Inputs(combine)) == 1 {
		return
	}
	j.warmedCombine = combine
	ts := make(trails, 0, exchange.MaxFanIn)
	for _, group := range j.Inputs(combine) {
		ts = ts.add(j, ident.GroupTask(group))
	}
	ts.follow()
}
