package control

import (
	"context"
	"math"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Overview is what an operator who is not watching should be told of.
type Overview struct {
	// These count jobs. Unread ones could not be read in time, and are in no other count.
	Running, Held, Stalled, OverCap, Unread int
	// Excess has, for each job that is over the cap, the groups that its owners have read beyond it.
	Excess map[ident.Job]int
	// Customers are the active ones, with their quotas.
	Customers []api.Account
}

// Overview reads every job's status, as an operator's list of jobs does. It returns false unless this node leads the directory,
// and that is open.
func (s *Server) Overview(ctx context.Context) (o Overview, leading bool) {
	d, err := s.hosted.Leading()
	if err != nil || d.Closed() {
		return o, false
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	c := &caller{Server: s, directory: d, role: directory.Operator, seen: math.MaxUint64}
	ids := c.jobIDs(func(j *directory.Job) bool { return !j.Place.Gone() })
	type brief struct {
		state   job.State
		stalled bool
		excess  int
	}
	jobs, _ := eachJob(ctx, ids, func(ctx context.Context, id ident.Job) (b brief, _ error) {
		status, err := c.statusAfter(ctx, id, nil)
		for _, overrun := range status.Overruns {
			b.excess += max(1, len(overrun.Groups)-int(status.CapInForce()))
		}
		if err == nil {
			b.state, b.stalled = status.State, status.Stalled
		}
		return b, nil
	})
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	o.Excess = map[ident.Job]int{}
	for i, j := range jobs {
		if j.excess > 0 {
			o.Excess[ids[i]] = j.excess
		}
		count(&o.Running, j.state == job.Running)
		count(&o.Held, j.state == job.Held)
		count(&o.Stalled, j.stalled)
		count(&o.OverCap, j.excess > 0)
		count(&o.Unread, j.state == "")
	}
	d.Inspect(func(state *directory.State) {
		for i, account := range state.Accounts(directory.Customer) {
			if !account.Vacant() && account.Standing == directory.Active {
				o.Customers = append(o.Customers, api.Account{ID: uint32(i + 1), Name: account.Name})
			}
		}
	})
	c.Room.AddQuotas(c.directory, o.Customers)
	return o, true
}
