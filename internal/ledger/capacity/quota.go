package capacity

import (
	"cmp"
	"maps"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// sharedPercent of the room for jobs is divided among the customers that want it. The rest lets a newcomer start at once.
	sharedPercent = 90
	// wantingFor is how long a customer that was crowded out keeps its share, so that room which comes free is left for it.
	wantingFor = time.Hour
	// waitingFor stands in for it while other submits settle, and lasts until the one that waits is next judged.
	waitingFor = time.Second
	// burstWithin is how long after a customer's last new ticket its jobs that are not bound may be a burst that is still opening.
	burstWithin   = 30 * time.Second
	defaultStored = 4 << 40
	// maxUnsubmitted bounds what a customer stores outside its quota: the header and module of each job that is not bound.
	maxUnsubmitted = 1000
)

// A use is what some jobs take. Only those in the ledgers count as jobs.
type use struct{ jobs, memory, stored int64 }

func (u use) plus(other use, times int64) use {
	return use{u.jobs + times*other.jobs, u.memory + times*other.memory, u.stored + times*other.stored}
}

// useOf is what a job, or some of its slices, take while they are in the ledgers. A reservation stands for the archive to come.
func useOf(orders ...*job.Order) (sum use) {
	for _, order := range orders {
		memory := order.Reservation()
		sum = sum.plus(use{1, memory, order.UploadedBytes() + memory + order.StoredRoom()}, 1)
	}
	return sum
}

// An accounting is what every customer uses at one moment. It is valid only while its state does not change.
type accounting struct {
	state *directory.State
	// uses leaves out the jobs that have left the ledgers.
	uses map[uint32]use
	// wanting has the customers that divide shared between them, and taken is what they use.
	wanting       map[uint32]bool
	shared, taken use
	crowdedOut    map[uint32]time.Time
	lists         map[uint32]listUse
}

func (r *Room) accounting(state *directory.State, now time.Time) accounting {
	a := accounting{state: state, uses: maps.Clone(r.binding), wanting: map[uint32]bool{}, crowdedOut: r.crowdedOut, lists: r.lists}
	a.shared.jobs = directory.MaxLiveJobs / 100 * sharedPercent
	for j := range state.LiveJobs() {
		a.uses[j.Customer] = a.uses[j.Customer].plus(useOf(&j.Order), 1)
	}
	maps.DeleteFunc(r.crowdedOut, func(_ uint32, until time.Time) bool { return now.After(until) })
	for customer := range r.crowdedOut {
		a.wanting[customer] = true
	}
	for customer, u := range a.uses {
		a.wanting[customer], a.taken = true, a.taken.plus(u, 1)
	}
	for _, node := range state.Layout().Nodes {
		if !node.Leaving {
			a.shared.memory += r.limitOf(node.ID) / int64(state.Layout().Replicas) / 100 * sharedPercent
		}
	}
	return a
}

// keepShare is for a customer that finds no room. It is not refused while other submits settle, and a stream of
// those may never pause, so its share is kept while it waits too.
func (r *Room) keepShare(customer uint32, now time.Time) {
	until := now.Add(wantingFor)
	if len(r.binding) > 0 {
		until = now.Add(waitingFor)
	}
	if until.After(r.crowdedOut[customer]) {
		r.crowdedOut[customer] = until
	}
}

func (a accounting) usedBy(customer uint32) use {
	return a.uses[customer].plus(use{stored: a.state.StoredBy(customer) + a.lists[customer].bytes}, 1)
}

