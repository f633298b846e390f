package policy

import (
	"math"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/wire"
)

// A dataWait keeps a job from dealing until most owners have its data, or the first to have it would draw all the
// first cards, and check each other.
type dataWait struct {
	// lasts is cleared for good once the job may deal.
	lasts            bool
	since, countedAt Moment
	// Of the reachable owners who have room, able will run the job, and of those ready have its data, where so many are needed.
	// hindered counts those whose disks hold other jobs' data, and enough is how many could finish the job.
	ready, able, hindered, needed, enough int
}

// isInVain reports whether too few owners have the data or are fetching it.
func (w *dataWait) isInVain() bool { return w.lasts && w.able < w.needed }

func newDataWait(j *liveJob, now Moment) dataWait {
	drawn, _ := j.Tickets()
	return dataWait{lasts: !j.terms.Function.Data.IsZero() && drawn == 0, since: now}
}

// count reports whether the wait has just ended. Owners who never fetch the data only delay that, since each hour halves the share that is needed.
func (w *dataWait) count(f *fleet, j *liveJob) (ended bool) {
	if !w.lasts || j.Limit() == 0 || f.now < w.countedAt+f.passEvery() {
		return false
	}
	withRoom, s := 0, setting{job: j, fleet: f}
	w.ready, w.able, w.hindered, w.countedAt = 0, 0, 0, f.now
	for _, owner := range f.reachable {
		switch {
		case j.Exposure(owner) >= j.Limit() && j.Limit() < j.terms.Groups:
			continue
		case f.anyMachine(owner, func(m *machine) bool { return m.fits(j) }):
			w.ready, w.able = w.ready+1, w.able+1
		case s.willFit(owner):
			w.able++
		case s.isHindered(owner):
			w.hindered++
		}
		withRoom++
	}
	// When most decline it, as while their disks hold other jobs' data, the rest are not the fleet unless they could finish the job.
	w.enough = j.terms.EnoughOwnersFor(uint32(j.unfinishedGroups()), j.terms.HighestLimit())
	least := min(w.enough, 1+withRoom/2)
	w.needed = max(least, 1+w.able>>(1+(f.now-w.since)/time.Hour))
	w.lasts = w.ready < w.needed
	return !w.lasts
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
			need.Turn = uint8(min(turns[r.order.Customer], math.MaxUint8))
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
