// Package shardtest drives one shard with a simulated fleet, in simulated time and without a network.
// It keeps its own record of what machines were given, and panics when that breaks a promise.
package shardtest

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	"capline/internal/migrate/roster"
	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
	proto "capline/internal/proto/job"
)

// A Fleet is a shard, its directory and its machines.
type Fleet struct {
	Shard    *shard.State
	Machines []*Machine
	Rand     *rand.Rand
	Now      time.Duration
	// Step is how much time each command covers.
	Step time.Duration
	// Work is how long a task takes a machine of speed 1.
	Work func(ident.Task) time.Duration
	// Rules is the edition that the shard moves to, with the next news.
	Rules shard.Rules
	// StoreDown stops the shard's clock and its dealing, while machines work on.
	StoreDown bool
	// DirectoryDown stops the news that keeps the shard granting.
	DirectoryDown bool
	// Observe, if set, sees every command before the shard does.
	Observe func(command []byte)

	news        shard.Update
	lastSync    time.Duration
	enrollments ident.Enrollment
	witness     witness
}

// New returns an empty fleet.
func New(seed uint64) *Fleet {
	return &Fleet{
		Shard: shard.New(), Rand: rand.New(rand.NewPCG(seed, 0)), Step: 50 * time.Millisecond, Rules: shard.LatestRules,
		Work: func(ident.Task) time.Duration { return 100 * time.Millisecond },
	}
}

// Enroll adds so many owners, each with so many machines, and returns the machines.
func (f *Fleet) Enroll(owners, machines int) []*Machine {
	first := len(f.Machines)
	for range owners {
		f.enrollments++
		f.SetPresence(f.enrollments, roster.Reachable)
		for range machines {
			f.Machines = append(f.Machines, &Machine{ID: ident.Machine(len(f.Machines) + 1), Enrollment: f.enrollments, Speed: 1, seq: 1})
		}
	}
	return f.Machines[first:len(f.Machines):len(f.Machines)]
}

// SetPresence changes what the directory says of an enrollment.
func (f *Fleet) SetPresence(e ident.Enrollment, presence roster.Presence) {
	f.news.Enrollments = append(f.news.Enrollments, shard.Enrollment{ID: e, Presence: presence})
}

// Bar revokes an enrollment, and returns once the shard knows.
func (f *Fleet) Bar(e ident.Enrollment) {
	f.news.Enrollments = append(f.news.Enrollments, shard.Enrollment{ID: e, Presence: roster.Reachable, Barred: true})
	f.Apply(f.appendNews(nil))
}

// Merge declares enrollments one owner, and returns once the shard knows.
func (f *Fleet) Merge(enrollments ...ident.Enrollment) {
	f.news.FirstMerge, f.news.Merges = f.Shard.MergeCount(), []roster.Merge{enrollments}
	f.Apply(f.appendNews(nil))
	f.witness.merge(enrollments)
}

// Terms returns a job's terms with the product's defaults.
func Terms(groups, capGroups uint32) proto.Terms {
	return proto.Terms{Groups: groups, Cap: capGroups, Checks: 1, Combine: true, Weight: 1}
}

// Submit opens a job with a random seed.
func (f *Fleet) Submit(terms proto.Terms) *job.Job {
	order := job.Order{Terms: terms, WrappedSecret: []byte("secret")}
	order.Seed = sha256.Sum256(binary.AppendUvarint(nil, f.Rand.Uint64()))
	binary.BigEndian.PutUint64(order.ID[:], f.Rand.Uint64())
	return f.Open(order)
}

// Open opens a job as ordered.
func (f *Fleet) Open(order job.Order) *job.Job {
	f.news.Open = append(f.news.Open, order)
	f.Apply(f.appendNews(nil))
	return f.Shard.Job(order.ID)
}

func (f *Fleet) appendNews(steps []byte) []byte {
	if f.Shard.Rules() < f.Rules {
		steps = shard.AppendAdopt(steps, f.Rules)
	}
	f.news.From, f.news.To = f.Shard.Version(), f.Shard.Version()+1
	steps = shard.AppendSync(steps, &f.news)
	f.news, f.lastSync = shard.Update{}, f.Now
	return steps
}

// Apply commits steps without letting time pass.
func (f *Fleet) Apply(steps []byte) []shard.Outcome { return f.apply(0, steps) }

// Turn commits one request.
func (f *Fleet) Turn(m *Machine, request exchange.Request) shard.Outcome {
	return f.Apply(shard.AppendTurn(nil, m.ID, m.Enrollment, &request))[0]
}

func (f *Fleet) apply(elapsed time.Duration, steps []byte) []shard.Outcome {
	if f.Now += elapsed; f.StoreDown {
		elapsed = 0
	}
	command := append(shard.NewCommand(nil, time.Unix(1_800_000_000, 0).Add(f.Now), elapsed, !f.StoreDown), steps...)
	if f.Observe != nil {
		f.Observe(command)
	}
	outcomes := f.Shard.Apply(command, true)
	for i := range outcomes {
		f.witness.see(&outcomes[i])
	}
	return outcomes
}

// Tick lets one Step pass, in which every machine that is ready takes a turn, in random order.
func (f *Fleet) Tick() {
	var steps []byte
	if !f.DirectoryDown && (len(f.news.Enrollments) > 0 || f.Now-f.lastSync >= time.Second) {
		steps = f.appendNews(nil)
	}
	bulletin := f.Shard.Bulletin()
	var asking []*Machine
	for _, m := range f.Machines {
		if m.ready(f.Now, &bulletin) {
			asking = append(asking, m)
		}
	}
	f.Rand.Shuffle(len(asking), func(i, j int) { asking[i], asking[j] = asking[j], asking[i] })
	for _, m := range asking {
		request := m.request()
		steps = shard.AppendTurn(steps, m.ID, m.Enrollment, &request)
	}
	for i, outcome := range f.apply(f.Step, steps) {
		asking[i].receive(f, outcome, bulletin.Epoch)
	}
}

// RunFor ticks for so long.
func (f *Fleet) RunFor(d time.Duration) { f.RunUntil(d, func() bool { return false }) }

// RunUntil ticks until the condition holds, for at most so long, and reports whether it does.
func (f *Fleet) RunUntil(limit time.Duration, done func() bool) bool {
	for end := f.Now + limit; f.Now < end && !done(); {
		f.Tick()
	}
	return done()
}

// Exposure is how many distinct groups of a job the machines of an enrollment's owner were given.
func (f *Fleet) Exposure(id ident.Job, e ident.Enrollment) int {
	return len(f.witness.readBy(id, e))
}
