package policy

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// The usual owner has room for combinesAfforded, so that most have room for one.
	combinesAfforded = 2
	// At most one in readersOneIn of the owners has read some group of a combine, so that most may take it.
	readersOneIn = 8
)

// A combiner gathers a job's results into combines.
type combiner struct {
	setting
	tasks *tasks
	// pool has the accepted groups that are in no combine, nor in a command to form one.
	pool  []uint32
	fanIn int
}

func (c *combiner) collect(group uint32) {
	if !c.job.terms.Combine || !c.job.Combinable(group) {
		return
	}
	if s := c.tasks.state(ident.GroupTask(group)); !s.pooled {
		s.pooled, c.pool = true, append(c.pool, group)
	}
}

// chooseFanIn goes by the owners who have any room, and the usual room of one.
func (c *combiner) chooseFanIn(owners, usualRoom int64) {
	terms := c.job.terms
	fanIn := min(usualRoom/combinesAfforded, owners/int64(readersOneIn*terms.Quorum()))
	// Smaller ones would outgrow the memory that the job has reserved.
	if counts, most := c.job.Counts(), terms.MaxCombines(); counts.Combines < most {
		fanIn = max(fanIn, int64((terms.Groups-counts.Skipped-counts.Covered)/(most-counts.Combines)))
	}
	c.fanIn = int(max(1, min(exchange.MaxFanIn, fanIn)))
}

// form makes combines, as many as an entry can well take. The last may be small, and does not wait for so many tasks that are stuck.
func (c *combiner) form(stuck int) {
	for most := mostEffort / exchange.MaxFanIn; most > 0 && c.fanIn > 0 && len(c.pool) > 0 && (len(c.pool) >= c.fanIn || c.job.unfinishedGroups() <= stuck); most-- {
		c.job.spill()
		n := min(c.fanIn, len(c.pool))
		*c.job.commands, c.pool = c.job.commands.FormCombine(c.job.order.ID, c.pool[:n]), c.pool[n:]
	}
}

// canSplit reports whether a task is a combine that could be cut up, and anyone has room for a part.
func (c *combiner) canSplit(id ident.Task) bool {
	return c.job.FanIn(id) > 1 && c.job.Verdict(id) == kernel.Open && slices.ContainsFunc(c.job.pool().reachable, c.hasRoom)
}

func (c *combiner) split(id ident.Task) {
	c.tasks.state(id).splitting, *c.job.commands = true, c.job.commands.Split(c.job.order.ID, id)
}

// regroup forms the parts of a combine that was split: halves, or less if owners now have room only for less.
// The groups of one that an earlier leader split come to the pool by the scan. They must not be in two commands,
// since the kernel would drop the second, and with it any other group that it names.
func (c *combiner) regroup(id ident.Task) {
	s := c.tasks.state(id)
	if !s.splitting {
		return
	}
	s.splitting = false
	groups := c.job.Inputs(id)
	for _, group := range groups {
		c.tasks.state(ident.GroupTask(group)).pooled = true
	}
	for part := range slices.Chunk(groups, max(1, min(c.fanIn, (len(groups)+1)/2))) {
		*c.job.commands = c.job.commands.FormCombine(c.job.order.ID, part)
	}
}
