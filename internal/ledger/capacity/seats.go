package capacity

import (
	"cmp"
	"math"
	"slices"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// silentAfter is how long a shard counts as healthy after a poll. One that works polls twice a second.
const silentAfter = 2 * time.Second

// Below roomyFill memory does not choose a job's shard. Going by memory alone settles on a few shards that have no ledger
// in common, and leaves all the dealing to their leaders.
const roomyFill = 0.25

// Each job costs its shard's one writer some time, however small it is. So a shard is thronged with leastThrong jobs, if that is twice the mean.
const leastThrong = 64

type poll struct {
	leader layout.NodeID
	at     time.Time
	heard  bool
}

// NotePoll records that a shard has a leader, which reaches the directory. Zero stands for one that does not give its number.
func (r *Room) NotePoll(shard ident.Shard, leader layout.NodeID, now time.Time) {
	r.polled.Store(shard, poll{leader, now, true})
}

// lastPoll names the member who should lead only if no leader has spoken. One that is lost would seem to have time for every new job.
func (r *Room) lastPoll(l layout.Layout, shard ident.Shard) poll {
	heard, _ := r.polled.Load(shard)
	last, _ := heard.(poll)
	last.leader = cmp.Or(last.leader, l.Groups[shard].Members[0])
	return last
}

// A seat is how well a shard would suit a job.
type seat struct {
	shard ident.Shard
	// full tells that one of its ledgers lacks the memory, and brimming that the shard cannot number more groups.
	full, brimming, silent, lagging, thronged bool
	// siblings counts the other slices of the job that go there.
	siblings int
	// taken and limit are of the ledger that the job would fill furthest, and smallest is the least limit of any.
	taken           load
	limit, smallest int64
	fill            float64
	// led counts the groups of all shards that have its leader, and groups its own.
	led, groups uint64
}

// compare puts the better seat first.
func (s seat) compare(other seat) int {
	return cmp.Or(
		falseFirst(s.full, other.full), falseFirst(s.brimming, other.brimming), falseFirst(s.silent, other.silent),
		cmp.Compare(s.siblings, other.siblings), falseFirst(s.lagging, other.lagging), falseFirst(s.thronged, other.thronged),
		cmp.Compare(max(s.fill, roomyFill), max(other.fill, roomyFill)), cmp.Compare(s.led, other.led), cmp.Compare(s.groups, other.groups),
	)
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// seats weighs every shard that is ready, with the jobs that are on their way to it.
func (r *Room) seats(state *directory.State, order *job.Order, now time.Time) (seats []seat) {
	l, needed := state.Layout(), order.Reservation()
	promised, coming, led := r.promised(state, l), map[ident.Shard]uint64{}, map[layout.NodeID]uint64{}
	jobs, allJobs := map[ident.Shard]int{}, len(r.bound)
	for j := range state.LiveJobs() {
		jobs[j.Shard], allJobs = jobs[j.Shard]+1, allJobs+1
	}
	throng := max(leastThrong, 2*allJobs/max(1, len(l.ReadyShards())))
	siblings, laggards := map[ident.Shard]int{}, r.Laggards(now)
	for other, shard := range r.bound {
		if !order.Slice.IsZero() && other.Slice.Job == order.Slice.Job {
			siblings[shard]++
		}
		jobs[shard]++
		coming[shard] += uint64(other.Terms.Groups)
		for _, node := range r.holders(l, shard) {
			promised[node] = promised[node].plusJob(other.Reservation())
		}
	}
	led[r.Node] = layout.DirectoryLoad(len(state.Machines()))
	for _, shard := range l.ReadyShards() {
		led[r.lastPoll(l, shard).leader] += state.ShardLoad(shard) + coming[shard]
	}
	for _, shard := range l.ReadyShards() {
		last := r.lastPoll(l, shard)
		s := seat{shard: shard, siblings: siblings[shard], smallest: math.MaxInt64, thronged: jobs[shard] >= throng, led: led[last.leader], groups: state.ShardLoad(shard) + coming[shard]}
		s.silent, s.brimming = !last.heard || now.Sub(last.at) > silentAfter, s.groups+uint64(order.Terms.Groups) > directory.MaxShardGroups
		s.lagging = slices.Contains(laggards, last.leader)
		for _, node := range r.holders(l, shard) {
			limit := r.limitOf(node)
			if fill := float64(promised[node].plusJob(needed).peak()) / float64(limit); fill > s.fill {
				s.taken, s.limit, s.fill, s.full = promised[node], limit, fill, fill > 1
			}
			s.smallest = min(s.smallest, limit)
		}
		seats = append(seats, s)
	}
	return seats
}

func (r *Room) holders(l layout.Layout, shard ident.Shard) (nodes []layout.NodeID) {
	for _, node := range l.Nodes {
		if r.holds(node.ID, l.Groups[shard]) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}
