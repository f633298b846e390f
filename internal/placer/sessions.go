package placer

import (
	"slices"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// flushesPerGoroutine spreads writing to a whole fleet over the cores.
	flushesPerGoroutine = 128
	// pingsPerSecond is about the most that idle machines spend on seeing that the placer is alive, however many they are.
	pingsPerSecond = 200
)

// A sessionSet is the connected machines, and decides when each is written to. The switchboard's lock guards it.
type sessionSet struct {
	all map[*session]struct{}
	// proven has each machine's latest connection, once a ledger has answered a request on that.
	proven map[ident.Machine]*session
	// notice is for a machine that has no dealings with any of crowdedShards.
	notice        wire.Notice
	crowdedShards []ident.Shard
	// unflushed lists the sessions to write to once the lock is released.
	unflushed []*session
	// lingering lists those to write to soon, oldest first, and crowdedLingering those that wait longer.
	lingering, crowdedLingering []lingerer
}

type lingerer struct {
	session *session
	since   bids.Moment
}

func newSessionSet() sessionSet {
	return sessionSet{all: map[*session]struct{}{}, proven: map[ident.Machine]*session{}, notice: wire.Notice{Quiet: wire.LeastQuiet}}
}

func (m *sessionSet) remove(s *session) {
	delete(m.all, s)
	if m.proven[s.hello.Machine] == s {
		delete(m.proven, s.hello.Machine)
	}
}

// flush writes to sessions. It must not be called under the lock.
func flush(sessions []*session) {
	write := func(sessions []*session) {
		for _, s := range sessions {
			s.send(nil)
		}
	}
	for chunk := range slices.Chunk(sessions, flushesPerGoroutine) {
		if len(sessions) > flushesPerGoroutine/8 {
			go write(chunk)
		} else {
			write(chunk)
		}
	}
}

// tell sends a machine a frame as soon as the lock is released.
func (m *sessionSet) tell(s *session, message wire.Message) {
	s.outbox.add(message, 0)
	m.unflushed = append(m.unflushed, s)
}

// tellSoon leaves a frame for the machine's next write, which comes within lingerFor.
func (m *sessionSet) tellSoon(s *session, message wire.Message, now bids.Moment) {
	notice, line := m.noticeFor(s), &m.lingering
	if notice.Crowded {
		line = &m.crowdedLingering
	}
	if s.outbox.add(message, now) {
		*line = append(*line, lingerer{s, now})
	}
	if s.notice != notice {
		s.notice = notice
		s.outbox.add(&s.notice, now)
	}
}

// endLingering has the frames written that have waited their longest.
func (m *sessionSet) endLingering(now bids.Moment) {
	end := func(line []lingerer, longest time.Duration) []lingerer {
		for len(line) > 0 && now-line[0].since >= longest {
			if oldest := line[0]; oldest.session.outbox.waitsSince(oldest.since) {
				m.unflushed = append(m.unflushed, oldest.session)
			}
			line[0], line = lingerer{}, line[1:]
		}
		return line
	}
	m.lingering = end(m.lingering, lingerFor(wire.Notice{}))
	m.crowdedLingering = end(m.crowdedLingering, lingerFor(m.crowdedNotice()))
}

func (m *sessionSet) tellNotice(s *session) {
	s.notice = m.noticeFor(s)
	m.tell(s, &s.notice)
}

func (m *sessionSet) broadcast() {
	for s := range m.all {
		m.tellNotice(s)
	}
}

// setCrowding takes whether the placer is crowded for all machines, and the shards that make it so for their own.
func (m *sessionSet) setCrowding(forAll bool, shards []ident.Shard) {
	m.notice.Crowded, m.notice.Quiet, m.crowdedShards = forAll, quietFor(len(m.all), forAll), shards
}

func (m *sessionSet) noticeFor(s *session) wire.Notice {
	if slices.ContainsFunc(m.crowdedShards, s.bidder.DealsWith) {
		return m.crowdedNotice()
	}
	return m.notice
}

func (m *sessionSet) crowdedNotice() wire.Notice {
	notice := m.notice
	notice.Crowded, notice.Quiet = true, quietFor(len(m.all), true)
	return notice
}

// quietFor is how long machines are asked to go without a ping, and so how long they stay if this placer freezes.
// Crowding only multiplies it: a few machines' pings cost little, and a muster may be waiting for those very machines.
// Where only a ping or two would fit between heartbeats there are none. They would gain little, and in a sudden shortage
// each machine would send one before it could be told not to.
func quietFor(machines int, crowded bool) time.Duration {
	const whenCrowded = 4
	quiet := max(time.Duration(machines/pingsPerSecond/5*5)*time.Second, wire.LeastQuiet) // in steps, so that it seldom changes
	if crowded || quiet > wire.MostQuiet/3 {
		quiet *= whenCrowded
	}
	return min(quiet, wire.MostQuiet)
}
