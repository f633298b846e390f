package main

import (
	"slices"
	"time"

	"capline/internal/base/codec"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
)

const (
	// flushEvery is how often placers write to the log while no machine waits. They do so together, to share an entry.
	flushEvery = 100 * time.Millisecond
	// entryHeader is a version and a time.
	entryHeader = 7
)

// A placer deals its leased tasks against its leased budgets, and tells the ledger afterwards.
type placer struct {
	ledger     *ledger
	index      int
	fromLedger func(func())
	accounts   map[owner]*account

	tasks []leasedTask
	// idle machines have budget, and no card that they may take.
	idle []*machine
	// recent is about the last second's grants.
	recent   float64
	ordered  int
	recalled bool

	outbox []func()
	size   int
	urgent bool
	// unconfirmed reports are also kept by their machines, which send them again after a crash.
	unconfirmed []report
}

type leasedTask struct {
	id      ident.Task
	readers []owner
}

type report struct {
	task ident.Task
	by   owner
}

// An account is one enrollment's leased budget at one placer.
type account struct {
	at                       *placer
	owner                    owner
	share                    *share
	machines, balance, lease int
	ordered                  bool
	orderedAt                time.Duration
	waiting                  []*machine
}

func newPlacer(l *ledger, index int) *placer {
	p := &placer{ledger: l, index: index, fromLedger: l.link(index), accounts: map[owner]*account{}}
	var connected []*machine
	for _, m := range l.machines {
		if m.placer != index {
			continue
		}
		if p.accounts[m.owner] == nil {
			a := &account{at: p, owner: m.owner}
			a.share, p.accounts[m.owner] = &share{account: a}, a
		}
		p.accounts[m.owner].machines++
		connected = append(connected, m)
	}
	// Ordering for every machine at once spares each a round trip of its own.
	for _, m := range connected {
		p.accounts[m.owner].topUp(false)
	}
	p.orderTasks(len(connected), true)
	return p
}

func (p *placer) orderTasks(n int, urgent bool) {
	p.ordered = max(n, 1)
	p.send(urgent, func() { p.ledger.orders = append(p.ledger.orders, p) }, n)
}

// send queues a step for the log, where it takes an opcode and the numbers given. What the ledger decides is not logged.
func (p *placer) send(urgent bool, step func(), numbers ...int) {
	encoded := make([]byte, 1, 32)
	for _, n := range numbers {
		encoded = codec.AppendUint(encoded, uint64(n))
	}
	p.outbox, p.size = append(p.outbox, step), p.size+len(encoded)
	if urgent && !p.urgent {
		p.urgent = true
		p.ledger.after(0, p.flush)
	}
}

func (p *placer) flush() {
	l, steps, size := p.ledger, p.outbox, p.size
	if len(steps) == 0 || l.dead(p.index) {
		return
	}
	p.outbox, p.size, p.urgent, p.unconfirmed = nil, 0, false, nil
	l.toLedger(func() {
		l.size += size + 1
		for _, step := range steps {
			step()
		}
	})
}

func (p *placer) tick() {
	if p.recent *= 1 - flushEvery.Seconds(); p.recalled {
		for _, task := range p.tasks {
			p.send(false, func() { p.ledger.release(task.id) }, int(task.id))
		}
		p.tasks, p.recalled = nil, false
	}
	p.flush()
}

func (p *placer) ask(m *machine) {
	for _, task := range m.hand {
		p.resend([]report{{task, m.owner}})
	}
	m.hand = nil
	p.serve(m)
}

func (p *placer) resend(reports []report) {
	for _, r := range reports {
		result := shardtest.Answer(r.task)
		p.send(false, func() { p.ledger.noteReader(r.task, r.by); p.ledger.reports++ }, int(r.task), int(r.by), len(result))
		p.size, p.unconfirmed = p.size+len(result), append(p.unconfirmed, r)
	}
}

// serve hands the machine a key at once if it can, and orders more of whatever is running low.
func (p *placer) serve(m *machine) {
	a := p.accounts[m.owner]
	if a.balance == 0 {
		a.waiting = append(a.waiting, m)
	} else if !p.deal(a, m) {
		p.idle = append(p.idle, m)
	}
	a.topUp(a.balance == 0 && len(a.waiting) == 1 && !m.working)
	if want := 4 + len(p.idle) + int(p.recent); p.ordered == 0 && (len(p.idle) > 0 || len(p.tasks) < want/2) {
		p.orderTasks(want, len(p.idle) > 0)
	}
}

func (p *placer) deal(a *account, m *machine) bool {
	l := p.ledger
	for i, first := 0, l.rand.Int()/2; i < len(p.tasks); i++ {
		at := (first + i) % len(p.tasks)
		// Reading the ledger's merges is fair: none takes effect while a lease that was made before it is out.
		task, readers := p.tasks[at].id, distinct(p.tasks[at].readers, l.mergedInto)
		if slices.Contains(readers, l.root(m.owner)) {
			continue
		}
		last := len(readers) > 0
		if p.tasks[at].readers = append(readers, m.owner); last {
			takeAt(&p.tasks, at)
		}
		a.balance--
		p.recent++
		p.send(false, func() {
			a.share.held--
			l.spent++
			if l.noteReader(task, m.owner); last {
				l.release(task)
			}
		}, int(task), int(m.owner))
		l.hand(m, []ident.Task{task})
		return true
	}
	return false
}

func (p *placer) stock(tasks []leasedTask) {
	idle := p.idle
	p.tasks, p.idle = append(p.tasks, tasks...), nil
	for i, m := range idle {
		if i == len(idle)-1 || len(p.tasks) == 0 {
			p.ordered, p.idle = 0, append(p.idle, idle[i+1:]...)
			p.serve(m)
			return
		}
		p.serve(m)
	}
	p.ordered = 0
}

// topUp orders ahead of need. The lease doubles while it lasts less than the horizon, and halves when it lasts twice that.
func (a *account) topUp(hungry bool) {
	l, n := a.at.ledger, 0
	if !a.ordered && a.balance <= max(a.lease, a.machines)/2 {
		if lasted := l.now - a.orderedAt; lasted < l.horizon {
			a.lease = min(2*a.lease, l.capGroups)
		} else if lasted >= 2*l.horizon {
			a.lease /= 2
		}
		a.lease, a.ordered, a.orderedAt = max(a.lease, a.machines), true, l.now
		n = max(a.lease-a.balance, 1)
	}
	if n > 0 || hungry {
		hungry = len(a.waiting) > 0
		a.at.send(hungry, func() { l.order(a.share, n, hungry) }, int(a.owner), n)
	}
}

func (a *account) credit(n int) {
	waiting := a.waiting
	a.balance, a.ordered, a.waiting = a.balance+n, false, nil
	for _, m := range waiting {
		a.at.serve(m)
	}
}

func (a *account) giveBack() {
	n := a.balance
	a.balance = 0
	a.at.send(true, func() { a.at.ledger.refund(a.share, n) }, int(a.owner), n)
}
