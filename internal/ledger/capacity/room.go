// Package capacity decides, at the directory's leader, what the ledgers have the memory for: a new job, within
// its customer's quota, a job that has outgrown its reservation, and a move of shards.
package capacity

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"capline/internal/base/sleep"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// How a ledger's memory is shared out, in percent. The rest is for retries beyond the usual, connections and garbage.
const (
	// admitPercent is for jobs' reservations. The largest counts twice, because an archive is read back before its job is dropped.
	admitPercent = 70
	// archivesPercent is for the archives that customers are reading. A job whose archive needs more keeps its second count until it is deleted.
	archivesPercent = 15
)

const (
	admitPause = 5 * time.Millisecond
	// bindTimeout is how long a job's room is kept for an entry that does not settle.
	bindTimeout = 30 * time.Second
)

// Config is what a Room needs from its ledger.
type Config struct {
	Node layout.NodeID
	// Memory is how many bytes this ledger may use.
	Memory    int64
	Mesh      *mesh.Mesh
	Directory *dirlog.Host
	Shards    *lead.Shards
}

// ForArchives returns how much of a ledger's memory is for the archives that are being read.
func ForArchives(memory int64) int64 { return memory / 100 * archivesPercent }

// A Room is what the directory's leader knows of the ledgers' memory. No command is judged by it,
// where a limit that depends on the hardware would make replicas differ.
type Room struct {
	Config
	// overfull names the ledgers that lack the memory for their shards, while this node leads.
	overfull atomic.Pointer[[]string]
	// polled has when each shard's leader last asked for news.
	polled sync.Map
	lags   lags

	mu sync.Mutex
	// memory is by node, as this leader has heard it, and recorded as the directory has it.
	// One that has never been heard from is taken to be like this one.
	memory, recorded map[layout.NodeID]int64
	// hosting has the shards that each node last said it holds. A shard that moves stays on its giver until the move is done.
	hosting map[layout.NodeID][]ident.Shard
	// binding sums, by customer, the admitted jobs that the directory may not show yet.
	binding map[uint32]use
	// bound has the shard that each of those goes to.
	bound map[*job.Order]ident.Shard
	// crowdedOut has until when a share is kept for each customer that found no room, since others had taken it.
	crowdedOut map[uint32]time.Time
	// uploading has the data of jobs that may not be bound.
	uploading map[ident.Job]Data
	// ticketed has, by customer, the jobs that have had a ticket and may not be bound.
	ticketed   map[uint32]map[ident.Job]bool
	lastTicket map[uint32]time.Time
	lists      map[uint32]listUse
	// overgrown has the live jobs that take more than they reserved.
	overgrown map[ident.Job]Overgrowth
}

// New returns a Room that has heard from no other ledger.
func New(config Config) *Room {
	return &Room{
		Config: config, memory: map[layout.NodeID]int64{}, hosting: map[layout.NodeID][]ident.Shard{}, binding: map[uint32]use{}, bound: map[*job.Order]ident.Shard{},
		lists: map[uint32]listUse{}, crowdedOut: map[uint32]time.Time{}, ticketed: map[uint32]map[ident.Job]bool{}, lastTicket: map[uint32]time.Time{}, overgrown: map[ident.Job]Overgrowth{},
	}
}

func (r *Room) memoryOf(node layout.NodeID) int64 {
	return cmp.Or(r.memory[node], r.recorded[node], r.Memory)
}

func (r *Room) limitOf(node layout.NodeID) int64 { return r.memoryOf(node) / 100 * admitPercent }

// A load is the memory of some jobs.
type load struct{ sum, largest int64 }

func (l load) plus(other load) load { return load{l.sum + other.sum, max(l.largest, other.largest)} }

func (l load) plusJob(bytes int64) load { return l.plus(load{bytes, bytes}) }

func (l load) peak() int64 { return l.sum + l.largest }

// Admit runs bind with a shard that has room for each of a job's slices, if its customer's quota allows them all, and keeps that room until bind has settled.
func (r *Room) Admit(ctx context.Context, d *dirlog.Log, orders []*job.Order, bind func(context.Context, []ident.Shard) error) error {
	shards := make([]ident.Shard, len(orders))
	for {
		var admitted bool
		var refusal error
		r.mu.Lock()
		d.Inspect(func(state *directory.State) { admitted, refusal = r.reserve(state, time.Now(), orders...) })
		for i, order := range orders {
			shards[i] = r.bound[order]
		}
		r.mu.Unlock()
		if refusal != nil {
			return refusal
		} else if admitted {
			break
		} else if !sleep.For(ctx, admitPause) {
			return ctx.Err()
		}
	}
	defer r.settle(orders...)
	// The entry commits even if the caller hangs up.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bindTimeout)
	defer cancel()
	return bind(ctx, shards)
}

