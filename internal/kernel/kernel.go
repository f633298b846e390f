// Package kernel is the replicated state of one shard, and all that the cap, the one result and independence rest on.
//
// It draws cards and lots, checks the cap, charges, judges reports, applies merges and writes the transcript. What to deal,
// when, and to which machine is decided by a policy outside the log. The policy is handed only what is in policy.go: a [View]
// that it cannot change, and [Commands] and offers, of which one that is stale or illegal does nothing. The directory's news,
// machines' reports and the customer's answers are written by other code, and the kernel takes those to be what was said.
// So a policy that is wrong, or hostile, cannot pass the cap, let in an owner who is shut out, change a result or let an owner check itself.
// It can waste time and budget, give tasks up, and steer placement, all of it in the transcript.
//
// The argument, with the place where each step is kept. Those that are marked * also assert it, by [invariant].
//
// Cap. Keys are made only from a [Grant], and only [Kernel.grant]* makes one. It does so only for a task in which the
// machine's owner has an attempt. Only [Job.charge]* adds one that can be granted, after charging the owner for every group
// under the task that it has not read. A split and a rerun copy attempts that were charged before, a charged attempt is
// never removed, and a job that was dropped never opens again. So an owner's account is the number of distinct groups that it
// can read. A charge that would pass the limit is refused, and the limit never passes the cap. The only other change to an
// account is a recount from the attempts, as after a merge; an owner who is then over the cap gets no Grant again.
// [Kernel.follow] skips no merge. A Grant exists only in the outcome of a committed entry, so its charge is durable.
// Should the log go back in time even so, a machine that remembers more stops the shard by [Entry.Confront].
//
// Who may read. [Kernel.grant]* makes no Grant for an owner whom [Job.Admits] refuses, whether the task is a group or a combine,
// new or held already, and a job's parameters leave only with a Grant. That test goes by the job's order, which no command changes,
// and by the merges and tags that the shard has now. If a merge shows that such an owner has read, [Job.checkReaders] makes it a finding,
// unless [Job.noteLoss] and [Job.noteKey] show that it lacks only tags that it lost after its last key.
//
// One result. Only [Job.accept]* stores a result, and only for a task that is open. [Job.setVerdict]* never leads back to open.
// A large result is stored as a stub, whose digest pins its records, and [Job.accept]* takes it only with their location.
// That the records are durable there is the word of the code that writes reports, as it is that each voter sent them.
//
// Independence. An owner has at most one live attempt at a task, and so one vote, however many of its machines are handed
// the task: [Job.price] refuses it a second, and a merge voids all but one. The same two keep an owner from being on
// both sides of a combine, and from confirming a result that a combine has shown it.
//
// Held, never widened. The cap is in the job's order, which no command changes, and [Job.setLimit] keeps within it. When no
// owner has room for a card, a draw gives nothing and the card stays. Only a job that is [Job.Settled] finishes, so it
// then waits, or is cancelled, or names the tasks that were given up. An overrun or a dispute stops [Job.Dealing] until the
// customer answers that very finding, and an answer raises nothing. Putting the reason into words is left to the policy's side.
//
// Slices. A large job runs as several jobs here, on any shards, each with its own groups and a share of the cap. The directory binds them together
// only if the shares sum to at most the cap, and a share is in its order, so it never moves. All of the above holds for each slice, and votes and
// combines stay inside one. An owner who is within its share of every slice is therefore within the cap. A draw cannot take it over a share:
// only a merge can, or the charges that a rerun inherits. So a slice does not deal, and [Job.hears] sends no merged owner a key again,
// from its opening and from each merge until [Job.rule] has a ruling for just that many merges. The directory's leader makes that from every
// slice, running, ended or archived, once each has had those merges and all its earlier charges. It bars whoever is over a share or forbidden in any,
// and [Job.Admits] refuses those for good. So once every shard has applied a merge, which is when it is acknowledged, each slice either waits or has
// the bar. A leader that crashes leaves slices waiting, and the next bars the same owners for the cap, since their accounts no longer change.
// A ruling also bars a merged owner who is over a slice's limit, so that the slices' limits add up as their shares do.
// A bar is a finding, and holds the job, only for a forbidden reader or a total over the cap. model/slices.pml checks this.
// A slice finishes only when the directory says that all are settled, which it orders among the merges. So a merge finds every slice able to check again, or none.
//
// Placement. An offer of a fresh card names no card: that follows from the job's seed and the draws before it. Every other card
// goes only to an owner whom [Job.drawLot] has named by the seed, and nothing that a machine says enters into a lot. All of it
// is in the transcript, for the audit to replay. The policy is not shown the seed. It does choose the window, when a lot is
// drawn, the least room and whom to pass over, so the audit reports what came of those.
//
// The package has no I/O, clock, goroutine or dependence on map order, so replicas that apply the same entries agree.
package kernel

