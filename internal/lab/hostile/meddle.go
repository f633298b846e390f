package hostile

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// scribble writes over all that the policy's view hands out. If any of it is the kernel's own, the replicas then differ.
func (r *Rig) scribble() {
	view := r.Kernel.View()
	for id := range ident.Machine(view.Machines()) {
		_, held := view.Holdings(id)
		clear(held)
	}
	jobs := view.Jobs()
	for _, j := range jobs {
		order := j.Order()
		demand(order.Seed == ident.Hash{}, "placement: the policy is shown the seed")
		order.Terms.Cap++
		if order.Rerun != nil {
			*order.Rerun = job.Rerun{}
		}
		clear(j.Note())
		clear(j.Listed())
		for _, overrun := range j.Overruns() {
			clear(overrun.Enrollments)
			clear(overrun.Groups)
		}
		for n := range j.Counts().Combines {
			clear(j.Inputs(ident.CombineTask(n)))
			clear(j.Named(ident.CombineTask(n)))
		}
	}
	clear(jobs)
}

// scribbleOn writes over the policy's copy of an outcome, before the rig checks the original.
func scribbleOn(outcome kernel.Outcome) {
	for _, reply := range outcome.Replies {
		for _, grant := range reply.Grants {
			demand(grant.Order() == nil && grant.Inputs() == nil, "the policy is shown what keys are made from")
		}
		clear(reply.Grants)
	}
	clear(outcome.Replies)
}

// skipMerge sends news that lacks the directory's next merge. The kernel must not take the shard to be up to date.
func (r *Rig) skipMerge() {
	r.Apply(kernel.Entry(nil).Follow(&feed.Update{
		From: r.version, To: r.version + 1, FirstMerge: r.Kernel.MergeCount() + 1, Merges: []roster.Merge{{1, 2}},
	}))
	r.sent = r.sent[:len(r.sent)-1]
	demand(r.Kernel.Version() == r.version, "cap: the shard has moved on past a merge that it lacks")
}

// refund drops a run, restarts a replica, and opens the run again, which would give every owner a fresh budget.
func (r *Rig) refund(run *Run) {
	order := *run.Job.Order()
	r.follow(&feed.Update{Drop: []ident.Job{run.ID}})
	r.crash()
	r.crash()
	r.follow(&feed.Update{Open: []job.Order{order}})
	demand(r.Kernel.Job(run.ID) == nil && r.follower.Job(run.ID) == nil, "cap: a job that was dropped has opened again")
	r.Runs = slices.DeleteFunc(r.Runs, func(other *Run) bool { return other == run })
}
