package model

import (
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/drill/scenario"
	"capline/internal/placer/bids"
	"capline/internal/policy"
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
	// arriving has the tasks whose input is on the link, the soonest first.
	arriving []*task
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
	// low is set when the queue would run dry unless it were topped up now.
	low, drained bool
}

// A lane is a machine's business with one shard.
type lane struct {
	reports                       []exchange.Report
	held                          int
	reportBy, heardAt, quietUntil time.Duration
	// hurried is set while it has a report that must go at once, and unlisted until it has asked for the list of what it holds.
	hurried, greets, unlisted bool
}

func (l *lane) writeBy() time.Duration { return max(l.heardAt, l.quietUntil) + exchange.StillEvery }

func newMachine(w *world, cast *scenario.Machine) *machine {
	m := &machine{Machine: cast, cores: cores{count: cast.Cores}, world: w, book: w.books[int(cast.Index)%len(w.books)], lanes: make([]lane, len(w.shards))}
	if class := m.class(); class.Off > 0 && !w.AllOnline && w.random.Float64() < float64(class.Off/(class.On+class.Off)) {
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
	m.changesAt = until
	if !m.online {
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
	m.pausedUntil, m.world.frozen = until, append(m.world.frozen, frozen{m, m.world.now})
}

// summon ends a machine's quiet at a shard, and may have it ask for its list at once.
func (m *machine) summon(s *shard, atOnce bool) {
	if l := m.lane(s.id); m.online {
		l.quietUntil, l.unlisted, s.wakeAt[m.Index] = min(l.quietUntil, s.now), l.unlisted || atOnce, s.now
	}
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
	next := min(m.changesAt, m.unload(), m.work(w.now, m.finish))
	if w.isDown() {
		return min(next, w.downUntil)
	}
	return min(next, m.ask())
}

func (m *machine) finish(t *task) {
	report := exchange.Report{Job: t.job.id, Task: t.id, Sealed: sealed, WorkedMicros: uint64(t.total.Microseconds()), LongestMicros: uint64(t.longest.Microseconds())}
	if m.suffers(m.class().Lie) {
		report.Sealed = m.lie()
	}
	m.file(report, t.prompt)
}

// file keeps a report for the next letter.
func (m *machine) file(report exchange.Report, hurried bool) {
	l := m.lane(m.world.jobOf(report.Job).shard.id)
	l.reports, l.hurried = append(l.reports, report), l.hurried || hurried
	if len(l.reports) == 1 {
		l.reportBy = m.world.now + exchange.ResultsWait
	}
}

// ask sends a request if one is due, and returns when the next is.
func (m *machine) ask() (next time.Duration) {
	now, need := m.world.now, m.need(len(m.arriving), m.roundTrip())
	due := m.stale || need.idle > 0 && m.left.idle == 0 || need.want > 0 && m.left.want == 0 && need.low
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
		listing := l.unlisted || len(l.reports) == 0 && !l.greets
		if s.id == m.bidder.Last() && !listing {
			offer = m.book.Accompany(&m.bidder, s.id, now)
		}
		m.bidder.Occupy(s.id)
		s.send(m, exchange.Request{Reports: l.reports, Progress: m.progress(s, now)}, offer, false).listing = listing
		l.reports, l.hurried, l.greets, l.unlisted, l.heardAt = nil, false, false, false, now
	}
	m.book.Stand(&m.bidder, now)
	return now + step
}

func (m *machine) letterDue(l *lane) time.Duration {
	switch {
	case l.greets || l.unlisted || len(l.reports) > 0 && (l.hurried || len(m.tasks) == 0):
		return 0
	case len(l.reports) > 0:
		return min(l.reportBy, l.writeBy())
	case l.held > 0:
		return l.writeBy()
	}
	return never
}

// receive takes a reply. A machine drops the tasks that it no longer holds.
func (m *machine) receive(s *shard, a *policy.Ask, grants []kernel.Grant, held []kernel.Held) {
	l := m.lane(s.id)
	if len(held) == len(grants) {
		l.heardAt = s.now
	}
	m.pace, l.held, l.quietUntil, l.unlisted = a.Pace, len(held), 0, l.unlisted || a.CalledOff > 0
	if a.Quiet > 0 {
		l.quietUntil = s.now + a.Quiet
	}
	isOver := func(t *task) bool {
		return t.job.shard == s && !slices.Contains(held, kernel.Held{Job: t.number, Task: t.id})
	}
	m.drop(isOver)
	m.arriving = slices.DeleteFunc(m.arriving, isOver)
	for i := range grants {
		j := s.jobOf(grants[i].Order().ID)
		t := newTask(j, grants[i].Held(), m.Speed)
		t.prompt, t.first = a.Hurries(j.id) || t.id.IsCombine(), a.IsFirst(j.id)
		m.download(t)
	}
	for _, t := range m.tasks {
		t.prompt = t.prompt || t.job.shard == s && a.Hurries(t.job.id)
	}
	l.hurried = l.hurried || slices.ContainsFunc(l.reports, func(r exchange.Report) bool { return a.Hurries(r.Job) })
	m.seen += uint32(len(grants))
	m.left.want, m.left.idle = max(0, m.left.want-len(grants)), max(0, m.left.idle-len(grants))
}
