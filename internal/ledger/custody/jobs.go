package custody

import (
	"context"
	"errors"
	"sync"

	"capline/internal/base/erase"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// ErrNotAdmitted tells that a job's secret is not in memory: it has ended, its shard has moved, or Admit has yet to succeed.
var ErrNotAdmitted = errors.New("this ledger does not hold the job's secret")

// An admitted job has a pool of key schedules, which hold its secret and, in a rerun, its input's.
type admitted struct {
	sync.Pool
	function spec.Spec
	params   []byte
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
	v.jobs.schedules.Store(order.ID, &admitted{sync.Pool{New: schedule}, order.Terms.Function, params})
	return nil
}

// Forget drops the secret of a job that has ended, or that this node no longer leads.
func (v *Vault) Forget(id ident.Job) {
	_, held := v.jobs.schedules.LoadAndDelete(id)
	if held {
		erase.Dropped()
	}
}
