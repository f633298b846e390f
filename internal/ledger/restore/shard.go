package restore

import (
	"fmt"
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/migrate"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Shard is a shard's state that no replica keeps.
type Shard struct {
	*migrate.Machine
	Kernel *kernel.Kernel
}

// NewShard returns one to load a snapshot or a log into.
func NewShard() Shard {
	k := new(kernel.Kernel)
	return Shard{migrate.Shard(k), k}
}

// AheadOf reports whether the shard has heard of a merge or a job that the directory lacks.
func (s Shard) AheadOf(d *directory.State) bool {
	unknown := func(j *kernel.Job) bool { return !d.Knows(j.Order().ID) }
	// The directory's log may end with a merge that was never committed, where the shard has another.
	unheard := func(merge roster.Merge) bool {
		return slices.ContainsFunc(merge, func(e ident.Enrollment) bool { return s.Kernel.Owner(e) != s.Kernel.Owner(merge[0]) })
	}
	count := s.Kernel.MergeCount()
	return count > len(d.Merges()) || slices.ContainsFunc(d.Merges()[:count], unheard) || slices.ContainsFunc(s.Kernel.Jobs(), unknown)
}

// IsBehind reports whether another copy of the same shard has something that this one lacks.
func (s Shard) IsBehind(other Shard) bool {
	return s.Kernel.Version() < other.Kernel.Version() || slices.ContainsFunc(other.Kernel.Jobs(), func(theirs *kernel.Job) bool {
		own := s.Kernel.Job(theirs.Order().ID)
		return own != nil && WorkOf(own) < WorkOf(theirs)
	})
}

// WorkOf measures how far a copy of a job has got.
func WorkOf(j *kernel.Job) uint64 { return directory.Work(new(jobstatus.Of(j))) }

// FromLogs is the origin of what is read from a store. A log has no dates, and a copy of a store may be of any age.
const FromLogs = "the logs in the blob store"

// EndJobs cancels those that are running or held, since any copy may lack their last charges. d must have been read after the shard.
func (s Shard) EndJobs(d *directory.State, group ident.Shard, origin string) {
	update := unbarStrangers(d, s.Kernel)
	update.Tags = tagsLostSince(d, group, s.Kernel)
	reason := fmt.Sprintf(job.RestoredFrom+" of %s. The results that it had are kept. What owners read later was within the cap, but is not on this record", origin)
	s.Kernel.Apply(kernel.NewEntry(nil).Follow(update).CancelAll(reason), false)
}

// unbarStrangers lifts a shard's bars on machines that its directory never knew, whose numbers will be given again.
func unbarStrangers(d *directory.State, shard *kernel.Kernel) *feed.Update {
	update := &feed.Update{From: shard.Version(), To: shard.Version()}
	for id := ident.Machine(len(d.Machines()) + 1); int(id) <= shard.Machines(); id++ {
		if _, barred := shard.Seq(id); barred {
			update.Machines = append(update.Machines, feed.Machine{ID: id})
		}
	}
	return update
}

// tagsLostSince lets the jobs of a shard that is behind the directory date those losses after every key that they know of.
// A merge would otherwise take a lawful read for a forbidden one. Gains are left out, since they may have come after a merge.
func tagsLostSince(d *directory.State, group ident.Shard, shard *kernel.Kernel) (lost []feed.Tagged) {
	for _, news := range d.Update(group, shard.Version()).Tags {
		news.IDs = slices.DeleteFunc(news.IDs, func(e ident.Enrollment) bool {
			return !slices.ContainsFunc(shard.Jobs(), func(j *kernel.Job) bool {
				required := j.Order().Terms.Readers.Require
				return !j.Ended() && !news.Tags.HasAll(required) && shard.HasTags(e, required)
			})
		})
		if len(news.IDs) > 0 {
			lost = append(lost, news)
		}
	}
	return lost
}
