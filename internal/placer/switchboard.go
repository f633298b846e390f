package placer

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"capline/internal/placer/lottery"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// spareLanes is how many requests a connection may have open beyond one for each shard that the placer knows.
	spareLanes = 4
	// signalsPerGoroutine spreads the waking of a whole fleet over the cores.
	signalsPerGoroutine = 128
)

// The switchboard joins machines to shards. One lock guards the lottery, the routes and the open requests.
// It is held for well under a microsecond a request, and never during a write to a machine.
type switchboard struct {
	placer *placer

	mu       sync.Mutex
	sessions map[*session]struct{}
	stopped  bool
	lottery  *lottery.Lottery[*session]
	// routes is indexed by shard, and requests by ID.
	routes   []*route
	requests map[uint64]*request
	lastID   uint64
	notice   wire.Notice
	// signals wait here to be sent until the lock is released.
	signals []signal
}

// A signal is a small frame for one machine: a wake, or with shard 0 the present notice.
type signal struct {
	to     *session
	shard  ident.Shard
	called bool
}

func newSwitchboard(p *placer) *switchboard {
	b := &switchboard{placer: p, sessions: map[*session]struct{}{}, requests: map[uint64]*request{}}
	var seed [32]byte
	rand.Read(seed[:])
	b.lottery = lottery.New(mathrand.New(mathrand.NewChaCha8(seed)), func(s *session, shard ident.Shard, called bool) {
		b.signals = append(b.signals, signal{s, shard, called})
	})
	return b
}

// unlock releases the lock, and then sends the signals that were raised under it.
func (b *switchboard) unlock() {
	signals := b.signals
	b.signals = nil
	b.mu.Unlock()
	for chunk := range slices.Chunk(signals, signalsPerGoroutine) {
		if len(signals) > signalsPerGoroutine/8 {
			go b.send(chunk)
		} else {
			b.send(chunk)
		}
	}
}

func (b *switchboard) send(signals []signal) {
	frame := newBuffer()
	defer frame.release()
	for _, signal := range signals {
		if signal.shard == 0 {
			b.sendNotice(signal.to)
			continue
		}
		b.placer.counters.wakes.Add(1)
		frame.bytes = (&wire.Wake{Shard: signal.shard, Called: signal.called}).Append(frame.bytes[:0])
		signal.to.send(frame.bytes)
	}
}

// sendNotice sends the notice until it has sent the current one, since an older one may race with it.
func (b *switchboard) sendNotice(to *session) {
	current := func() wire.Notice {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.notice
	}
	for notice := current(); to.send(notice.Append(nil)); {
		sent := notice
		if notice = current(); notice == sent {
			return
		}
	}
}

func (b *switchboard) enter(s *session) error {
	b.mu.Lock()
	defer b.unlock()
	if b.stopped {
		return errors.New("the placer is stopping")
	}
	b.sessions[s] = struct{}{}
	b.signals = append(b.signals, signal{to: s})
	return nil
}

func (b *switchboard) leave(s *session) {
	b.mu.Lock()
	defer b.unlock()
	for len(s.open) > 0 {
		b.close(s.open[0])
	}
	b.lottery.Leave(&s.ticket)
	delete(b.sessions, s)
	// Anyone can claim a machine's number, so only a proven connection's end is reported.
	if !s.proven.Load() || s.elsewhere || b.stopped {
		return
	}
	for _, shard := range s.asked {
		if leader := b.routes[shard].leader; leader != nil {
			leader.sender.Send((&wire.Gone{Shard: shard, Machine: s.hello.Machine}).Append(nil))
		}
	}
}

func (b *switchboard) noteElsewhere(s *session) {
	b.mu.Lock()
	defer b.unlock()
	s.elsewhere = true
}

func (b *switchboard) park(s *session, now lottery.Moment) {
	b.mu.Lock()
	defer b.unlock()
	b.lottery.Park(&s.ticket, now)
}

