package custody

import (
	"cmp"
	"slices"

	"capline/internal/base/paged"
	"capline/internal/base/sparse"
	"capline/internal/kernel"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// catchUpStep is how many earlier attempts the books take in after each entry, which is about a millisecond's work.
const catchUpStep = 1 << 15

// Books are a leader's second opinion on the cap. They never read the kernel's accounts. They keep each job's cap as they first saw it,
// and their own set of who has had which group, from the grants on their way to release, and refuse a reply that would make it too large.
//
// What was given out before a change of leader, or a merge, is taken in from the kernel's attempts over the next entries.
// Until then the set is too small, so it refuses nothing that is right.
type Books struct {
	merges int
	jobs   map[uint32]*book
	// caps has those of the shard's jobs, as of version.
	caps    map[ident.Job]uint32
	version uint64
}

// A book is the set of one job.
type book struct {
	job *kernel.Job
	cap uint32
	// readers is indexed by group, and counts by owner. overflow has the further readers of groups that have many.
	readers  paged.List[readers]
	overflow paged.List[readers]
	counts   sparse.Table[ident.Enrollment]
	// The attempts from next up to end have yet to be taken in.
	next, end int
}

type readers struct {
	owners [4]ident.Enrollment
	// more is one more than a place in overflow, or zero.
	more uint32
}

// Cleared is a committed entry's outcome that the books have seen. Only Clear makes one that is not empty.
type Cleared struct {
	replies []kernel.Reply
	// refused lists the replies that would take an owner past the cap.
	refused []int
}

// Replies returns one for each of the entry's turns.
func (c *Cleared) Replies() []kernel.Reply { return c.replies }

// Clear enters an entry's grants in the books. It must run right after that entry has applied to k.
func (b *Books) Clear(applied replica.Applied[kernel.Outcome], k *kernel.Kernel) Cleared {
	if b.jobs == nil || b.merges != k.MergeCount() {
		b.jobs, b.merges = map[uint32]*book{}, k.MergeCount()
	}
	if b.caps == nil || b.version != k.Version() {
		b.copyCaps(k)
	}
	cleared := Cleared{replies: applied.Outcome().Replies}
	for i := range cleared.replies {
		if !b.enter(k, &cleared.replies[i]) {
			cleared.refused = append(cleared.refused, i)
		}
	}
	left := catchUpStep
	for number, bk := range b.jobs {
		if bk.job.Ended() {
			delete(b.jobs, number)
		}
		for ; bk.next < bk.end && left > 0; bk.next++ {
			e, task := bk.job.Attempt(bk.next)
			left -= bk.add(k.Owner(e), task)
		}
	}
	return cleared
}

func (b *Books) copyCaps(k *kernel.Kernel) {
	caps := map[ident.Job]uint32{}
	for _, j := range k.Jobs() {
		caps[j.Order().ID] = cmp.Or(b.caps[j.Order().ID], j.Order().Terms.Cap)
	}
	b.caps, b.version = caps, k.Version()
}

func (b *Books) enter(k *kernel.Kernel, reply *kernel.Reply) (within bool) {
	var bk *book
	for i := range reply.Grants {
		grant := &reply.Grants[i]
		machine, enrollment := grant.To()
		if grant.Order() == nil || machine != reply.Machine || enrollment != reply.Enrollment {
			return false
		}
		if bk == nil || bk.job.Number() != grant.Held().Job {
			if bk = b.bookOf(k, grant); bk == nil {
				return false
			}
		}
		owner := k.Owner(enrollment)
		bk.add(owner, grant.Held().Task)
		if bk.counts.Get(owner) > bk.cap {
			return false
		}
	}
	return true
}

func (b *Books) bookOf(k *kernel.Kernel, grant *kernel.Grant) *book {
	number := grant.Held().Job
	if j := k.Job(grant.Order().ID); b.jobs[number] == nil && j != nil {
		b.jobs[number] = &book{job: j, cap: b.caps[j.Order().ID], end: j.Attempts()}
	}
	return b.jobs[number]
}

// add enters the groups under a task, and returns how many they are.
func (bk *book) add(owner ident.Enrollment, task ident.Task) int {
	if !task.IsCombine() {
		bk.addGroup(owner, task.Index())
		return 1
	}
	groups := bk.job.Inputs(task)
	for _, group := range groups {
		bk.addGroup(owner, group)
	}
	return len(groups)
}

func (bk *book) addGroup(owner ident.Enrollment, group uint32) {
	for bk.readers.Len() <= int(group) {
		bk.readers.Append(readers{})
	}
	for r := bk.readers.At(int(group)); !slices.Contains(r.owners[:], owner); r = bk.overflow.At(int(r.more) - 1) {
		if free := slices.Index(r.owners[:], 0); free >= 0 {
			r.owners[free] = owner
			bk.counts.Add(owner, 1)
			return
		}
		if r.more == 0 {
			r.more = uint32(bk.overflow.Len()) + 1
			bk.overflow.Append(readers{})
		}
	}
}
