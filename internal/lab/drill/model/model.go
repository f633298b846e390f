// Package model plays a drill file in simulated time, on one core, to show what a rule of scheduling gains.
//
// The kernels, their policies and the placers' books of bids are the real ones. Machines are modelled, servers cost nothing,
// and each message takes one step. Lies, failures, abandoned tasks and links are played on request.
// Of the events it plays those on machines, and takes any on servers for an outage and elections.
package model

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/lab/drill/scenario"
	"capline/internal/placer/bids"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/wire"
)

const step, newsEvery, never = 50 * time.Millisecond, 500 * time.Millisecond, 1000 * time.Hour

// compression is how many times smaller a group is as stored.
const compression = 2

// An Outcome is what came of a drill.
type Outcome struct {
	Jobs []*Job
	// Floor is the online floor, in seconds.
	Floor float64
	// Turns counts the requests that were written to a log.
	Grants, Turns, HandedBack int
}

// A Job has the moments, from the drill's start, at which it opened, dealt its last fresh card, had every group accepted, and ended.
// Each is zero if it never came.
type Job struct {
	*scenario.Job
	Opened, Dealt, Accepted, Ended time.Duration
	ReadsPerGroup                  float64

	id     ident.Job
	shard  *shard
	isOpen bool
}

type world struct {
	Outcome
	Options
	cast     *scenario.Cast
	random   *rand.Rand
	now      time.Duration
	shards   []*shard
	books    []*bids.Book
	machines []*machine
	// wakeAt is indexed by machine, and presence and seenAt by enrollment.
	wakeAt, seenAt []time.Duration
	presence       []roster.Presence
	downUntil      time.Duration
	version        uint64
	// frozen has the paused machines that their placers have yet to miss.
	frozen []frozen
}

type frozen struct {
	*machine
	since time.Duration
}

// missedAfter is how long a placer takes to miss a machine's heartbeats.
const missedAfter = 20 * time.Second

func (w *world) missFrozen() {
	for ; len(w.frozen) > 0 && w.now-w.frozen[0].since >= missedAfter; w.frozen = w.frozen[1:] {
		m := w.frozen[0]
		if w.now >= m.pausedUntil || !m.online {
			continue
		}
		m.bidder.Lapse()
		for _, s := range w.shards {
			s.policy.Missed(m.id(), missedAfter)
			m.summon(s, false)
		}
	}
}

// Options add what a drill on real processes has.
type Options struct {
	// With Faults, machines also lie, fail and abandon tasks as their classes do, and wait for their links.
	Faults bool
	// AllOnline starts every machine online, as a drill does, which so has more of them at first than the online floor counts.
	// It is off since a fleet in service has no such start. Turn it on to compare with real processes: see journal/model-and-real.md.
	AllOnline bool
}

// Play runs a drill until the jobs that should finish have, or to its deadline.
func Play(cast *scenario.Cast, options Options) Outcome {
	w := newWorld(cast, options)
	awaited := func(j *Job) bool {
		return j.Ended == 0 && !slices.Contains(cast.Jobs[j.Class].Expect, scenario.Held)
	}
	for ; w.now < cast.Deadline.Duration() && slices.ContainsFunc(w.Jobs, awaited); w.now += step {
		w.tick()
	}
	var finished []*scenario.Job
	for _, j := range w.Jobs {
		if j.Ended != 0 || awaited(j) {
			finished = append(finished, j.Job)
		}
	}
	_, _, w.Floor = cast.LeastSeconds(finished)
	return w.Outcome
}

func newWorld(cast *scenario.Cast, options Options) *world {
	w := &world{Options: options, cast: cast, random: rand.New(rand.NewPCG(uint64(cast.Seed), 1)), wakeAt: make([]time.Duration, len(cast.Machines))}
	w.presence, w.seenAt = make([]roster.Presence, 1+len(cast.Enrollments)), make([]time.Duration, 1+len(cast.Enrollments))
	for id := range ident.Shard(2 * cast.Cluster.Ledgers) {
		w.shards = append(w.shards, &shard{world: w, id: id + 1, kernel: new(kernel.Kernel)})
		w.shards[id].elect()
	}
	for range cast.Cluster.Placers {
		w.books = append(w.books, bids.New())
		w.books[len(w.books)-1].SetPlacers(cast.Cluster.Placers)
		// A book lines its machines up in any order for a shard that is new to it, and a seed must give the same play each time.
		for _, s := range w.shards {
			w.books[len(w.books)-1].Post(s.id, wire.Offer{}, 0)
		}
	}
	for i := range cast.Machines {
		w.machines = append(w.machines, newMachine(w, &cast.Machines[i]))
	}
	for i := range cast.Work {
		j := &Job{Job: &cast.Work[i], shard: w.shards[i%len(w.shards)], Opened: moment(&cast.Jobs[cast.Work[i].Class].SubmitAt)}
		binary.LittleEndian.PutUint32(j.id[:], uint32(i+1))
		w.Jobs = append(w.Jobs, j)
	}
	return w
}

