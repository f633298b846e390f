package main

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// A ledger leases out owners' budgets and the deck. It charges a lease when it makes it,
// and refunds only what a living placer gives back.
type ledger struct {
	*world
	placers []*placer
	horizon time.Duration
	// free is each owner's budget that is neither spent nor leased, and shares are its accounts at placers.
	free       []int
	shares     [][]*share
	spent      int
	merging    []merging
	mergedInto map[owner]owner

	// holder is the placer that has each task, inDeck or dealt. readersOf is who is known to have its key.
	holder    []int
	readersOf [][]owner
	deck      []ident.Task
	undealt   int
	// orders are the placers that want tasks, oldest first.
	orders  []*placer
	reports int
	size    int
}

const inDeck, dealt = -1, -2

// A share is the ledger's side of one enrollment's account at one placer. An order stands until it is served.
type share struct {
	*account
	held, ordered    int
	hungry, recalled bool
}

type merging struct {
	a, b         owner
	acknowledged func()
}

// newEscrow leases each account about horizon of its use, or with none, one task for each of its machines.
func newEscrow(horizon time.Duration) func(*world) design {
	return func(w *world) design {
		l := &ledger{
			world: w, mergedInto: map[owner]owner{}, shares: make([][]*share, w.owners()+1), readersOf: make([][]owner, w.groups),
			free: slices.Repeat([]int{w.capGroups / w.margin}, w.owners()+1), holder: slices.Repeat([]int{dealt}, w.groups),
			placers: make([]*placer, w.placers), horizon: horizon,
		}
		for i := range l.placers {
			l.placers[i] = newPlacer(l, i)
		}
		l.reviewAll()
		w.every(flushEvery, func() {
			for _, p := range l.placers {
				p.tick()
			}
		})
		return l
	}
}

func (l *ledger) ask(m *machine)     { l.placers[m.placer].ask(m) }
func (l *ledger) root(e owner) owner { return cmp.Or(l.mergedInto[e], e) }
func (l *ledger) finished() bool     { return l.undealt == 0 && l.reports == l.grants }
func (l *ledger) charged() int       { return l.spent }

// review puts a task that nobody holds into the deck, unless two owners are known to have read it.
func (l *ledger) review(task ident.Task) {
	if g := task.Index(); l.holder[g] == dealt && len(distinct(l.readersOf[g], l.mergedInto)) < 2 {
		l.holder[g], l.deck = inDeck, append(l.deck, task)
		l.undealt++
	}
}

func (l *ledger) reviewAll() {
	for g := range l.holder {
		l.review(ident.GroupTask(uint32(g)))
	}
}

func (l *ledger) release(task ident.Task) {
	l.holder[task.Index()] = dealt
	l.undealt--
	l.review(task)
}

func (l *ledger) noteReader(task ident.Task, e owner) {
	if readers := &l.readersOf[task.Index()]; !slices.Contains(*readers, e) {
		*readers = append(*readers, e)
	}
}

// order asks for budget. If a machine is waiting and none is free, the owner's other leases are recalled.
func (l *ledger) order(s *share, n int, hungry bool) {
	root := l.root(s.owner)
	if !slices.Contains(l.shares[root], s) {
		l.shares[root] = append(l.shares[root], s)
	}
	s.ordered += n
	s.hungry = hungry && s.ordered > 0
	if l.lease(root); s.hungry {
		l.recall(root)
	}
}

// lease serves an owner's orders, waiting machines first. Leases shrink with the budget, so that little needs recalling.
func (l *ledger) lease(root owner) {
	if slices.ContainsFunc(l.merging, func(m merging) bool { return m.a == root || m.b == root }) {
		return
	}
	for _, hungry := range []bool{true, false} {
		for _, s := range l.shares[root] {
			if n := min(s.ordered, l.free[root], 1+l.free[root]/len(l.shares[root])); n > 0 && s.hungry == hungry {
				l.free[root] -= n
				s.held, s.ordered, s.hungry = s.held+n, 0, false
				s.at.fromLedger(func() { s.credit(n) })
			}
		}
	}
}

func (l *ledger) recall(root owner) {
	for _, s := range l.shares[root] {
		if s.held > 0 && !s.recalled {
			s.recalled = true
			s.at.fromLedger(s.giveBack)
		}
	}
}

func (l *ledger) refund(s *share, n int) {
	s.held, s.recalled = s.held-n, false
	l.free[l.root(s.owner)] += n
	l.lease(l.root(s.owner))
}

// replace ends a dead placer's leases. Its tasks are dealt again, but it may have spent any of its budget.
func (l *ledger) replace(index int) {
	old := l.placers[index]
	l.placers[index] = newPlacer(l, index)
	l.placers[index].resend(old.unconfirmed)
	l.commit(func() {
		for _, a := range old.accounts {
			l.spent += a.share.held
			*a.share = share{account: a}
		}
		l.orders = slices.DeleteFunc(l.orders, func(p *placer) bool { return p == old })
		for g, holder := range l.holder {
			if holder == index {
				l.release(ident.GroupTask(uint32(g)))
			}
		}
	})
}

// merge stops both owners' leases, and takes effect once those that are out have come back or expired.
func (l *ledger) merge(a, b owner, acknowledged func()) {
	l.commit(func() { l.merging = append(l.merging, merging{a, b, acknowledged}) })
}

func (l *ledger) settle(m merging) bool {
	l.recall(m.a)
	l.recall(m.b)
	both := slices.Concat(l.shares[m.a], l.shares[m.b])
	if slices.ContainsFunc(both, func(s *share) bool { return s.held > 0 }) {
		return false
	}
	l.mergedInto[m.b], l.shares[m.a] = m.a, both
	l.free[m.a] = max(0, l.free[m.a]+l.free[m.b]-l.capGroups/l.margin)
	l.reviewAll()
	l.commit(func() { l.lease(m.a) })
	m.acknowledged()
	return true
}

// apply leases tasks, each with both its cards, so that its placer alone can keep the two readers apart.
func (l *ledger) apply() (size int) {
	l.merging = slices.DeleteFunc(l.merging, l.settle)
	for len(l.orders) > 0 && len(l.deck) > 0 {
		p := l.orders[0]
		l.orders = l.orders[1:]
		tasks := make([]leasedTask, min(p.ordered, 1+len(l.deck)/(2*len(l.placers))))
		for i := range tasks {
			task := takeAny(l.rand, &l.deck)
			l.holder[task.Index()] = p.index
			tasks[i] = leasedTask{task, slices.Clone(l.readersOf[task.Index()])}
		}
		p.fromLedger(func() { p.stock(tasks) })
	}
	if len(l.orders) > 0 && l.undealt > 0 {
		for _, p := range l.placers {
			p.fromLedger(func() { p.recalled = true })
		}
	}
	size, l.size = l.size+entryHeader, 0
	return size
}
