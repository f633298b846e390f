package custody

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"capline/internal/base/erase"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
)

// ErrNotAdmitted tells that a job's secret is not in memory: it has ended, its shard has moved, or Admit has yet to succeed.
var ErrNotAdmitted = errors.New("this ledger does not hold the job's secret")

// An admitted job has key schedules, which hold its secret and, in a rerun, its input's.
type admitted struct {
	// spare serves a job that one goroutine uses at a time. A pool alone would make a schedule
	// for each processor that meets the job, and again after collections. See journal/cost-of-a-small-job.md.
	spare    atomic.Pointer[keys.Job]
	more     sync.Pool
	function spec.Spec
	params   []byte
}

// borrow returns a schedule that is the caller's alone, until giveBack.
func (a *admitted) borrow() *keys.Job {
	if schedule := a.spare.Swap(nil); schedule != nil {
		return schedule
	}
	return a.more.Get().(*keys.Job)
}

func (a *admitted) giveBack(schedule *keys.Job) {
	if !a.spare.CompareAndSwap(nil, schedule) {
		a.more.Put(schedule)
	}
}

// jobCache holds the running jobs by ident.Job.
type jobCache struct{ schedules sync.Map }

// get returns nil for a job that is not admitted.
func (c *jobCache) get(id ident.Job) *admitted {
	stored, _ := c.schedules.Load(id)
	found, _ := stored.(*admitted)
	return found
}

// Admit unwraps a running job's secret with its key from the blob store, and keeps it until Forget.
func (v *Vault) Admit(ctx context.Context, order *job.Order) (err error) {
	erase.After(func() { err = v.admit(ctx, order) })
	return err
}

func (v *Vault) admit(ctx context.Context, order *job.Order) error {
	secrets, err := v.unwrap(ctx, order)
	if err != nil {
		return err
	}
	params, err := v.readParams(ctx, order)
	if err != nil {
		return err
	}
	schedule := func() (made any) {
		erase.After(func() { made = secrets[0].RerunKeys(secrets[len(secrets)-1]) })
		return made
	}
	v.jobs.schedules.Store(order.ID, &admitted{more: sync.Pool{New: schedule}, function: order.Terms.Function, params: params})
	return nil
}

// Forget drops the secret of a job that has ended, or that this node no longer leads.
func (v *Vault) Forget(id ident.Job) {
	_, held := v.jobs.schedules.LoadAndDelete(id)
	if held {
		erase.Dropped()
	}
}
