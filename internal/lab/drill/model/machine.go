package model

import (
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/drill/scenario"
	"capline/internal/placer/bids"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// sealed stands for every result, bid and reply.
var sealed = []byte("sealed")

// A machine asks and reports by the agent's main rules, and comes and goes.
type machine struct {
	*scenario.Machine
	cores
	world  *world
	book   *bids.Book
	bidder bids.Bidder
	lanes  []lane
	pace   exchange.Pace
	// bid is the last that it placed, and left what has not been dealt of that. seen counts this session's tasks.
	bid, left bid
	seen      uint32
	stale     bool

	online                 bool
	session                int
	changesAt, pausedUntil time.Duration
}

type bid struct {
	want, idle int
	drained    bool
}

// A lane is a machine's business with one shard.
type lane struct {
	reports           []exchange.Report
	held              int
	reportBy, writeBy time.Duration
	prompt, greets    bool
}

func newMachine(w *world, cast *scenario.Machine) *machine {
	m := &machine{Machine: cast, cores: cores{count: cast.Cores}, world: w, book: w.books[int(cast.Index)%len(w.books)], lanes: make([]lane, len(w.shards))}
	if class := m.class(); class.Off > 0 && w.random.Float64() < float64(class.Off/(class.On+class.Off)) {
		m.changesAt = m.after(class.Off)
	}
	return m
}

func (m *machine) id() ident.Machine            { return ident.Machine(m.Index + 1) }
func (m *machine) enrollment() ident.Enrollment { return ident.Enrollment(m.Enrollment + 1) }
func (m *machine) class() *scenario.OwnerClass  { return &m.world.cast.Fleet[m.Class] }
func (m *machine) lane(id ident.Shard) *lane    { return &m.lanes[id-1] }

func (m *machine) after(mean scenario.Seconds) time.Duration {
	if mean == 0 {
		return never
	}
	return m.world.now + time.Duration(m.world.random.ExpFloat64()*float64(mean.Duration()))
}

// Forward and BidAgain make it a bids.Holder.
func (m *machine) Forward(offer bids.Offer) {
	m.world.shards[offer.Shard-1].send(m, exchange.Request{}, offer, true)
}

func (m *machine) BidAgain() { m.stale, m.world.wakeAt[m.Index] = true, m.world.now }

func (m *machine) join() {
	m.online, m.changesAt, m.stale, m.seen, m.bidder.Holder = true, m.after(m.class().On), true, 0, m
	m.book.Join(&m.bidder, m.enrollment())
	for i := range m.lanes {
		m.lanes[i].greets = m.world.now > 0
	}
}

func (m *machine) leave(until time.Duration) {
	if m.changesAt = until; !m.online {
		return
	}
	for _, s := range m.world.shards {
		if !m.world.isDown() {
			s.policy.Left(m.enrollment())
			s.policy.Gone(m.id())
		}
	}
	m.book.Leave(&m.bidder)
	m.crash()
	m.online, m.session = false, m.session+1
}

func (m *machine) pause(until time.Duration) {
	m.delay(until - m.world.now)
	m.pausedUntil = until
}

// wake does what is due, and returns when something next is.
func (m *machine) wake() time.Duration {
	w := m.world
	switch {
	case w.now < m.pausedUntil:
		return m.pausedUntil
	case w.now >= m.changesAt && m.online:
		m.leave(m.after(m.class().Off))
	case w.now >= m.changesAt:
		m.join()
	}
	if !m.online {
		return m.changesAt
	}
	next := min(m.changesAt, m.work(w.now, m.finish))
	if w.isDown() {
		return min(next, w.downUntil)
	}
	return min(next, m.ask())
}

func (m *machine) finish(t *task) {
	l := m.lane(t.job.shard.id)
	report := exchange.Report{Job: t.job.id, Task: t.id, Sealed: sealed, WorkedMicros: uint64(t.total.Microseconds()), LongestMicros: uint64(t.longest.Microseconds())}
	if l.reports = append(l.reports, report); len(l.reports) == 1 {
		l.reportBy = m.world.now + exchange.ResultsWait
	}
}

// ask sends a request if one is due, and returns when the next is.
func (m *machine) ask() (next time.Duration) {
	now, need := m.world.now, m.need()
	due := m.stale || need.idle > 0 && m.left.idle == 0 || need.want > 0 && m.left.want == 0 && m.queued() == 0
	next = never
	for i := range m.lanes {
		if at := m.letterDue(&m.lanes[i]); at > now {
			next = min(next, at)
		} else if next = now + step; !m.bidder.Occupied(ident.Shard(i + 1)) {
			due = true
		}
	}
	if !due {
		return next
	}
	m.bid, m.left, m.stale = need, need, false
	m.bidder.Place(&wire.Bid{Want: uint8(need.want), Idle: uint8(need.idle), Seen: m.seen, Sealed: sealed})
	for _, s := range m.world.shards {
		l := m.lane(s.id)
		if len(l.reports) == 0 && m.letterDue(l) > now {
			continue
		}
		if m.bidder.Occupied(s.id) {
			m.bid.drained = false
			continue
		}
		var offer bids.Offer
		if s.id == m.bidder.Last() {
			offer = m.book.Accompany(&m.bidder, s.id, now)
		}
		m.bidder.Occupy(s.id)
		s.send(m, exchange.Request{Reports: l.reports, Progress: m.progress(s, now)}, offer, false)
		l.reports, l.greets, l.writeBy = nil, false, now+exchange.StillEvery
	}
	m.book.Stand(&m.bidder, now)
	return now + step
}

func (m *machine) letterDue(l *lane) time.Duration {
	switch {
	case l.greets || len(l.reports) > 0 && (l.prompt || len(m.tasks) == 0):
		return 0
	case len(l.reports) > 0:
		return min(l.reportBy, l.writeBy)
	case l.held > 0:
		return l.writeBy
	}
	return never
}

// receive takes a reply. A machine drops the tasks that it no longer holds.
func (m *machine) receive(s *shard, advice exchange.Advice, grants []kernel.Grant, held []kernel.Held) {
	l := m.lane(s.id)
	m.pace, l.prompt, l.held, l.writeBy = advice.Pace, advice.Prompt, len(held), min(l.writeBy, s.now+exchange.StillEvery)
	if len(held) == len(grants) {
		l.writeBy = s.now + exchange.StillEvery
	}
	m.drop(func(t *task) bool {
		return t.job.shard == s && !slices.Contains(held, kernel.Held{Job: t.number, Task: t.id})
	})
	for i := range grants {
		j := s.jobOf(grants[i].Order().ID)
		t := newTask(j, grants[i].Held(), m.Speed)
		t.prompt, t.came = advice.Prompt || t.id.IsCombine(), s.now
		m.take(t)
	}
	for _, t := range m.tasks {
		t.prompt = t.prompt || advice.Prompt && t.job.shard == s
	}
	m.seen += uint32(len(grants))
	m.left.want, m.left.idle = max(0, m.left.want-len(grants)), max(0, m.left.idle-len(grants))
}