// quotaOf returns the most that a customer may use. By default that is an equal share, or all that the others leave if that is more.
// A burst then waits its turn in the shards, which divide the fleet by customer, and not by job.
func (a accounting) quotaOf(customer uint32) use {
	sharers := int64(len(a.wanting))
	if !a.wanting[customer] {
		sharers++
	}
	share := use{jobs: max(1, a.shared.jobs/sharers), memory: a.shared.memory / sharers}
	left := a.shared.plus(a.taken, -1).plus(a.uses[customer], 1)
	for other := range a.crowdedOut {
		if owed := share.plus(a.uses[other], -1); other != customer {
			left = left.plus(use{jobs: max(0, owed.jobs), memory: max(0, owed.memory)}, -1)
		}
	}
	set := a.state.Quota(customer)
	return use{max(share.jobs, left.jobs), cmp.Or(set.Memory, max(share.memory, left.memory)), cmp.Or(set.Stored, defaultStored)}
}

func (a accounting) refusal(customer uint32, needed use) error {
	used, quota := a.usedBy(customer), a.quotaOf(customer)
	switch after := used.plus(needed, 1); {
	case needed.stored <= quota.stored && needed.stored+a.lists[customer].bytes > quota.stored:
		return api.Errorf(api.Refused, "the job would store up to %s, and the lists of the documents that you have sent, which outlast their jobs, have %s of your quota of %s: "+
			"ask the operator to raise the quota", size(needed.stored), size(a.lists[customer].bytes), size(quota.stored))
	case after.stored > quota.stored:
		return api.Errorf(api.Refused, "the job would store up to %s, and your other jobs have %s of your quota of %s: "+
			"delete jobs that you no longer need, or ask the operator to raise the quota", size(needed.stored), size(used.stored), size(quota.stored))
	case after.memory > quota.memory:
		return api.Errorf(api.Refused, "your quota has no room for the job now: it needs %s of the ledgers' memory, and your running jobs have %s of your %s. "+
			"Submit again when jobs have ended, or ask the operator to raise the quota", size(needed.memory), size(used.memory), size(quota.memory))
	case after.jobs > quota.jobs:
		return api.Errorf(api.Refused, "the cluster's %d places for jobs are nearly full, and your %d are your share: submit again when some have ended", directory.MaxLiveJobs, used.jobs)
	}
	return nil
}

// AllowTicket counts a job among its customer's that are not bound, unless those are too many.
func (r *Room) AllowTicket(d *dirlog.Log, customer uint32, id ident.Job) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.Inspect(func(state *directory.State) { err = r.ticket(state, customer, id, time.Now()) })
	return err
}

// ForgetTicket stops counting a job that the directory will never know.
func (r *Room) ForgetTicket(customer uint32, id ident.Job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.ticketed[customer], id)
}

func (r *Room) ticket(state *directory.State, customer uint32, id ident.Job, now time.Time) error {
	if r.ticketed[customer] == nil {
		r.ticketed[customer] = map[ident.Job]bool{}
	}
	jobs := r.ticketed[customer]
	if jobs[id] || state.Knows(id) {
		return nil
	}
	if len(jobs) >= maxUnsubmitted {
		maps.DeleteFunc(jobs, func(id ident.Job, _ bool) bool { return state.Knows(id) })
	}
	if len(jobs) >= maxUnsubmitted {
		code := api.Refused
		if now.Sub(r.lastTicket[customer]) < burstWithin {
			code = api.Unavailable // The client waits, and asks again.
		}
		return api.Errorf(code, "you have begun %d jobs that were never admitted, which is the limit: "+
			"carry on with some of those, or wait for the cluster to remove them after a week", len(jobs))
	}
	jobs[id], r.lastTicket[customer] = true, now
	return nil
}

// AddQuotas adds to a list of customers what each uses and may use.
func (r *Room) AddQuotas(d *dirlog.Log, customers []api.Account) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.Inspect(func(state *directory.State) {
		a := r.accounting(state, time.Now())
		for i := range customers {
			used, quota := a.usedBy(customers[i].ID), a.quotaOf(customers[i].ID)
			customers[i].Share = max(1, state.Quota(customers[i].ID).Share)
			customers[i].Memory, customers[i].Stored = &api.Usage{Used: used.memory, Quota: quota.memory}, &api.Usage{Used: used.stored, Quota: quota.stored}
		}
	})
}
