package model

import (
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/ledger/scribe"
	"capline/internal/placer/bids"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A shard plans one entry in each step and applies the one before, so its policy's view lags as a leader's does.
type shard struct {
	*world
	id     ident.Shard
	kernel *kernel.Kernel
	policy *policy.Policy
	scribe scribe.Scribe

	news, flying     kernel.Entry
	waiting, planned []*forward
}

// A forward is a letter, a bid or both, on its way to a shard and back.
type forward struct {
	policy.Ask
	from    *machine
	session int
	offer   bids.Offer
	// A listing has a spent number, and so draws nothing.
	listing bool
	// sent has the reports as they were before the scribe heard them.
	sent []exchange.Report
}

// elect lets the entry that is on its way commit first.
func (s *shard) elect() {
	s.apply()
	s.policy = policy.New(s.kernel.View(), rand.New(rand.NewPCG(s.random.Uint64(), 2)))
	for _, book := range s.books {
		book.Vacate(s.id, s.now)
	}
}

func (s *shard) follow(update feed.Update) {
	s.policy.Follow(update)
	s.news = append(s.news, scribe.News(s.kernel, update)...)
	for _, order := range update.Open {
		s.news = s.news.Store(order.ID, 0, order.Terms.Groups, ident.Hash{})
	}
	for id := range update.Shares {
		s.policy.Admit(id)
	}
}

func (s *shard) round() {
	forwards, asks := s.waiting, make([]*policy.Ask, len(s.waiting))
	s.waiting = nil
	s.scribe.Reset()
	for i, f := range forwards {
		spent, _ := s.kernel.Seq(f.Machine)
		asks[i], f.sent = &f.Ask, slices.Clone(f.Request.Reports)
		if !f.listing {
			f.Request.Seq = spent + 1
		}
		s.scribe.Hear(s.kernel, f.Machine, f.Enrollment, &f.Request)
	}
	conditions := policy.Conditions{Elapsed: step, Wall: time.Unix(1_800_000_000, 0).Add(s.now), Serving: true, Placers: len(s.books)}
	entry := append(kernel.NewEntry(nil), s.news...).Decided(s.policy.Plan(conditions, asks))
	for i, f := range forwards {
		if f.Planned {
			entry = s.scribe.Turn(entry, i, f.Request.Seq, f.Offers)
		}
		if !f.from.online {
			s.policy.Gone(f.Machine)
		}
	}
	s.apply()
	s.news, s.flying, s.planned = nil, entry, forwards
	offer, summons := s.policy.Offer(), s.policy.Summons()
	for i, id := range slices.Concat(summons.Now, summons.Soon) {
		s.machines[id-1].summon(s, i < len(summons.Now))
	}
	for _, book := range s.books {
		book.Post(s.id, offer, s.now)
	}
}

func (s *shard) apply() {
	if s.flying == nil {
		return
	}
	outcome, asks := s.kernel.Apply(s.flying, true), make([]*policy.Ask, len(s.planned))
	for i, f := range s.planned {
		asks[i] = &f.Ask
	}
	s.policy.Observe(outcome.WithoutKeys(), asks)
	for _, f := range s.planned {
		var reply kernel.Reply
		if f.Planned {
			reply, outcome.Replies = outcome.Replies[0], outcome.Replies[1:]
			if reply.Again { // A modelled machine forgets no task.
				reply.Grants = nil
			}
			s.Turns, s.Grants = s.Turns+1, s.Grants+len(reply.Grants)
		} else {
			s.HandedBack++
		}
		s.answer(f, reply.Grants)
	}
	s.flying, s.planned = nil, nil
}

func (s *shard) answer(f *forward, grants []kernel.Grant) {
	m, verdict := f.from, wire.Verdict{Dry: f.Dry, Rest: f.Rest, Grants: uint8(len(grants)), Used: f.Offered}
	if f.Planned {
		_, held := s.kernel.Holdings(f.Machine)
		verdict.Sealed, verdict.Cores = sealed, uint16(min(len(held), m.Cores))
		m.receive(s, &f.Ask, grants, held)
	} else {
		for _, report := range f.sent {
			m.file(report, true)
		}
	}
	if f.session == m.session {
		m.book.Settle(&m.bidder, s.id, &f.offer, &verdict, s.now)
	}
	if len(grants) > 0 {
		m.book.Delivered(&f.offer, s.now)
	}
	m.book.Release(&f.offer)
	if f.Planned || len(m.lane(s.id).reports) > 0 {
		s.wakeAt[m.Index] = s.now
	}
}

// send queues a machine's request.
func (s *shard) send(m *machine, q exchange.Request, offer bids.Offer, onlyBid bool) *forward {
	f := &forward{from: m, session: m.session, offer: offer}
	q.Summonable, q.Cores, q.MemoryMiB, q.Pace, q.Reports = true, uint16(m.Cores), 4096, m.pace, slices.Clip(q.Reports)
	if taken := int(offer.Taken); offer.Made() {
		q.Want, q.Idle, q.Drained = uint8(max(0, m.bid.want-taken)), uint8(max(0, m.bid.idle-taken)), m.bid.drained && taken == 0
		f.Urgent, f.NoFresh = m.bid.want+exchange.UrgentRoom-taken-int(q.Want), offer.NoFresh
	}
	f.Machine, f.Enrollment, f.Request, f.OnlyBid = m.id(), m.enrollment(), q, onlyBid
	s.waiting = append(s.waiting, f)
	return f
}
