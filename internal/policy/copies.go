package policy

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A job starts with one read for copies to each groupsPerCopy of its groups, and one combine's worth.
const groupsPerCopy = 50

// copies is a job's budget for giving late attempts to other owners too. Only a copy that decides its task adds to it,
// by twice what it cost. So it grows while machines really leave, and when the servers make everyone late it is soon spent.
type copies struct {
	job     *liveJob
	tasks   *tasks
	budget  *budget
	retries *retries
	// spent is net of what copies have earned.
	spent int
}

// afford takes a copy of a task out of both budgets, if they have it and the task can spare a reader.
func (c *copies) afford(id ident.Task) bool {
	j, state, reads := c.job, c.tasks.state(id), c.job.FanIn(id)
	if c.spent+reads > int(j.terms.Groups)/groupsPerCopy+exchange.MaxFanIn || int64(reads) > c.budget.spare {
		return false
	}
	// Copies must not use up the task's readers, which would park it while machines still work on it.
	s := j.Standing(id)
	wanted := max(1, c.retries.unmanned(id, &s)+1)
	if s.Readers+wanted+j.terms.Quorum() > c.retries.mostReaders() || c.retries.newReaders(id, &s, wanted) < wanted {
		return false
	}
	state.copies++
	c.spent += reads
	return c.budget.spend(id)
}

// noteDecided follows a task's acceptance by an attempt that was not itself given up on.
func (c *copies) noteDecided(id ident.Task) {
	c.spent -= 2 * int(c.tasks.state(id).copies) * c.job.FanIn(id)
}
