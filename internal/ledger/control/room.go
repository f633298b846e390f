package control

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// How a ledger's memory is shared out, in percent. Each limit on jobs counts the largest twice,
// because an archive is read back before its job is dropped.
const (
	// admitPercent is where new jobs are refused.
	admitPercent = 55
	// shedPercent is where a job that has outgrown its reservation is cancelled.
	shedPercent = 70
	// brimPercent is where that no longer waits for ended jobs to be archived.
	brimPercent = 85
	// smallPercent is an excess too small to be worth cancelling a job for meanwhile.
	smallPercent = 1
	// archivesPercent is for the archives that are being read.
	archivesPercent = 20
)

const (
	admitPause = 5 * time.Millisecond
	// bindTimeout is how long a job's room is kept for an entry that does not settle.
	bindTimeout = 30 * time.Second
)

// A room is what the directory's leader knows of the ledgers' memory. None of it is in a log,
// where a limit that depends on the hardware would make replicas differ.
type room struct {
	mu sync.Mutex
	// memory is by node. One that has not been heard from is taken to be like this one, which has own.
	memory map[layout.NodeID]int64
	own    int64
	usage  map[ident.Shard]usage
	// binding sums the reservations of the admitted jobs that the directory may not show yet.
	binding int64
}

func newRoom(memory int64) *room {
	return &room{own: memory, memory: map[layout.NodeID]int64{}, usage: map[ident.Shard]usage{}}
}

func (r *room) percentOf(node layout.NodeID, percent int64) int64 {
	return cmp.Or(r.memory[node], r.own) / 100 * percent
}

// A load is the memory of some jobs.
type load struct{ Sum, Largest int64 }

func (l load) plus(other load) load { return load{l.Sum + other.Sum, max(l.Largest, other.Largest)} }

func (l load) plusJob(bytes int64) load { return l.plus(load{bytes, bytes}) }

func (l load) peak() int64 { return l.Sum + l.Largest }

// admit runs bind if the ledgers have room for a job, and keeps that room until bind has settled.
func (r *room) admit(ctx context.Context, d *localDirectory, order job.Order, bind func(context.Context) error) error {
	needed := order.Terms.Reservation()
	for {
		var admitted bool
		var refusal error
		r.mu.Lock()
		d.inspect(func(state *directory.State) { admitted, refusal = r.reserve(state, order.ID, needed) })
		r.mu.Unlock()
		if refusal != nil {
			return refusal
		} else if admitted {
			break
		} else if !sleep.For(ctx, admitPause) {
			return ctx.Err()
		}
	}
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.binding -= needed
	}()
	// The entry commits even if the caller hangs up.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bindTimeout)
	defer cancel()
	return bind(ctx)
}

// reserve neither admits nor refuses while the answer depends on which shards other submits get.
// A submit that was overtaken by its own repeat must not be refused, since its job is running.
func (r *room) reserve(state *directory.State, id ident.Job, needed int64) (admitted bool, refusal error) {
	_, repeated := state.Job(id)
	groups, next := state.Layout().Groups, state.NextShard()
	for node, taken := range r.promised(state) {
		limit := r.percentOf(node, admitPercent)
		switch {
		case repeated, taken.plusJob(needed).plusJob(r.binding).peak() <= limit:
		case r.binding > 0:
			return false, nil
		case slices.Contains(groups[next].Members, node):
			return false, noRoom(needed, taken, limit)
		}
	}
	r.binding += needed
	return true, nil
}

// promised returns, for each node, what its jobs have reserved or have taken beyond that.
func (r *room) promised(state *directory.State) map[layout.NodeID]load {
	shards, jobs := map[ident.Shard]load{}, state.Jobs()
	for i := range jobs {
		if j := &jobs[i]; j.Place == directory.Live {
			shards[j.Shard] = shards[j.Shard].plusJob(j.Order.Terms.Reservation())
		}
	}
	nodes := map[layout.NodeID]load{}
	for _, group := range state.Layout().Groups {
		used := r.usage[group.ID]
		for _, node := range group.Members {
			nodes[node] = nodes[node].plus(shards[group.ID]).plus(load{used.Excess, used.All.Largest})
		}
	}
	return nodes
}

func noRoom(needed int64, taken load, limit int64) error {
	if alone := (load{}).plusJob(needed).peak(); alone > limit {
		return api.Errorf(api.Refused, "the job needs %s of a ledger's memory, and a ledger has %s for all jobs: "+
			"put more documents in a group, split the job, or ask the operator for larger ledgers", size(alone), size(limit))
	}
	return api.Errorf(api.Refused, "the ledgers have no room for the job now: it needs %s of memory, and other jobs have %s of the %s that there is. "+
		"The upload is kept: submit again when some have ended, or ask the operator to add a ledger",
		size(taken.plusJob(needed).peak()-taken.peak()), size(taken.peak()), size(limit))
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
