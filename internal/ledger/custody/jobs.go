package custody

import (
	"fmt"
	"sync"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// jobCache holds the unwrapped secrets of running jobs, as pools of key schedules by ident.Job.
type jobCache struct{ schedules sync.Map }

func (v *Vault) unwrap(order *job.Order) (*sync.Pool, error) {
	plain, err := v.wrapper.Open(nil, nil, order.WrappedSecret, order.ID[:])
	if err != nil || len(plain) != len(keys.JobSecret{}) {
		return nil, fmt.Errorf("the secret of job %s does not open under this cluster's key", order.ID)
	}
	secret := keys.JobSecret(plain)
	return &sync.Pool{New: func() any { return secret.Keys() }}, nil
}

func (c *jobCache) get(id ident.Job) *sync.Pool {
	pool, _ := c.schedules.Load(id)
	schedules, _ := pool.(*sync.Pool)
	return schedules
}

// Admit unwraps a running job's secret, and keeps it until Forget.
func (v *Vault) Admit(order *job.Order) error {
	schedules, err := v.unwrap(order)
	if err == nil {
		v.jobs.schedules.Store(order.ID, schedules)
	}
	return err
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
