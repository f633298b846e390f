// Package kernel1 is the kernel of release 59ac79b, as far as its stored state depends on it. It is frozen.
//
// It replays that release's entries, in which retries and combines were drawn from decks and a failure left its owner a vote.
// It takes over from the releases before it through [Kernel.Assemble], and gives way to today's through [Kernel.HandOn].
package kernel1

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A Kernel is one shard. The zero value has no jobs. It must not be copied once it has any.
type Kernel struct {
	// version is how far the shard has followed the directory.
	version uint64
	roster  roster.Roster
	// barred is indexed by enrollment, and machines by machine.
	barred   []bool
	machines []machine

	// jobs is in the order of opening, and so of number. opened counts every job that there has been.
	jobs   []*Job
	opened uint32
	byID   map[ident.Job]*Job

	// Granted, if set, hears of every task whose keys went out.
	Granted func(ident.Machine, Held)
}

// follow applies news from the directory. Versions only rise, so an update that is repeated or late cannot open
// a job a second time, with a fresh budget, or lift a bar that came after it.
func (k *Kernel) follow(update *feed.Update) {
	if update.From > k.version || update.To < k.version {
		return
	}
	// Bars too many for one entry come ahead in parts, which leave the version as it is.
	for _, e := range update.Enrollments {
		k.barred = roster.Grow(k.barred, e.ID)
		k.barred[e.ID] = e.Barred
	}
	for _, m := range update.Machines {
		k.machine(m.ID).barred = m.Barred
	}
	if update.To == k.version {
		return
	}
	k.version = update.To
	for i, merge := range update.Merges {
		if update.FirstMerge+i == len(k.roster.Merges()) {
			k.roster.Merge(merge)
			for _, j := range k.jobs {
				j.applyMerge()
			}
		}
	}
	for _, order := range update.Open {
		if k.byID[order.ID] == nil {
			k.opened++
			k.add(open(k, k.opened, order))
		}
	}
	for _, id := range update.Drop {
		k.drop(id)
	}
}

func (k *Kernel) add(j *Job) {
	if k.byID == nil {
		k.byID = map[ident.Job]*Job{}
	}
	k.jobs, k.byID[j.order.ID] = append(k.jobs, j), j
}

func (k *Kernel) drop(id ident.Job) {
	j := k.byID[id]
	if j == nil {
		return
	}
	j.cancel(nil)
	delete(k.byID, id)
	k.jobs = slices.DeleteFunc(k.jobs, func(other *Job) bool { return other == j })
}

// numbered returns the job with a number, or nil.
func (k *Kernel) numbered(number uint32) *Job {
	low, high := 0, len(k.jobs)
	for low < high {
		if middle := (low + high) / 2; k.jobs[middle].number < number {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low < len(k.jobs) && k.jobs[low].number == number {
		return k.jobs[low]
	}
	return nil
}

// Version is the version of the directory that the shard has applied.
func (k *Kernel) Version() uint64 { return k.version }

// MergeCount is how many of the directory's merges the shard has applied.
func (k *Kernel) MergeCount() int { return len(k.roster.Merges()) }

// Barred reports whether an enrollment is suspended or revoked.
func (k *Kernel) Barred(e ident.Enrollment) bool { return int(e) < len(k.barred) && k.barred[e] }

// Jobs returns the shard's jobs, oldest first. The caller must not change the list, or keep it.
func (k *Kernel) Jobs() []*Job { return k.jobs }
