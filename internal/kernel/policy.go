package kernel

import (
	"iter"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// This file is all that a policy is handed. It sees values and copies, and writes only [Commands] and [Offer] lists.

// A View shows a shard, and cannot change it.
type View struct {
	shardReader
	k *Kernel
}

type shardReader interface {
	Version() uint64
	MergeCount() int
	Owner(ident.Enrollment) ident.Enrollment
	Merged(ident.Enrollment) bool
	Barred(ident.Enrollment) bool
	HasTags(ident.Enrollment, job.Tags) bool
	Machines() int
	Seq(ident.Machine) (seq uint64, barred bool)
}

// View returns a view that follows the shard.
func (k *Kernel) View() View { return View{k, k} }

// Holdings returns a machine's enrollment and the tasks that it holds.
func (v View) Holdings(id ident.Machine) (ident.Enrollment, []Held) {
	e, held := v.k.Holdings(id)
	return e, slices.Clone(held)
}

// Job returns one of the shard's jobs, if it has it.
func (v View) Job(id ident.Job) (JobView, bool) { return v.k.byID[id].View(), v.k.byID[id] != nil }

// Jobs returns the shard's jobs, oldest first.
func (v View) Jobs() (jobs []JobView) {
	for _, j := range v.k.jobs {
		jobs = append(jobs, j.View())
	}
	return jobs
}

// A JobView shows a job, and cannot change it. The methods that it does not declare are as on [Job].
type JobView struct {
	jobReader
	j *Job
}

type jobReader interface {
	Number() uint32
	Ended() bool
	Cancelled() (bool, string)
	Dealing() bool
	Settled() bool
	Inherited() bool
	Window() (cards, frontier uint32)
	FreshLeft() int
	Cards() int
	Findings() uint32
	MergeCount() int
	Doubted(Verdict) []ident.Task
	Overruns() []job.Overrun
	Exposures() iter.Seq[job.Exposure]
	Exposure(ident.Enrollment) uint32
	Admits(ident.Enrollment) bool
	Limit() uint32
	Verdict(ident.Task) Verdict
	Standing(ident.Task) Standing
	Pending(ident.Task) iter.Seq[ident.Enrollment]
	Awaits(ident.Enrollment, ident.Task) bool
	MayDraw(ident.Enrollment, ident.Task) bool
	Combinable(group uint32) bool
	Uncovered() uint32
	LeastResultBytes() int64
	StoredBytes() int64
}

// View returns a view that follows the job.
func (j *Job) View() JobView { return JobView{j, j} }

// Order returns the job as it was submitted, without its secret, and without the seed that would foretell its draws.
func (v JobView) Order() job.Order {
	order := *v.j.order
	if order.Seed, order.WrappedSecret = (ident.Hash{}), nil; order.Rerun != nil {
		order.Rerun = new(*order.Rerun)
	}
	return order
}

// Room is none for an owner who may not read the job.
func (v JobView) Room(e ident.Enrollment) uint32 {
	if !v.j.Admits(e) {
		return 0
	}
	return v.j.Room(e)
}

// Counts sums the job up.
func (v JobView) Counts() Counts { return v.j.counts }

// Note returns what the policy last left with the job.
func (v JobView) Note() []byte { return slices.Clone(v.j.note) }

// Inputs returns the groups under a combine.
func (v JobView) Inputs(combine ident.Task) []uint32 { return slices.Clone(v.j.Inputs(combine)) }

// FanIn is how many groups a reader of the task reads.
func (v JobView) FanIn(id ident.Task) int {
	if id.IsCombine() {
		return len(v.j.Inputs(id))
	}
	return 1
}

// Tickets is how many owners hold a ticket for the job's lots, and how many may.
func (v JobView) Tickets() (held, most int) { return len(v.j.tickets.Tickets()), v.j.tickets.Size() }

// HasTicket reports whether the enrollment's owner holds one.
func (v JobView) HasTicket(e ident.Enrollment) bool { return v.j.tickets.Has(e) }

// Holders yields the enrollments that hold one.
func (v JobView) Holders() iter.Seq[ident.Enrollment] { return slices.Values(v.j.tickets.Tickets()) }

// Listed returns the enrollments that the policy last listed, one for each owner.
func (v JobView) Listed() []ident.Enrollment { return slices.Clone(v.j.listed.Tickets()) }

// Named returns the owners who may take a task's further cards, in the seed's order.
func (v JobView) Named(id ident.Task) []ident.Enrollment { return slices.Clone(v.j.named.Get(id)) }

// WithoutKeys returns a copy whose grants only name their tasks.
func (o Outcome) WithoutKeys() Outcome {
	total := 0
	for i := range o.Replies {
		total += len(o.Replies[i].Grants)
	}
	grants := make([]Grant, 0, total)
	o.Replies = slices.Clone(o.Replies)
	for i := range o.Replies {
		first := len(grants)
		for _, grant := range o.Replies[i].Grants {
			grant.order, grant.inputs = nil, nil
			grants = append(grants, grant)
		}
		o.Replies[i].Grants = slices.Clip(grants[first:])
	}
	return o
}

// Commands is a list of those that a policy may give. Each method appends one. The zero value is empty.
type Commands struct{ list Entry }

// Decided appends a policy's commands.
func (e Entry) Decided(c Commands) Entry { return append(e, c.list...) }

// Empty reports whether the list has no command.
func (c Commands) Empty() bool { return len(c.list) == 0 }

// Size is how many bytes the list adds to an entry.
func (c Commands) Size() int { return len(c.list) }

// Reset returns an empty list that reuses the memory.
func (c Commands) Reset() Commands { return Commands{c.list[:0]} }

// SetLimit sets the most that an owner is dealt, up to what the job's terms allow.
func (c Commands) SetLimit(id ident.Job, limit uint32) Commands {
	return Commands{codec.AppendUint(c.list.about(opSetLimit, id), limit)}
}

// SetWindow sets how many cards the deck of fresh groups is kept at.
func (c Commands) SetWindow(id ident.Job, cards uint32) Commands {
	return Commands{codec.AppendUint(c.list.about(opSetWindow, id), cards)}
}

// SetReaders gives a task further cards, or withdraws them, until its readers and cards come to n.
// A draw turns a card into a reader, so the command means the same however many draws it crosses on its way.
func (c Commands) SetReaders(id ident.Job, task ident.Task, n uint8) Commands {
	return Commands{codec.AppendUint(codec.AppendUint(c.list.about(opSetReaders, id), task), n)}
}

// SetTickets sets how many of the last owners to draw a fresh card hold a ticket for the job's lots.
func (c Commands) SetTickets(id ident.Job, n uint32) Commands {
	return Commands{codec.AppendUint(c.list.about(opSetTickets, id), n)}
}

// List sets the enrollments, in ascending order, among which a listed [Lot] is drawn.
func (c Commands) List(id ident.Job, enrollments []ident.Enrollment) Commands {
	return Commands{codec.AppendList(c.list.about(opList, id), enrollments)}
}

// DrawLot names the owners who may take the further cards that a task has. Those named before are passed over.
func (c Commands) DrawLot(id ident.Job, task ident.Task, lot Lot) Commands {
	b := codec.AppendUint(codec.AppendUint(c.list.about(opDrawLot, id), task), lot.Names)
	return Commands{codec.AppendBool(codec.AppendUint(b, lot.LeastRoom), lot.Listed)}
}

// FormCombine makes a combine over accepted groups that are in none, and gives it a quorum of cards.
func (c Commands) FormCombine(id ident.Job, groups []uint32) Commands {
	return Commands{codec.AppendList(c.list.about(opFormCombine, id), groups)}
}

// Split retires a combine that has no result, and frees its groups for other combines.
func (c Commands) Split(id ident.Job, combine ident.Task) Commands {
	return Commands{codec.AppendUint(c.list.about(opSplit, id), combine)}
}

// GiveUp ends a task without a result.
func (c Commands) GiveUp(id ident.Job, task ident.Task, why exchange.Failure) Commands {
	return Commands{codec.AppendUint(codec.AppendUint(c.list.about(opGiveUp, id), task), why)}
}

// Cancel is [Entry.Cancel].
func (c Commands) Cancel(id ident.Job, reason string) Commands {
	return Commands{c.list.Cancel(id, reason)}
}

// SetNote keeps bytes with a job, for the next leader's policy. The kernel never reads them.
func (c Commands) SetNote(id ident.Job, note []byte) Commands {
	return Commands{codec.AppendBytes(c.list.about(opSetNote, id), note)}
}