import (
	"slices"

	"capline/internal/base/sparse"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Kernel is one shard. The zero value has no jobs. It must not be copied once it has any.
type Kernel struct {
	// version is how far the shard has followed the directory, and epoch in which of its histories.
	version, epoch uint64
	roster         roster.Roster
	// barred and tags are indexed by enrollment, and machines by machine.
	barred   []bool
	tags     []job.Tags
	machines []machine
	// rolledBack: see rollback.go.
	rolledBack bool

	// jobs is in the order of opening, and so of number. opened counts every job that there has been.
	jobs     []*Job
	byNumber sparse.Map[uint32, *Job]
	opened   uint32
	// byID keeps a nil for each job that was dropped, so that none is opened twice.
	byID    map[ident.Job]*Job
	dropped []ident.Job

	// The rest is Apply's own. The first so many turns are waiting, or else the lots.
	out     outcomes
	turns   [turnsAhead]Turn
	waiting int
	lots    []dueLot
	trails  [2]trails
	// warmth takes what was read ahead, since a sum that went nowhere would not be read.
	warmth uint32
}

// follow applies news from the directory. Versions only rise, so an update that is repeated or late cannot lift a bar
// that came after it. One that would leave a gap, in the versions or in the merges, is refused whole.
func (k *Kernel) follow(update *feed.Update, dated bool) {
	if update.From > k.version || update.To < k.version || update.FirstMerge < 0 || update.FirstMerge > k.MergeCount() {
		return
	}
	// Bars and tags too many for one entry come ahead in parts, which leave the version as it is.
	for _, e := range update.Enrollments {
		k.barred = roster.Grow(k.barred, e.ID)
		k.barred[e.ID] = e.Barred
	}
	for _, m := range update.Machines {
		k.machine(m.ID).barred = m.Barred
	}
	k.retag(update.Tags, dated)
	if update.To == k.version {
		return
	}
	k.version, k.epoch = update.To, update.Epoch
	for _, j := range k.jobs {
		j.finishIf(slices.Contains(update.Finish, j.order.ID))
	}
	k.merge(k.jobs, update.Merges[min(k.MergeCount()-update.FirstMerge, len(update.Merges)):], update.MergeTags, false)
	for _, order := range update.Open {
		if _, known := k.byID[order.ID]; !known {
			k.opened++
			k.add(open(k, k.opened, order))
		}
	}
	for _, id := range update.Drop {
		k.drop(id)
	}
}

func (k *Kernel) add(j *Job) {
	k.jobs = append(k.jobs, j)
	k.byNumber.Set(j.number, j)
	k.know(j.order.ID, j)
}

func (k *Kernel) know(id ident.Job, j *Job) {
	if k.byID == nil {
		k.byID = map[ident.Job]*Job{}
	}
	k.byID[id] = j
}

func (k *Kernel) drop(id ident.Job) {
	j, known := k.byID[id]
	if j != nil {
		j.cancel(nil)
		k.jobs = slices.DeleteFunc(k.jobs, func(other *Job) bool { return other == j })
		k.byNumber.Delete(j.number)
		k.out.grants = nil // The rest of its array may point into the job.
	} else if known {
		return
	}
	k.dropped = append(k.dropped, id)
	k.know(id, nil)
}

// invariant stops the replica, before any key of the entry leaves, if a step of the package's argument does not hold.
// The kernel has no text, so the step is named by a type, which the panic prints.
func invariant[Step any](holds bool) {
	if !holds {
		panic(new(Step))
	}
}

// numbered returns the job with a number, or nil.
func (k *Kernel) numbered(number uint32) *Job { return k.byNumber.Get(number) }

// Version is the version of the directory that the shard has applied.
func (k *Kernel) Version() uint64 { return k.version }

// Epoch is the one that made that version, or zero if it is not known.
func (k *Kernel) Epoch() uint64 { return k.epoch }

// MergeCount is how many of the directory's merges the shard has applied.
func (k *Kernel) MergeCount() int { return len(k.roster.Merges()) }

// Owner returns the lowest enrollment that is one owner with e.
func (k *Kernel) Owner(e ident.Enrollment) ident.Enrollment { return k.roster.Owner(e) }

// Merged reports whether an enrollment has been in a merge.
func (k *Kernel) Merged(e ident.Enrollment) bool { return k.roster.Merged(e) }

// Barred reports whether an enrollment is suspended or revoked.
func (k *Kernel) Barred(e ident.Enrollment) bool { return roster.At(k.barred, e) }

// Job returns one of the shard's jobs, or nil.
func (k *Kernel) Job(id ident.Job) *Job { return k.byID[id] }

// Jobs returns the shard's jobs, oldest first. The caller must not change the list, or keep it.
func (k *Kernel) Jobs() []*Job { return k.jobs }
