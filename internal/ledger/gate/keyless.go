package gate

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/ledger/custody"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// Without a job's secret a leader can neither judge its reports nor list its tasks. For the moment after an election, the letters
// that need it wait. But a machine has one letter open at a shard, so a secret that stays away would keep it from every job there.
// Such a job is therefore hidden: machines hear nothing of it, and forget their tasks. The kernel still has them,
// so if the secret comes back their counts differ, and they are sent again at no charge.

func (t *tenure) noteLacking(id ident.Job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.admissions[id]; a != nil {
		a.lacking = true
	}
}

// keyless lists the jobs that are hidden. The caller holds the lock.
func (t *tenure) keyless() (jobs []ident.Job) {
	if !t.admitting.Load() {
		return nil
	}
	for id, a := range t.admissions {
		if a.lacking && !a.done {
			jobs = append(jobs, id)
		}
	}
	return jobs
}

// awaitsSecret tells whether a request has a report on a job whose secret is still being fetched, and takes out those on hidden jobs.
// The vault would drop such a report as it does a forged one, and the machine would blame its placer and run the task again.
func (s *Shard) awaitsSecret(request *exchange.Request) (waits bool) {
	t := &s.tenure
	if !t.admitting.Load() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	request.Reports = slices.DeleteFunc(request.Reports, func(report exchange.Report) bool {
		a := t.admissions[report.Job]
		missing := a != nil && !a.done
		waits = waits || missing && !a.lacking
		return missing
	})
	return waits
}

func hideGrants(cleared *custody.Cleared, hidden []ident.Job) {
	if hidden == nil {
		return
	}
	for i := range cleared.Replies() {
		reply := &cleared.Replies()[i]
		reply.Grants = slices.DeleteFunc(reply.Grants, func(g kernel.Grant) bool { return slices.Contains(hidden, g.Order().ID) })
	}
}