// reserve neither admits nor refuses while the answer depends on how other submits settle.
// A submit that was overtaken by its own repeat must not be refused, since its job is running.
func (r *Room) reserve(state *directory.State, now time.Time, orders ...*job.Order) (admitted bool, _ error) {
	first := orders[0]
	r.recorded = state.LedgersMemory()
	for i := 0; i < len(orders) && !state.Knows(first.ID); i++ {
		shard, refusal := r.judge(state, orders[i], useOf(orders...), now)
		if refusal == nil {
			r.bound[orders[i]] = shard
			continue
		}
		r.unseat(orders)
		if len(r.binding) > 0 {
			return false, nil
		}
		return false, refusal
	}
	r.binding[first.Customer] = r.binding[first.Customer].plus(useOf(orders...), 1)
	return true, nil
}

func (r *Room) unseat(orders []*job.Order) {
	for _, order := range orders {
		delete(r.bound, order)
	}
}

func (r *Room) settle(orders ...*job.Order) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unseat(orders)
	customer := orders[0].Customer
	r.binding[customer] = r.binding[customer].plus(useOf(orders...), -1)
	if r.binding[customer].jobs == 0 {
		delete(r.binding, customer)
	}
}

// judge returns the shard for a job or one of its slices, or the most lasting reason why it has none. whole is what all the slices need.
func (r *Room) judge(state *directory.State, order *job.Order, whole use, now time.Time) (ident.Shard, error) {
	needed, seats := useOf(order), r.seats(state, order, now)
	if largest := slices.MaxFunc(seats, func(a, b seat) int { return cmp.Compare(a.smallest, b.smallest) }); 2*needed.memory > largest.smallest {
		return 0, tooLarge(order, largest.smallest)
	}
	accounts := r.accounting(state, now)
	if err := accounts.refusal(order.Customer, whole); err != nil {
		return 0, err
	}
	best, noPlace := slices.MinFunc(seats, seat.compare), accounts.taken.jobs+whole.jobs > directory.MaxLiveJobs
	if best.full || noPlace {
		r.keepShare(order.Customer, now)
	}
	switch {
	case noPlace:
		return 0, api.Errorf(api.Refused, "the cluster is running %d jobs and has room for no more: submit again when one has ended", accounts.taken.jobs)
	case best.full:
		return 0, noRoom(needed.memory, best.taken, best.limit)
	case best.silent && slices.ContainsFunc(seats, func(s seat) bool { return !s.silent }):
		return 0, api.Errorf(api.Unavailable, "the shards that have room for the job do not answer")
	default:
		return best.shard, nil
	}
}

func (r *Room) bindingMemory() (bytes int64) {
	for _, u := range r.binding {
		bytes += u.memory
	}
	return bytes
}

func (r *Room) holds(node layout.NodeID, group layout.Group) bool {
	return slices.Contains(group.Members, node) || slices.Contains(r.hosting[node], group.ID)
}

// promised returns, for each node, what its jobs have reserved under a layout and on the way there.
func (r *Room) promised(state *directory.State, l layout.Layout) map[layout.NodeID]load {
	shards, archived := map[ident.Shard]load{}, map[ident.Shard]int64{}
	for j := range state.LiveJobs() {
		shards[j.Shard] = shards[j.Shard].plusJob(j.Order.Reservation() + r.overgrown[j.Order.ID].Bytes)
	}
	least := r.Memory
	for _, node := range l.Nodes {
		least = min(least, r.memoryOf(node.ID))
	}
	for j := range state.ArchivedOver(archive.LargestLoadedIn(ForArchives(least))) {
		archived[j.Shard] = max(archived[j.Shard], min(j.Order.Reservation(), archive.LoadedSize(j.Archive)))
	}
	nodes := map[layout.NodeID]load{}
	for _, group := range l.Groups {
		for _, node := range l.Nodes {
			if !r.holds(node.ID, group) {
				continue
			}
			nodes[node.ID] = nodes[node.ID].plus(shards[group.ID])
			if archived[group.ID] > ForArchives(r.memoryOf(node.ID)) {
				nodes[node.ID] = nodes[node.ID].plus(load{largest: archived[group.ID]})
			}
		}
	}
	return nodes
}

func tooLarge(order *job.Order, limit int64) error {
	remedy := "put more documents in a group"
	if f := order.Terms.Function; f.Large && order.Terms.Combine {
		remedy = "do without combines with --no-combine"
	} else if !f.Large && !f.IsBuiltIn() {
		remedy = "declare smaller results with --result-bytes and --summary-bytes"
	}
	return api.Errorf(api.Refused, "the job needs %s of a ledger's memory, and a ledger has %s for all jobs: "+
		"%s, split the job, or ask the operator for larger ledgers", size(2*order.Reservation()), size(limit), remedy)
}

func noRoom(needed int64, taken load, limit int64) error {
	return api.Errorf(api.Refused, "the ledgers have no room for the job now: it needs %s of memory, and other jobs have %s of the %s that there is. "+
		"Submit again when some have ended, or ask the operator to add a ledger",
		size(taken.plusJob(needed).peak()-taken.peak()), size(taken.peak()), size(limit))
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
