package policy

import (
	"time"

	"capline/internal/proto/job"
)

// The directory takes a very long outage for a smaller fleet, so that new jobs are planned on the owners who are left.
// A job that has its limit already goes on counting those who were lost, or the outage would cost its margin.

// lapsedSince counts the owners whom the directory has ceased to know. Those who were revoked or merged are not among them.
func (p *pool) lapsedSince(then job.Owners) int {
	return max(0, min(then.Known-len(p.known), len(p.absent)-then.Absent))
}

func (p *pool) hasOutageSince(then job.Owners) bool {
	return 2*len(p.reachable) < len(p.known)+p.lapsedSince(then)
}

func (p *pool) count() job.Owners { return job.Owners{Known: len(p.known), Absent: len(p.absent)} }

// lapsed counts those of the job's owners.
func (j *liveJob) lapsed() int { return j.pool().lapsedSince(j.note.Outage.Readers) }

// hasOutage reports whether most of the fleet, or of those who may read the job, are unreachable.
func (j *liveJob) hasOutage() bool {
	return j.census.hasOutageSince(j.note.Outage.Fleet) || j.pool().hasOutageSince(j.note.Outage.Readers)
}

// followOutage keeps the job's record of one. Those who are not back when it ends have a day, as any owner has.
func (r *run) followOutage() {
	record, now := r.note.Outage, r.fleet.now
	switch {
	case r.hasOutage():
		if record == (job.Outage{}) && r.Limit() > 0 {
			record = job.Outage{Fleet: r.census.count(), Readers: r.pool().count()}
		}
		record.OverMinutes, r.outageAt = 0, now
	case r.lapsed() == 0 || record.OverMinutes >= 24*patienceMinutes:
		record = job.Outage{}
	case now-r.outageAt >= time.Minute:
		record.OverMinutes, r.outageAt = record.OverMinutes+1, now
	}
	if record != r.note.Outage {
		r.note.Outage = record
		r.saveNote()
	}
}
