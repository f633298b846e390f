package policy

import (
	"slices"

	"capline/internal/proto/ident"
)

// canvassed is how many owners one job calls at a time, only to hear from them.
const canvassed = 256

// A canvass calls the owners who seem unable to run a job that lacks owners. A shard learns what a machine lends only from its bids,
// and the placers offer none unasked once the fresh cards are gone. So old news of an owner would otherwise keep out the new.
type canvass struct {
	setting
	called []ident.Enrollment
	// The owners from the place next on are called at nextAt.
	next   int
	nextAt Moment
}

func (c *canvass) review(wanted bool) {
	f := c.fleet
	if !wanted {
		c.called, c.nextAt = nil, 0
		return
	}
	if f.now < c.nextAt {
		return
	}
	c.called, c.nextAt = nil, f.now+2*slack
	for left := len(f.reachable); left > 0 && len(c.called) < canvassed; left-- {
		c.next = (c.next + 1) % len(f.reachable)
		if owner := f.reachable[c.next]; !c.willFit(owner) {
			f.anyEnrollment(owner, func(e ident.Enrollment) bool {
				c.called = append(c.called, e)
				return false
			})
		}
	}
	slices.Sort(c.called)
}
