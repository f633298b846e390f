package backup

import (
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
)

// A shardCopy is a shard's state that no replica keeps.
type shardCopy struct {
	*migrate.Machine
	kernel *kernel.Kernel
}

func newShardCopy() shardCopy {
	k := new(kernel.Kernel)
	return shardCopy{migrate.Shard(k), k}
}

func emptyShard() shardCopy {
	state := newShardCopy()
	state.Convert()
	return state
}

// aheadOf reports whether the shard has heard of a merge or a job that the directory lacks.
func (s shardCopy) aheadOf(d *directory.State) bool {
	unknown := func(j *kernel.Job) bool { return !d.Knows(j.Order().ID) }
	// The directory's log may end with a merge that was never committed, where the shard has another.
	unheard := func(merge roster.Merge) bool {
		return slices.ContainsFunc(merge, func(e ident.Enrollment) bool { return s.kernel.Owner(e) != s.kernel.Owner(merge[0]) })
	}
	count := s.kernel.MergeCount()
	return count > len(d.Merges()) || slices.ContainsFunc(d.Merges()[:count], unheard) || slices.ContainsFunc(s.kernel.Jobs(), unknown)
}

// isBehind reports whether another copy of the same shard has something that this one lacks.
func (s shardCopy) isBehind(other shardCopy) bool {
	return s.kernel.Version() < other.kernel.Version() || slices.ContainsFunc(other.kernel.Jobs(), func(theirs *kernel.Job) bool {
		own := s.kernel.Job(theirs.Order().ID)
		return own != nil && workOf(own) < workOf(theirs)
	})
}

func workOf(j *kernel.Job) uint64 { return directory.Work(new(jobstatus.Of(j))) }
