package agent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A machine that cannot read or run a job's tasks would be charged for one after another. So its bids leave that job out
// for a while, and it goes on with the others.

// A task that fills a lane's last place is kept for the time that it takes to try another placer. A refused one is kept
// for longer, since the store may be away for all jobs.
const lastPlacePatience, refusedPlacePatience = 10 * time.Second, 30 * time.Second

// reviewShunned brings the list up to date, and with it the bid.
func (a *Agent) reviewShunned() {
	shunned := a.runner.AppendResting(a.unreadableJobs())
	waiting := a.stalledJobs()
	if waiting = append(waiting, a.runner.PutOff(exchange.MaxShunned-1-len(shunned)-len(waiting))...); len(waiting) > 0 {
		shunned = slices.Concat(shunned, []ident.Job{{}}, waiting)
	}
	if !slices.Equal(shunned, a.shunned) {
		a.shunned = shunned
		a.rebid()
	}
}

func (t *task) isUnreadable() bool {
	return t.missingSince != 0 && t.stage != gone && t.stage < finished
}

func (l *lane) unreadable() (n int) {
	for _, t := range l.tasks {
		if t.isUnreadable() {
			n++
		}
	}
	return n
}

// mustFreePlace reports whether a task whose input has just failed is to be given back, because such tasks may fill all the
// places that the shard allows the machine. One free place is enough, since each result earns it more.
func (a *Agent) mustFreePlace(t *task, now moment) bool {
	l, patience := t.lane, lastPlacePatience
	if t.refused {
		patience = refusedPlacePatience
	}
	n := l.unreadable()
	if n < exchange.FirstHeld-1 {
		l.fullAt = 0
	}
	if n < max(l.fullAt, exchange.FirstHeld) || now-t.failedAt < patience>>a.config.haste {
		return false
	}
	l.fullAt = n
	return true
}

// unreadableJobs lists those of which the machine has a task for each core whose input has failed, or any such task in a lane
// that they nearly fill. Such a task is given back in the end.
// A job that the store refuses is not listed, since its shard holds it back, and knows when it is mended.
func (a *Agent) unreadableJobs() (jobs []ident.Job) {
	if !a.missed {
		return nil
	}
	failing := map[ident.Job]int{}
	a.missed = false
	for _, l := range a.lanes {
		enough := a.config.Cores
		if l.unreadable() >= exchange.FirstHeld-1 {
			enough = 1
		}
		for _, t := range l.tasks {
			if t.missingSince == 0 || t.stage == gone {
				continue
			}
			a.missed = true
			if !t.refused {
				failing[t.Job]++
				if failing[t.Job] == enough {
					jobs = append(jobs, t.Job)
				}
			}
		}
	}
	return jobs
}
