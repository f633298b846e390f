package policy

import (
	"math"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

// checkedPerSecond is how many bytes of its copy a machine checks in a second, before it says that it has some data.
const checkedPerSecond = 500e6

// A dataWait keeps a job from dealing until those who have its data could finish it under its first limit, or are most owners.
// Otherwise the first to have it would draw all the first cards, and check each other. It also tells who else should fetch the data.
type dataWait struct {
	// lasts is cleared for good once the job may deal, and letDown set for good once it has stood still.
	lasts, letDown   bool
	since, countedAt Moment
	// heardBy is when those who had the data beforehand will have said so.
	heardBy Moment
	// Of the reachable owners who have room, able will run the job, and of those ready have its data, where so many are needed.
	// hindered counts those whose disks hold other jobs' data, and enough is how many could finish the job.
	ready, able, hindered, needed, enough int
	// The job had so many fresh cards at dealtFrom, and by their pace since will last for about so many minutes.
	cards     int
	dealtFrom Moment
	minutes   uint16
}

// isInVain reports whether too few owners have the data or are fetching it.
func (w *dataWait) isInVain() bool { return w.lasts && w.able < w.needed }

func newDataWait(j *liveJob, now Moment) dataWait {
	drawn, _ := j.Tickets()
	w := dataWait{lasts: !j.terms.Function.Data.IsZero() && drawn == 0, since: now, cards: j.FreshLeft(), dealtFrom: now}
	w.heardBy = now + 2*slack + seconds(float64(j.terms.Function.Data.Bytes)/checkedPerSecond)
	return w
}

// count reports whether the wait has just ended. Owners who never fetch the data only delay that, since each hour halves the share that is needed.
func (w *dataWait) count(r *run) (ended bool) {
	f, j := r.fleet, r.liveJob
	if j.terms.Function.Data.IsZero() || j.Limit() == 0 || f.now < w.countedAt+f.passEvery() || !w.lasts && f.now < w.countedAt+slack {
		return false
	}
	w.letDown = w.letDown || r.stall.stands || j.starved || r.lots.inStage[untakeable] > 0 && j.FreshLeft() == 0 && j.awaited == 0
	first, lacking := j.terms.FirstLimit(), r.budget.mostNeeds()
	if !j.holdersSuffice {
		lacking += lacking / 10
	}
	lacking, j.holdersSuffice = lacking+j.terms.KeptBack(first), false
	withRoom, before, s := 0, w.ready, setting{job: j, fleet: f}
	w.ready, w.able, w.hindered, w.countedAt = 0, 0, 0, f.now
	for _, owner := range j.pool().reachable {
		switch {
		case !j.Admits(owner), j.Exposure(owner) >= j.Limit() && j.Limit() < j.terms.Groups && j.uploaded():
			continue
		case f.anyMachine(owner, func(m *machine) bool { return m.fits(j) }):
			w.ready, w.able, lacking = w.ready+1, w.able+1, lacking-int64(first-min(first, j.Exposure(owner)))
		case s.willFit(owner):
			w.able++
		case s.isHindered(owner):
			w.hindered++
		}
		withRoom++
		if lacking <= 0 && w.ready >= j.leastReaders() {
			j.holdersSuffice = !w.letDown
			break
		}
	}
	if !w.lasts {
		w.foresee(j.FreshLeft(), f.now)
		return false
	}
	if w.ready > before && f.now < w.heardBy {
		w.heardBy = max(w.heardBy, f.now+2*slack)
	}
	// When most decline it, as while their disks hold other jobs' data, the rest are not the fleet unless they could finish the job.
	w.enough = j.terms.EnoughOwnersFor(uint32(j.unfinishedGroups()), j.terms.HighestLimit())
	least := min(w.enough, 1+withRoom/2)
	w.needed = max(least, 1+w.able>>(1+(f.now-w.since)/time.Hour))
	w.needed = min(w.needed, max(j.leastReaders(), w.ready+job.OwnersFor(max(0, lacking), max(1, first))))
	w.lasts, w.cards, w.dealtFrom = w.ready < w.needed, j.FreshLeft(), f.now
	return !w.lasts
}

// foresee rounds down to a power of two, and seldom changes its mind, since the whole fleet is told each time.
func (w *dataWait) foresee(cards int, now Moment) {
	left := (now - w.dealtFrom).Minutes() * float64(cards) / float64(max(w.cards-cards, w.ready, 1))
	if told := float64(w.minutes); left >= 2*told || left < 0.75*told {
		w.minutes = uint16(min(math.Exp2(math.Floor(math.Log2(left))), 1<<15))
	}
}

// isDataOptional reports whether the job can do without further machines. Data that is no larger than a module is not worth the question.
func (r *run) isDataOptional() bool {
	return r.terms.Function.Data.Bytes > spec.MaxModuleBytes && (r.holdersSuffice || r.fleet.now < r.dataWait.heardBy)
}

// needs leaves out the jobs that would deal to nobody, whoever had their data. Those held for owners stay, or no newcomer would fetch it.
func (p *Policy) needs() (needs wire.Needs) {
	var turns map[uint32]int
	unreadable := func(id ident.Job) bool { return p.fleet.now < p.runOf(id).refusedUntil }
	for rank := range wire.Idle + 1 {
		for _, r := range p.runs {
			if r.over || r.terms.Function.Data.Bytes == 0 || !r.Dealing() || r.budget.hopeless || r.retries.failing() || r.rank() != rank {
				continue
			}
			if turns == nil {
				turns = map[uint32]int{}
			}
			need, listed := wire.Need{Job: r.order.ID, Data: r.terms.Function.Data, MemoryMiB: uint32(r.memoryMiB), Rank: rank}, len(needs)
			need.Turn, need.Excluded = uint8(min(turns[r.order.Customer], math.MaxUint8)), r.terms.Readers.Exclude
			if r.isDataOptional() {
				need.Optional, need.Minutes = true, r.dataWait.minutes
			}
			needs = needs.With(need)
			needs.Mend(need, unreadable)
			turns[r.order.Customer] += len(needs) - listed
		}
	}
	return needs.Ranked(nil)
}

// rank lets a job claim other jobs' room only if that would let it deal. Otherwise two that are held would take it from each other for ever.
func (r *run) rank() wire.Rank {
	w := &r.dataWait
	switch {
	case r.withheld, !r.uploaded() && r.Cards() == 0 && r.fleet.now-r.grantedAt > LostAfter, w.lasts && w.able+w.hindered < w.needed:
		return wire.Idle
	case w.lasts, r.note.Hold == job.HoldOwners && r.stall.hindered:
		return wire.Awaited
	case r.note.Hold != "":
		return wire.Idle
	}
	return wire.InUse
}
