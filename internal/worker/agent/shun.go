package agent

import (
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A machine that cannot read or run a job's tasks would be charged for one after another. So its bids leave that job out
// for a while, and it goes on with the others.

// longestJobRest is short beside a machine's own, since the job may have no other owner to turn to.
const longestJobRest = 10 * time.Minute

// A setback is a job whose sandbox has failed on this machine.
type setback struct {
	job     ident.Job
	faults  int
	resting bool
}

func (a *Agent) setbackOf(job ident.Job) *setback {
	if at := slices.IndexFunc(a.setbacks, func(s *setback) bool { return s.job == job }); at >= 0 {
		return a.setbacks[at]
	}
	return nil
}

// restFrom shuns a job for a time that doubles with each fault, and reports whether that rest is new.
func (a *Agent) restFrom(job ident.Job, fault error) bool {
	s := a.setbackOf(job)
	if s == nil {
		s = &setback{job: job}
		// The oldest make way, so that they never take more than half of a bid's list.
		a.setbacks = append(a.setbacks[max(0, len(a.setbacks)+1-exchange.MaxShunned/2):], s)
	} else if s.resting {
		return false
	}
	ctx, rest := a.ctx, backOff(shortestFaultRest>>a.config.haste, longestJobRest, s.faults)
	a.log.Warn("takes no work of a job for a while", "job", job, "for", rest, "reason", fault)
	s.faults, s.resting = s.faults+1, true
	a.workers.Go(func() {
		if sleep.For(ctx, rest) {
			a.change(func() { s.resting = false })
		}
	})
	return true
}

// reviewShunned brings the list up to date, and with it the bid.
func (a *Agent) reviewShunned() {
	shunned := a.unreadableJobs()
	for _, s := range a.setbacks {
		if s.resting && !slices.Contains(shunned, s.job) {
			shunned = append(shunned, s.job)
		}
	}
	if !slices.Equal(shunned, a.shunned) {
		a.shunned = shunned
		a.rebid()
	}
}

// unreadableJobs lists those of which the machine has a task for each core whose input has failed. Such a task is given back in the end.
// A job that the store refuses is not listed, since its shard holds it back, and knows when it is mended.
func (a *Agent) unreadableJobs() (jobs []ident.Job) {
	if !a.missed {
		return nil
	}
	failing := map[ident.Job]int{}
	a.missed = false
	for _, l := range a.lanes {
		for _, t := range l.tasks {
			if t.missingSince == 0 || t.stage == gone {
				continue
			}
			if a.missed = true; !t.refused {
				if failing[t.job]++; failing[t.job] == a.config.Cores {
					jobs = append(jobs, t.job)
				}
			}
		}
	}
	return jobs
}
