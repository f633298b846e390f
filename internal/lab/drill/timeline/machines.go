package timeline

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

// A career has the times of one machine, in Unix nanoseconds. Zero is never.
type career struct {
	firstKey, lastKey, lastGroup int64
	last                         attempt
}

// An attempt is one machine's run of one task.
type attempt struct {
	job       *scenario.Job
	task      ident.Task
	got, sent int64
	// further is set if a quorum of other machines had the task first.
	further bool
}

// Machines gathers each machine's times from the jobs' records. It is safe for concurrent use.
type Machines struct {
	cast *scenario.Cast

	mu      sync.Mutex
	careers []career
	// needed is the work that a quorum's runs of every group take, in seconds of a core of speed 1.
	needed float64
}

// Of returns the Machines of a cast, with no job added yet.
func Of(cast *scenario.Cast) *Machines {
	return &Machines{cast: cast, careers: make([]career, len(cast.Machines))}
}

// Add takes in all the records of one job.
func (m *Machines) Add(job *scenario.Job, log history.Log) error {
	careers := map[uint32]*career{}
	if err := errors.Join(noteTimes(careers, job, log), noteLastGrants(careers, job, log)); err != nil {
		return err
	}
	var work float64
	for group := range job.Terms.Groups {
		work += job.Pace.Of(ident.GroupTask(group)).Seconds()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.needed += work * float64(job.Terms.Quorum())
	for machine, inJob := range careers {
		m.careers[machine].join(inJob)
	}
	return nil
}

func (c *career) join(other *career) {
	c.firstKey = earlier(c.firstKey, other.firstKey)
	c.lastKey = max(c.lastKey, other.lastKey)
	c.lastGroup = max(c.lastGroup, other.lastGroup)
	if other.last.sent > c.last.sent {
		c.last = other.last
	}
}

func earlier(a, b int64) int64 { return cmp.Or(min(a, b), a, b) }

// noteTimes fills in all of each career but how its last attempt was dealt.
func noteTimes(careers map[uint32]*career, job *scenario.Job, log history.Log) error {
	of := func(machine uint32) *career {
		if careers[machine] == nil {
			careers[machine] = new(career)
		}
		return careers[machine]
	}
	return log.Visit(history.Visitor{
		Reply: func(reply *history.Reply) {
			if !reply.Unread {
				of(reply.Machine).join(&career{firstKey: reply.Got, lastKey: reply.Got})
			}
		},
		Report: func(report *history.Report) {
			c := of(report.Machine)
			for _, result := range report.Results {
				seen := career{last: attempt{job: job, task: result.Task, sent: report.Sent}}
				if !result.Task.IsCombine() {
					seen.lastGroup = report.Sent
				}
				c.join(&seen)
			}
		},
	})
}

// noteLastGrants finds when each machine got its last task, and how many had it before.
func noteLastGrants(careers map[uint32]*career, job *scenario.Job, log history.Log) error {
	type grant struct {
		machine uint32
		got     int64
	}
	grants := map[ident.Task][]grant{}
	for _, c := range careers {
		grants[c.last.task] = nil
	}
	err := log.Visit(history.Visitor{Reply: func(reply *history.Reply) {
		for _, key := range reply.Keys {
			holders, wanted := grants[key.Task]
			if wanted && !slices.ContainsFunc(holders, func(g grant) bool { return g.machine == reply.Machine }) {
				grants[key.Task] = append(holders, grant{reply.Machine, reply.Got})
			}
		}
	}})
	for task, holders := range grants {
		slices.SortFunc(holders, func(a, b grant) int { return cmp.Compare(a.got, b.got) })
		for place, holder := range holders {
			if c := careers[holder.machine]; c != nil && c.last.task == task {
				c.last.got = holder.got
				c.last.further = place >= job.Terms.Quorum()
			}
		}
	}
	return err
}
