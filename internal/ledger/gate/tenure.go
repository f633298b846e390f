package gate

import (
	"context"
	"slices"
	"sync"
	"time"

	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// bulletinEvery spaces the bulletins that only count cards down. Other news goes at once.
	bulletinEvery = 10 * time.Millisecond
	// reviewEvery is how soon an ended job's secret leaves memory.
	reviewEvery = 100 * time.Millisecond
)

// A tenure is what this node keeps only while it leads a shard: its jobs' secrets, and what placers were told.
type tenure struct {
	mu   sync.Mutex
	term uint64 // zero while another leads

	admitted map[ident.Job]bool
	version  uint64
	reviewed time.Time

	offer     shard.Bulletin
	announced time.Time
}

// followLeadership starts or ends the tenure, and returns a channel that closes when it should be called again.
func (s *Shard) followLeadership() <-chan struct{} {
	_, changed := s.group.Leader()
	var term uint64
	if s.group.IsLeader() {
		term = s.group.Status().Term
	}
	s.setTerm(term)
	return changed
}

func (s *Shard) setTerm(term uint64) {
	t := &s.tenure
	t.mu.Lock()
	defer t.mu.Unlock()
	if term == t.term {
		return
	}
	s.busy.Store(false)
	if s.open.Swap(false) {
		s.gate.Announce(wire.Bulletin{Shard: s.id, Term: t.term})
	}
	for id := range t.admitted {
		s.gate.config.Vault.Forget(id)
	}
	t.term, t.admitted = term, nil
}

// observe runs on the apply goroutine after each of this node's entries, and before any of its keys leave.
func (s *Shard) observe(now time.Time, serving bool) {
	t := &s.tenure
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.term == 0 {
		return
	}
	first, busy := !s.open.Load(), s.state.Busy()
	if first || !busy || s.state.Version() != t.version || now.Sub(t.reviewed) >= reviewEvery {
		s.reviewJobs()
		t.version, t.reviewed = s.state.Version(), now
	}
	if first {
		s.state.OpenHands(s.passes.issue)
	}
	s.open.Store(true)
	if wasBusy := s.busy.Swap(busy); busy && !wasBusy {
		s.nudge()
	}

	offer := s.state.Bulletin()
	if !serving {
		offer.Cards, offer.Called = 0, nil
	}
	urgent := first || offer.Epoch != t.offer.Epoch || (offer.Cards == 0) != (t.offer.Cards == 0)
	changed := offer.Cards != t.offer.Cards || offer.Weight != t.offer.Weight || !slices.Equal(offer.Called, t.offer.Called)
	if urgent || changed && now.Sub(t.announced) >= bulletinEvery {
		offer.Called = slices.Clone(offer.Called)
		t.offer, t.announced = offer, now
		s.gate.Announce(wire.Bulletin{Shard: s.id, Term: t.term, Leading: true, Offer: offer})
	}
}

// reviewJobs makes the vault hold the secrets of exactly the jobs that have not ended.
func (s *Shard) reviewJobs() {
	vault, before := s.gate.config.Vault, s.tenure.admitted
	s.tenure.admitted = make(map[ident.Job]bool, len(before))
	for _, j := range s.state.Jobs() {
		if j.State().Ended() {
			continue
		}
		order := j.Order()
		if s.tenure.admitted[order.ID] = before[order.ID]; before[order.ID] || !s.gate.config.BlobsUp() {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		err := vault.Admit(ctx, order)
		if cancel(); err != nil {
			s.gate.config.Logger.Error("cannot serve a job", "job", order.ID, "error", err)
		}
		s.tenure.admitted[order.ID] = err == nil
	}
	for id := range before {
		if !s.tenure.admitted[id] {
			vault.Forget(id)
		}
	}
}
