package policy

import "time"

// A dataWait keeps a job from dealing until most owners have its data, or the first to have it would draw all the
// first cards, and check each other.
type dataWait struct {
	// lasts is cleared for good once the job may deal.
	lasts            bool
	since, countedAt Moment
	// ready counts the reachable owners who have the data, and needed is how many must.
	ready, needed int
}

func newDataWait(j *liveJob, now Moment) dataWait {
	drawn, _ := j.Tickets()
	return dataWait{lasts: !j.terms.Function.Data.IsZero() && drawn == 0, since: now}
}

// count reports whether the wait has just ended. Owners who never fetch the data only delay that, since each hour halves the share that is needed.
func (w *dataWait) count(f *fleet, j *liveJob) (ended bool) {
	if !w.lasts || f.now < w.countedAt+f.passEvery() {
		return false
	}
	var expected int
	w.ready, w.countedAt = 0, f.now
	for _, owner := range f.reachable {
		if j.Room(owner) > 0 && f.anyMachine(owner, func(m *machine) bool { return m.willFit(j) }) {
			if expected++; f.anyMachine(owner, func(m *machine) bool { return m.fits(j) }) {
				w.ready++
			}
		}
	}
	// When most decline it, as while their disks hold other jobs' data, the rest are not the fleet unless they could finish the job.
	expected = min(max(expected, 2*j.terms.EnoughOwners(j.terms.HighestLimit())-1), len(f.reachable))
	w.needed = 1 + expected>>(1+(f.now-w.since)/time.Hour)
	w.lasts = w.ready < w.needed
	return !w.lasts
}
