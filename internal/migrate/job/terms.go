package job

import (
	"fmt"
	"time"

	proto "capline/internal/proto/job"
)

// An Order is stored in today's form, which only gains fields. What the release made of its terms is kept here.
type Order = proto.Order

// MaxWeight is the largest share of a job, and the inverse of the smallest.
const MaxWeight = 1000

// Terms are a job's terms under the release's rules.
type Terms proto.Terms

func (t *Terms) readsPerGroup() int {
	if t.Combine {
		return 2 * (int(t.Checks) + 1)
	}
	return int(t.Checks) + 1
}

func (t *Terms) firstLimit() uint32 {
	if t.MergeMargin == 0 {
		return t.Cap / 2
	}
	return t.Cap / t.MergeMargin
}

func (t *Terms) highestLimit() uint32 { return t.Cap / max(1, t.MergeMargin) }

// TimeLimit is the function's own, which for the built-in one was none.
func (t *Terms) TimeLimit() time.Duration {
	if t.Function.Seconds == 0 && t.Function.Module != [32]byte{} {
		return time.Minute
	}
	return time.Duration(t.Function.Seconds) * time.Second
}

// A plan says whether a fleet is enough for a job.
type plan struct {
	reads                                        uint64
	owners, needed, missing, neededForFirstLimit int
	limit                                        uint32
}

func (t *Terms) plan(owners int) plan {
	p := plan{reads: uint64(t.readsPerGroup()) * uint64(t.Groups), owners: owners, limit: t.highestLimit()}
	if p.limit == 0 {
		return p
	}
	p.needed = t.enoughOwners(p.limit)
	p.missing = max(0, p.needed-owners)
	if first := t.firstLimit(); first > 0 {
		if p.neededForFirstLimit = t.enoughOwners(first); owners >= p.neededForFirstLimit {
			p.limit = first
		}
	}
	return p
}

func (t *Terms) enoughOwners(limit uint32) int {
	k := t.readsPerGroup()
	if limit >= t.Groups {
		return k
	}
	return ownersFor(int64(k)*int64(t.Groups), limit) + k - 1
}

func ownersFor(reads int64, limit uint32) int { return int((reads + int64(limit) - 1) / int64(limit)) }

func (p plan) shortfall() string {
	return fmt.Sprintf("the job needs %d reads at no more than %d groups an owner, which takes %d owners; %d were seen in the last day, so %d more must enroll",
		p.reads, p.limit, p.needed, p.owners, p.missing)
}
