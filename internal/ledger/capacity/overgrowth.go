package capacity

import (
	"maps"
	"slices"
	"time"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// A job with many retries, or in a fleet that has grown since, outgrows its reservation. That counts toward its ledgers' room, and where it crowds one, such
// jobs go on one at a time. Stopping them all would free nothing.

// crowdedPercent of a ledger's memory is the most that its jobs take before that. At fullPercent the last stops too, or it would end the ledger for all.
const crowdedPercent, fullPercent = admitPercent + 10, admitPercent + 20

// isFull also holds once the largest job would not fit twice, as it must when its archive is read back.
func (l load) isFull(memory int64) bool { return l.sum > memory/100*fullPercent || l.peak() > memory }

// overgrowthLasts is how long a shard's word on a job stands. A shard that works renews it twice a second.
const overgrowthLasts = 10 * time.Second

// An Overgrowth is a shard's word on a job that has outgrown its reservation.
type Overgrowth struct {
	Bytes int64
	// Able tells that nothing but memory keeps it from going on.
	Able bool

	heard time.Time
}

// OvergrownOf returns a shard's word on those of its jobs that have outgrown their reservations.
func OvergrownOf(k *kernel.Kernel, p *policy.Policy) map[ident.Job]Overgrowth {
	all := map[ident.Job]Overgrowth{}
	for _, j := range k.Jobs() {
		if bytes := j.Overgrowth(); bytes > 0 {
			status := jobstatus.Live(p, j)
			progress, _ := p.Progress(j.View())
			all[j.Order().ID] = Overgrowth{Bytes: bytes, Able: status.State == job.Running && (!status.Stalled || progress.NoMemory)}
		}
	}
	return all
}

// Crowding takes a shard's word on its overgrown jobs, and returns those that must wait.
func (r *Room) Crowding(d *dirlog.Log, shard ident.Shard, told map[ident.Job]Overgrowth) (waiting []ident.Job) {
	r.weigh(d, func(state *directory.State) { waiting = r.crowding(state, shard, told, time.Now()) })
	return waiting
}

func (r *Room) crowding(state *directory.State, shard ident.Shard, told map[ident.Job]Overgrowth, now time.Time) (waiting []ident.Job) {
	for id, o := range told {
		o.heard = now
		r.overgrown[id] = o
	}
	maps.DeleteFunc(r.overgrown, func(id ident.Job, _ Overgrowth) bool {
		j, _ := state.Job(id)
		return j.Place != directory.Live
	})
	l := state.Layout()
	promised, taken := r.promised(state, l), map[layout.NodeID]bool{}
	// The oldest of all that are able comes first on each of its ledgers, so one always goes on.
	for j := range state.LiveJobs() {
		o := r.overgrown[j.Order.ID]
		if !o.Able || now.Sub(o.heard) > overgrowthLasts {
			continue
		}
		members := l.Groups[j.Shard].Members
		if !slices.ContainsFunc(members, func(node layout.NodeID) bool {
			return taken[node] || promised[node].isFull(r.memoryOf(node))
		}) {
			for _, node := range members {
				taken[node] = promised[node].peak() > r.memoryOf(node)/100*crowdedPercent
			}
		} else if j.Shard == shard {
			waiting = append(waiting, j.Order.ID)
		}
	}
	return waiting
}
