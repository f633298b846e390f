package main

import (
	"slices"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
	protojob "capline/internal/proto/job"
)

// busyTick is the longest that the gate leaves a busy shard without an entry.
const busyTick = 20 * time.Millisecond

// A writer is the shard of release 84cb0bb, behind placers that only forward requests and wake idle machines.
type writer struct {
	*world
	// fleet is the directory and the shard's clock. Its own machines stay unused.
	fleet *shardtest.Fleet
	job   *job.Job

	turns   []byte
	answers []func(shard.Outcome)
	// seq is each machine's next number. An idle machine is parked, spent or resting, or else has a request open.
	seq           []uint64
	parked, spent []*machine
	epoch         uint64
	open          []bool
}

func newWriter(w *world) design {
	d := &writer{world: w, fleet: shardtest.New(w.seed), open: make([]bool, len(w.machines)+1)}
	d.seq = slices.Repeat([]uint64{1}, len(w.machines)+1)
	d.fleet.Enroll(w.owners(), 0)
	d.job = d.fleet.Submit(protojob.Terms{Groups: uint32(w.groups), Cap: uint32(w.capGroups), MergeMargin: uint32(w.margin), Checks: 1, Weight: 1})
	w.every(10*time.Millisecond, d.wake)
	w.every(busyTick, func() {
		if w.now-w.lastEntry >= busyTick {
			w.commit(func() {})
		}
	})
	w.every(time.Second, func() { w.commit(func() { d.turns = shard.AppendSync(d.turns, d.noNews()) }) })
	return d
}

func (d *writer) noNews() *shard.Update {
	return &shard.Update{From: d.fleet.Shard.Version(), To: d.fleet.Shard.Version()}
}

func (d *writer) ask(m *machine) {
	if d.dead(m.placer) || d.open[m.id] || m.working {
		return
	}
	d.open[m.id] = true
	request := exchange.Request{Seq: d.seq[m.id], Want: exchange.MaxHand, Cores: 1, Job: d.job.Order().ID, WorkedMicros: uint64(m.worked.Microseconds())}
	for _, task := range m.hand {
		request.Reports = append(request.Reports, exchange.Report{Task: task, Sealed: shardtest.Answer(task)})
	}
	toPlacer := d.link(m.placer)
	d.toLedger(func() {
		d.turns = shard.AppendTurn(d.turns, m.id, m.owner, &request)
		d.answers = append(d.answers, func(o shard.Outcome) { toPlacer(func() { d.receive(m, o) }) })
	})
}

func (d *writer) apply() int {
	command := append(shard.NewCommand(nil, time.Unix(1_800_000_000, 0).Add(d.now), d.now-d.fleet.Now, true), d.turns...)
	for i, outcome := range d.fleet.Shard.Apply(command, true) {
		d.answers[i](outcome)
	}
	d.fleet.Now, d.turns, d.answers = d.now, d.turns[:0], d.answers[:0]
	return len(command)
}

func (d *writer) receive(m *machine, outcome shard.Outcome) {
	d.seq[m.id], d.open[m.id], m.hand, m.worked = outcome.Seq+1, false, nil, 0
	switch {
	case len(outcome.Grants) > 0:
		var tasks []ident.Task
		for _, grant := range outcome.Grants {
			tasks = append(tasks, grant.Task)
		}
		d.hand(m, tasks)
	case outcome.Dry == shard.Spent:
		d.spent = append(d.spent, m)
	default:
		d.after(outcome.Rest, func() { d.parked = append(d.parked, m) })
	}
}

// wake stands in for the lottery: one parked machine for each card, and one for each owner that the shard calls.
func (d *writer) wake() {
	bulletin := d.fleet.Shard.Bulletin()
	if bulletin.Epoch != d.epoch {
		d.parked, d.spent, d.epoch = append(d.parked, d.spent...), nil, bulletin.Epoch
	}
	for range min(int(bulletin.Cards), len(d.parked)) {
		d.ask(takeAny(d.rand, &d.parked))
	}
	called := func(m *machine) bool {
		at, found := slices.BinarySearch(bulletin.Called, m.owner)
		if found {
			bulletin.Called = slices.Delete(bulletin.Called, at, at+1)
			d.ask(m)
		}
		return found
	}
	if len(bulletin.Called) > 0 {
		d.parked, d.spent = slices.DeleteFunc(d.parked, called), slices.DeleteFunc(d.spent, called)
	}
}

func (d *writer) replace(placer int) {
	for _, m := range d.machines {
		d.open[m.id] = d.open[m.id] && m.placer != placer
	}
}

func (d *writer) merge(a, b owner, acknowledged func()) {
	d.commit(func() { d.fleet.Merge(a, b); acknowledged() })
}

func (d *writer) finished() bool { return d.job.State() == job.Finished }
func (d *writer) charged() int   { return int(d.job.Status().Reads) }
