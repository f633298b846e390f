package custody

import (
	"context"
	"errors"
	"sync"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// ErrNotAdmitted tells that a job's secret is not in memory: it has ended, its shard has moved, or Admit has yet to succeed.
var ErrNotAdmitted = errors.New("this ledger does not hold the job's secret")

// jobCache holds the unwrapped secrets of running jobs by ident.Job, as a pool of key schedules for each that Wrap was given.
type jobCache struct{ schedules sync.Map }

// get returns the schedules of a job's own secret, or nil.
func (c *jobCache) get(id ident.Job) *sync.Pool {
	if pools, admitted := c.schedules.Load(id); admitted {
		return pools.([]*sync.Pool)[0]
	}
	return nil
}

// Admit unwraps a running job's secret with its key from the blob store, and keeps it until Forget.
func (v *Vault) Admit(ctx context.Context, order *job.Order) error {
	secrets, err := v.unwrap(ctx, order)
	if err != nil {
		return err
	}
	pools := make([]*sync.Pool, len(secrets))
	for i, secret := range secrets {
		pools[i] = &sync.Pool{New: func() any { return secret.Keys() }}
	}
	v.jobs.schedules.Store(order.ID, pools)
	return nil
}

// Forget drops the secret of a job that has ended, or that this node no longer leads.
func (v *Vault) Forget(id ident.Job) { v.jobs.schedules.Delete(id) }

// Sift removes the reports whose input was not the customer's, or whose job is not admitted.
// It then marks the request as spent, so that those tasks are sent again free and nothing is disowned.
// It returns how many it removed.
func (v *Vault) Sift(request *exchange.Request) int {
	sent := len(request.Reports)
	if sent == 0 {
		return 0
	}
	kept := request.Reports[:0]
	if schedules := v.jobs.get(request.Job); schedules != nil {
		schedule := schedules.Get().(*keys.Job)
		for _, report := range request.Reports {
			if !report.Witnessed() || schedule.Genuine(report.Task.Index(), report.Witness) {
				kept = append(kept, report)
			}
		}
		schedules.Put(schedule)
	}
	if request.Reports = kept; len(kept) < sent {
		request.Seq = 0
	}
	return sent - len(kept)
}