func (w *world) jobOf(id ident.Job) *Job { return w.Jobs[binary.LittleEndian.Uint32(id[:])-1] }

// moment knows only those that are given in seconds.
func moment(m *scenario.Moment) time.Duration {
	return scenario.Seconds(m.Value).Duration().Round(step)
}

func (w *world) isDown() bool { return w.now < w.downUntil }

func (w *world) tick() {
	for n, event := range w.cast.Events {
		if moment(event.At) == w.now {
			w.play(n, event)
		}
	}
	for i, at := range w.wakeAt {
		if at <= w.now {
			w.wakeAt[i] = w.machines[i].wake()
		}
	}
	if w.isDown() {
		return
	}
	if w.now%newsEvery == 0 {
		w.missFrozen()
		w.spreadNews()
	}
	for _, s := range w.shards {
		s.round()
	}
	for _, book := range w.books {
		book.Tick(w.now)
	}
	for _, j := range w.Jobs {
		if state := j.shard.kernel.Job(j.id); state != nil && j.Ended == 0 {
			j.follow(state, w.now)
		}
	}
}

func (j *Job) follow(state *kernel.Job, now time.Duration) {
	if j.Dealt == 0 && state.FreshLeft() == 0 {
		j.Dealt = now
	}
	if j.Accepted == 0 && state.Counts().Accepted == j.Terms.Groups {
		j.Accepted = now
	}
	j.ReadsPerGroup = float64(state.Counts().Reads) / float64(j.Terms.Groups)
	if state.Ended() {
		j.Ended = now
	}
}

func (w *world) play(n int, event scenario.Event) {
	until := never
	if event.For != nil {
		until = w.now + event.For.Duration()
	}
	switch {
	case event.Do == scenario.PauseMachines:
		for _, i := range w.cast.MachinesHit(n) {
			w.machines[i].pause(until)
		}
	case event.Do == scenario.DropMachines:
		for _, i := range w.cast.MachinesHit(n) {
			w.machines[i].leave(until)
			w.wakeAt[i] = until
		}
	case event.Target == scenario.AllLedgers:
		w.downUntil = until
		for _, s := range w.shards {
			s.elect()
		}
	case event.Target != "" && event.Target != scenario.AllPlacers && event.Target != scenario.OnePlacer:
		for _, s := range w.shards[:len(w.shards)/3] {
			s.elect()
		}
	}
}

// spreadNews does as the directory does.
func (w *world) spreadNews() {
	for _, m := range w.machines {
		if m.online && w.now >= m.pausedUntil {
			w.seenAt[m.enrollment()] = w.now
		}
	}
	var all, changed []feed.Enrollment
	for e := 1; e < len(w.presence); e++ {
		row := feed.Enrollment{ID: ident.Enrollment(e), Presence: roster.Reachable}
		if w.now-w.seenAt[e] > policy.LostAfter {
			row.Presence = roster.Seen
		}
		if all = append(all, row); row.Presence != w.presence[e] {
			w.presence[e], changed = row.Presence, append(changed, row)
		}
	}
	var backlogs []feed.Backlog
	for _, s := range w.shards {
		backlogs = append(backlogs, s.policy.Backlog())
	}
	live := slices.DeleteFunc(slices.Clone(w.Jobs), func(j *Job) bool { return j.Opened > w.now || j.Ended != 0 })
	ofCustomer := map[int]float64{}
	for _, j := range live {
		ofCustomer[j.Class]++
	}
	w.version++
	for _, s := range w.shards {
		update := feed.Update{From: s.kernel.Version(), Enrollments: changed, Backlogs: backlogs, Shares: map[ident.Job]float64{}}
		update.To, update.Whole = update.From, !s.policy.Informed()
		if update.Whole {
			update.Enrollments = all
		}
		for _, j := range live {
			if j.shard != s {
				continue
			}
			update.Shares[j.id] = 1 / ofCustomer[j.Class]
			if !j.isOpen {
				j.isOpen, update.To, update.Open = true, w.version, append(update.Open, w.order(j))
			}
		}
		s.follow(update)
	}
}

func (w *world) order(j *Job) job.Order {
	order := job.Order{ID: j.id, Terms: j.Terms, Customer: uint32(j.Class + 1)}
	binary.BigEndian.PutUint64(order.Seed[:], w.random.Uint64())
	for group := range j.Terms.Groups {
		documents, bytes := j.Pace.Contents.Measure(group)
		order.Terms.Documents, order.InputBytes = order.Terms.Documents+uint64(documents), order.InputBytes+uint64(bytes/compression)
	}
	return order
}
