package kernel

import (
	"capline/internal/kernel/deck"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// Uniform draws make every machine, card, task and attempt a miss in the processor's cache, and one at a time those misses
// are most of what a grant costs. Reading many in a tight loop lets them overlap. Nothing here affects the state.

const turnsAhead, drawsAhead = 16, 16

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

func (k *Kernel) warmTurns(turns []Turn) {
	var sum uint32
	for i := range turns {
		if id := turns[i].Machine; int(id) < len(k.machines) {
			sum += uint32(len(k.machines[id].held))
		}
	}
	ts := k.trails[:0]
	for i := range turns {
		t := &turns[i]
		if int(t.Machine) < len(k.machines) && len(k.machines[t.Machine].held) > 0 {
			sum += k.machines[t.Machine].held[0].Job
		}
		for _, offer := range t.Offers {
			if j := k.numbered(offer.Job); j != nil {
				sum += j.Exposure(t.Enrollment)
			}
		}
		var j *Job
		for n := range t.Reports {
			held := t.Reports[n].Held
			if j == nil || j.number != held.Job {
				j = k.numbered(held.Job)
			}
			if j != nil && j.reached(held.Task) {
				ts = ts.add(j, held.Task)
			}
		}
	}
	ts.follow()
	for _, t := range ts {
		sum += uint32(t.job.digests[keyOf(t.task, 1)][0])
	}
	clear(ts)
	k.trails = append(ts[:0], trail{next: sum}) // a sum that went nowhere would not be read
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
		if j := k.numbered(h.Job); j != nil && j.reached(h.Task) {
			ts = ts.add(j, h.Task)
		}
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
