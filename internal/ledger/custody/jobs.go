package custody

import (
	"fmt"
	"sync"

	"capline/internal/core/job"
	"capline/internal/exchange"
	"capline/internal/ident"
	"capline/internal/keys"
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

// Genuine reports whether every input that a request's reports speak of is the customer's.
// No input of a job that is not admitted is.
func (v *Vault) Genuine(request *exchange.Request) bool {
	if len(request.Reports) == 0 {
		return true
	}
	schedules := v.jobs.get(request.Job)
	if schedules == nil {
		return false
	}
	schedule := schedules.Get().(*keys.Job)
	defer schedules.Put(schedule)
	for i := range request.Reports {
		if report := &request.Reports[i]; report.Witnessed() && !schedule.Genuine(report.Task.Index(), report.Witness) {
			return false
		}
	}
	return true
}

// Admitted reports whether the vault holds a job's secret.
func (v *Vault) Admitted(id ident.Job) bool { return v.jobs.get(id) != nil }
