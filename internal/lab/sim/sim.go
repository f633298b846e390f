// Package sim runs a whole cluster, its fleet and its users in one goroutine, under random faults, and checks
// every promise from what machines and customers saw. A seed replays a run exactly.
//
// A run has two parts. In the storm, servers fail in every way that [replicasim.Sim.Chaos] knows, machines
// lose replies, replay, clone, reboot, pause and lie, and an operator merges and bars owners. In the calm,
// everything heals, and every job must end.
//
// The directory, the shards, Raft with its log and recovery, key custody, the ciphers, archives and the audit are the
// product's own code. What is made of goroutines and sockets cannot run here, and has thin stand-ins that make the
// same calls in the same order: gate.go for package gate, control.go for package control, and machine.go for the
// agent and its placer. A mistake that lies only in those packages is for their own tests and the drills to find.
// Heartbeats, the blob store, backups and changes of layout are left out.
package sim

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"capline/internal/ledger/replica/replicasim"
)

// calmLimit is how long healed jobs may take. In the shards' time it is several of the longest benches and deadlines.
const calmLimit = 30 * time.Minute / maxHaste

// A Report is what came of one seed.
type Report struct {
	// Err is the first broken promise.
	Err error
	// Fingerprint is a hash of every message between replicas, and so of every request and its timing.
	Fingerprint uint64
	// Simulated is how much time passed.
	Simulated time.Duration
	// Counts says how often each thing happened, which shows what the run exercised.
	Counts map[string]int
}

// Run simulates one seed. The story of the run goes to narration, which may be nil.
func Run(seed uint64, narration slog.Handler) (report Report) {
	if narration == nil {
		narration = slog.DiscardHandler
	}
	report.Counts = map[string]int{}
	w := newWorld(seed, slog.New(counter{narration, report.Counts}))
	defer func() {
		if cause := recover(); cause != nil {
			w.Failf("panic: %v\n%s", cause, debug.Stack())
		}
		report.Err, report.Fingerprint, report.Simulated = w.Err(), w.Fingerprint(), w.Now()
	}()
	w.found()
	w.storm()
	w.heal()
	w.conclude()
	return report
}

// storm alternates bursts of server faults with lulls, since a cluster that is always down is asked nothing.
func (w *world) storm() {
	length := 8*time.Second + w.upTo(16*time.Second)
	w.hireCustomers(length)
	w.operate()
	w.Every(w.between(100*time.Millisecond, time.Second), w.harassMachine)
	w.Every(w.between(time.Second, 6*time.Second), w.stallFeed)
	for w.Run(500 * time.Millisecond); w.Now() < length && w.Err() == nil; {
		w.Chaos(w.upTo(4 * time.Second))
		for _, node := range w.nodes {
			if w.chance(0.9) {
				w.Start(node)
			}
		}
		w.Run(w.upTo(3 * time.Second))
	}
}

// heal ends all mischief, and runs until every job has ended and every call has been answered.
func (w *world) heal() {
	w.note("calm")
	w.calm, w.loss, w.haste = true, 0, maxHaste
	idle := func() bool {
		return w.calls == 0 && !slices.ContainsFunc(w.customers, func(c *customer) bool { return !c.ended })
	}
	for end := w.Now() + calmLimit; w.Err() == nil && !idle(); w.Run(200 * time.Millisecond) {
		w.mend()
		if w.Now() > end {
			w.Failf("progress: %v after healing, %d calls are unanswered and these jobs have not ended:%s\n%s",
				calmLimit, w.calls, w.describeJobs(), w.Describe())
		}
	}
}

// mend repairs the servers. It is repeated, as a disk fault that was already set may strike later.
func (w *world) mend() {
	w.Conditions = replicasim.Calm
	w.Heal()
	for _, node := range w.nodes {
		w.Resume(node)
		w.Start(node)
	}
}

// conclude has every customer read and audit its job a last time, and then compares the replicas.
func (w *world) conclude() {
	w.closing = true
	for _, c := range w.customers {
		c.conclude()
	}
	stopMending := w.Every(time.Second, w.mend)
	defer stopMending()
	if !w.RunUntil(time.Minute, func() bool { return w.calls == 0 }) {
		w.Failf("progress: a healed cluster does not answer reads\n%s", w.Describe())
	}
	w.stopped = true
	w.Run(2 * replicasim.Calm.Snapshot)
	if w.Settle() == nil {
		w.compareReplicas()
	}
}

func (w *world) describeJobs() (text string) {
	for _, c := range w.customers {
		if !c.ended {
			text += fmt.Sprintf("\n%v: %+v", c.id, c.record.status)
		}
	}
	return text
}

// counter counts the records that pass it, by message.
type counter struct {
	next   slog.Handler
	counts map[string]int
}

func (c counter) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || c.next.Enabled(ctx, level)
}

func (c counter) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelInfo {
		c.counts[record.Message]++
	}
	if !c.next.Enabled(ctx, record.Level) {
		return nil
	}
	record.Time = time.Time{} // the real time would differ between replays
	return c.next.Handle(ctx, record)
}

func (c counter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return counter{c.next.WithAttrs(attrs), c.counts}
}

func (c counter) WithGroup(name string) slog.Handler {
	return counter{c.next.WithGroup(name), c.counts}
}