// submit forwards a machine's request, or bounces an ask that would only waste the ledger's time.
func (b *switchboard) submit(s *session, asked *wire.Request, forward *wire.Forward, now lottery.Moment) error {
	b.mu.Lock()
	twice := slices.ContainsFunc(s.open, func(r *request) bool { return r.shard == asked.Shard })
	if twice || len(s.open) > int(b.notice.Shards)+spareLanes {
		b.unlock()
		return errors.New("the machine has more than one request open at a shard")
	}
	outcome, promising := lottery.Outcome{Busy: !asked.Idle, Aside: asked.Called && !asked.Idle}, false
	if asked.Asks && !outcome.Aside {
		outcome.Drew, promising = b.lottery.Ask(&s.ticket, asked.Shard, now)
	}
	called := asked.Asks && b.lottery.Called(&s.ticket, asked.Shard)
	if asked.Asks && asked.Bounceable && !promising && !called {
		answer := wire.Answer{Shard: asked.Shard, Status: wire.Bounced}
		answer.Next = b.lottery.Settle(&s.ticket, asked.Shard, lottery.Outcome{Busy: outcome.Busy, Aside: outcome.Aside}, now)
		b.unlock()
		b.placer.counters.bounced.Add(1)
		s.answer(&answer)
		return nil
	}
	defer b.unlock()
	if asked.Shard != 0 && !slices.Contains(s.asked, asked.Shard) {
		b.route(asked.Shard)
		s.asked = append(s.asked, asked.Shard)
	}
	forward.NoDraw, forward.NoFresh = !asked.Asks, !outcome.Drew
	return b.open(s, forward, asked.Asks, outcome, now)
}

// settle closes the requests that a ledger has answered, and fills in where each answer goes.
func (b *switchboard) settle(from *link, deliveries []delivery, now lottery.Moment) {
	b.mu.Lock()
	defer b.unlock()
	for i := range deliveries {
		d := &deliveries[i]
		r := b.requests[d.verdict.ID]
		switch {
		case r == nil: // answered by another node already, or its machine has gone
		case d.verdict.Status == wire.Retry:
			b.retryLater(r, from, now)
		default:
			d.to, d.shard = r.session, r.shard
			b.placer.fitness.noteDelay(now-r.opened, now)
			d.next = b.conclude(r, &d.verdict, now)
			b.close(r)
		}
	}
}

// conclude tells the lottery how a request ended, and returns the shard that the machine should ask next, if any.
func (b *switchboard) conclude(r *request, verdict *wire.Verdict, now lottery.Moment) ident.Shard {
	s := r.session
	if verdict.Status != wire.Answered {
		s.pacer.charge(refusalCost)
		return 0
	}
	if !s.proven.Load() {
		s.proven.Store(true)
		b.lottery.Join(&s.ticket, s.hello.Machine, s.hello.Enrollment, now)
	}
	if !r.asks {
		return 0
	}
	b.placer.counters.countAsk(verdict)
	outcome := r.outcome
	outcome.Again, outcome.Grants, outcome.Dry, outcome.Rest = verdict.Again, int(verdict.Grants), verdict.Dry, verdict.Rest
	outcome.Cores = int(verdict.Cores)
	return b.lottery.Settle(&s.ticket, r.shard, outcome, now)
}

func (b *switchboard) tick(now lottery.Moment) {
	b.mu.Lock()
	defer b.unlock()
	for _, route := range b.routes {
		b.review(route, now)
	}
	b.lottery.Tick(now)
}

func (b *switchboard) setPlacers(n int) {
	b.mu.Lock()
	defer b.unlock()
	b.lottery.SetPlacers(n)
}

func (b *switchboard) setServing(serving bool) {
	b.mu.Lock()
	defer b.unlock()
	b.notice.Serving = serving
	b.broadcast()
}

func (b *switchboard) broadcast() {
	for s := range b.sessions {
		b.signals = append(b.signals, signal{to: s})
	}
}

// shutDown admits no more sessions, and returns those that there are.
func (b *switchboard) shutDown() (sessions []*session) {
	b.mu.Lock()
	defer b.unlock()
	b.stopped = true
	for s := range b.sessions {
		sessions = append(sessions, s)
	}
	return sessions
}
