package control

import (
	"context"
	"fmt"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	measureEvery   = 250 * time.Millisecond
	measureTimeout = time.Second
)

// A usage is the memory that one shard's jobs take, as its leader finds it.
type usage struct {
	// Node is that leader, and Memory all that it has.
	Node   layout.NodeID
	Memory int64
	// All is Running, and the ended jobs that are not archived yet.
	Running, All load
	// Excess sums what jobs take beyond their reservations, and Worst is the running job with the most of it.
	Excess int64
	Worst  overgrown
}

// unanswered is what to assume of a shard that no longer answers. Its replicas still hold its jobs, but none can be cancelled.
// They count as ended, or jobs on other shards would be cancelled in their place.
func (u usage) unanswered() usage {
	u.Running, u.Worst = load{}, overgrown{}
	return u
}

// An overgrown job takes more memory than it reserved.
type overgrown struct {
	Job             ident.Job
	Shard           ident.Shard
	Bytes, Reserved int64
}

func (o overgrown) excess() int64 { return o.Bytes - o.Reserved }

var usageRPC = rpc[ident.Shard, usage]("/v1/control/usage")

func (s *Server) serveUsage(ctx context.Context, id ident.Shard) (usage, error) {
	sh, err := s.leadingShard(id)
	if err != nil {
		return usage{}, err
	}
	leader, _ := sh.Leader()
	u := usage{Node: layout.NodeID(leader.Node), Memory: s.Memory}
	err = sh.Do(ctx, nil, func(state *kernel.Kernel, _ *policy.Policy) {
		for _, j := range state.Jobs() {
			o := overgrown{j.Order().ID, id, j.Bytes(), j.Order().Terms.Reservation()}
			u.All, u.Excess = u.All.plusJob(o.Bytes), u.Excess+max(0, o.excess())
			if j.Ended() {
				continue
			}
			if u.Running = u.Running.plusJob(o.Bytes); o.excess() > u.Worst.excess() {
				u.Worst = o
			}
		}
	})
	return u, err
}

// watchMemory cancels jobs whose results would otherwise kill the ledgers, for as long as this node leads the directory.
// A hold would not do: it frees nothing, and the hands that are out would still bring their results.
func (s *Server) watchMemory(ctx context.Context, d *localDirectory) {
	for wait := time.Duration(0); sleep.For(ctx, wait); {
		var current layout.Layout
		d.inspect(func(state *directory.State) { current = state.Layout() })
		var wg sync.WaitGroup
		for _, id := range current.ReadyShards() {
			wg.Go(func() { s.measure(ctx, id) })
		}
		wg.Wait()
		wait = measureEvery
		if worst, found := s.room.mustShed(current); found && s.shed(ctx, worst) {
			wait = 0
		}
	}
}

func (s *Server) measure(ctx context.Context, id ident.Shard) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	u, err := usageRPC.call(ctx, s.Mesh, id, id)
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if err == nil {
		s.room.memory[u.Node] = u.Memory
	} else {
		u = s.room.usage[id].unanswered()
	}
	s.room.usage[id] = u
}

// mustShed returns the job that is furthest past its reservation, among those on a node that is short of memory.
func (r *room) mustShed(current layout.Layout) (worst overgrown, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	running, all := map[layout.NodeID]load{}, map[layout.NodeID]load{}
	for _, group := range current.Groups {
		for _, node := range group.Members {
			running[node], all[node] = running[node].plus(r.usage[group.ID].Running), all[node].plus(r.usage[group.ID].All)
		}
	}
	for _, group := range current.Groups {
		o := r.usage[group.ID].Worst
		for _, node := range group.Members {
			// A job that is small, or only a little over, is not made to pay for one that is already on its way out.
			short := running[node].peak() > r.percentOf(node, shedPercent) ||
				all[node].peak() > r.percentOf(node, brimPercent) && o.excess() > max(o.Reserved, r.percentOf(node, smallPercent))
			if short && o.excess() > worst.excess() {
				worst, found = o, true
			}
		}
	}
	return worst, found
}

func (s *Server) shed(ctx context.Context, o overgrown) (cancelled bool) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	reason := fmt.Sprintf("the ledgers ran short of memory, and this job's results had grown furthest past what was set aside for it, to %s against %s. "+
		"Its accepted results are kept. For the other documents, use smaller results or smaller jobs, or ask the operator for larger ledgers",
		size(o.Bytes), size(o.Reserved))
	if _, err := queryRPC.call(ctx, s.Mesh, o.Shard, query{Job: o.Job, Shard: o.Shard, Steps: kernel.Entry(nil).Cancel(o.Job, reason)}); err != nil {
		s.Logger.Warn("cannot cancel a job that is filling the ledgers' memory", "job", o.Job, "error", err)
		return false
	}
	s.Logger.Warn("cancelled a job that was filling the ledgers' memory", "job", o.Job, "bytes", o.Bytes)
	return true
}
