// Package muster holds a shard back after a cold start, until enough owners' machines have shown their stamps.
//
// Ledgers that went back in time together with their store are just as they once rightly were. Only machines remember more,
// and a cheat forgets on purpose. So whoever comes first must get nothing until others have had their say.
//
// A stamp proves only its own shard's loss, while in the lost history any shard may have dealt the same documents.
// So a muster that has heard enough goes on until every other shard's has too.
//
// A cluster with a witness needs none of this, unless a log is unproven.
package muster

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

const (
	// Patience is how long new uploads wait for owners who could answer and do not. No time frees an earlier one.
	Patience = time.Minute
	// enoughOwners ends the wait in a fleet of any size.
	enoughOwners = 256
)

// Enough is how many of the known owners must answer. One owner's word is never enough while there is another.
// The directory's log depends on it.
func Enough(known int) int { return min(max((known+1)/2, 2), known, enoughOwners) }

// A Census is the owners whom the directory has seen in the last day.
// It goes by enrollments, since a merge gives a newcomer no stamp, and takes none from an earlier owner.
type Census interface {
	// KnownOwners leaves out those who were seen only as newcomers.
	KnownOwners(newcomers feed.Enrollments) int
	// KnownOwner returns an enrollment's owner after merges, and whether that enrollment itself was seen.
	KnownOwner(ident.Enrollment) (owner ident.Enrollment, known bool)
}

// A Muster is one replica's of one shard. It is safe for concurrent use.
type Muster struct {
	call atomic.Uint64
	// short is set while too few owners have answered the call.
	short atomic.Bool
	// Roll hears those who come late.
	Roll Roll

	mu        sync.Mutex
	present   map[ident.Enrollment]bool
	newcomers feed.Enrollments
	// discounted tells that the newcomers are known.
	discounted bool
	waited     time.Duration
	// orders are the directory's last, while this replica leads.
	orders Orders
	// heard, if anybody waits on it, is closed when a call has next been heard by enough.
	heard chan struct{}
}

// Orders are what the directory asks of a shard's leader. With none, it holds a muster after each cold start.
type Orders struct {
	// Proof, unless it is zero, names a report of an unproven log. The shard holds a muster for it, which ends only after the order has.
	Proof uint64
	// Waived tells that a witness vouches for the shard and the directory, so no start needs a muster. It never comes with a Proof.
	Waived bool
}

// Obey takes the directory's orders. A leader that steps down takes them back, by giving none.
func (m *Muster) Obey(orders Orders) {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.orders
	m.orders = orders
	switch {
	case orders.Waived:
		m.end()
	case orders.Proof == last.Proof:
	case orders.Proof != 0:
		m.begin()
	default:
		m.signal()
	}
}

// Orders returns those in force.
func (m *Muster) Orders() Orders {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.orders
}

// Begin holds the shard back, under a new call, unless musters are waived.
func (m *Muster) Begin() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.orders.Waived {
		m.begin()
	}
}

func (m *Muster) begin() {
	m.present, m.newcomers, m.discounted, m.waited = map[ident.Enrollment]bool{}, nil, false, 0
	m.short.Store(true) // first, so that nobody sees the new call as heard
	m.call.Store(newCall())
}

func newCall() uint64 {
	var call [8]byte
	rand.Read(call[:])
	return binary.BigEndian.Uint64(call[:]) | 1
}

// Call is the number that machines must repeat, so that no placer can end the wait with what they once said.
// It is zero once the wait is over.
func (m *Muster) Call() uint64 { return m.call.Load() }

// HeardEnough reports whether the shard waits for no more machines. It may still wait for other shards.
func (m *Muster) HeardEnough() bool { return !m.short.Load() }

// AwaitHeard returns the call once the shard waits only for other shards, or zero once ctx ends.
func (m *Muster) AwaitHeard(ctx context.Context) uint64 {
	for ctx.Err() == nil {
		m.mu.Lock()
		if m.heard == nil {
			m.heard = make(chan struct{})
		}
		call, enough, heard := m.Call(), m.HeardEnough() && m.orders.Proof == 0, m.heard
		m.mu.Unlock()
		if call != 0 && enough {
			return call
		}
		select {
		case <-heard:
		case <-ctx.Done():
		}
	}
	return 0
}

// Hear notes that a machine has answered a call. Its stamp must have been judged.
func (m *Muster) Hear(call uint64, from ident.Enrollment) {
	m.Roll.hear(call, from)
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.HeardEnough() && call == m.Call() {
		m.present[from] = true
	}
}

// End ends the wait under one call, and no later one: every shard has heard enough, or this one's start was not cold after all.
func (m *Muster) End(call uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if call == m.Call() && m.orders.Proof == 0 {
		m.end()
	}
}

func (m *Muster) end() {
	m.call.Store(0)
	m.short.Store(false)
	m.present = nil
}

// FollowDoubt has the Roll follow one. Those who answered the muster need not answer for it again.
func (m *Muster) FollowDoubt(doubt uint64, respondents ...feed.Enrollments) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isNews := m.Roll.Follow(doubt, respondents...); isNews {
		for e := range m.present {
			m.Roll.hear(m.Roll.Call(), e)
		}
	}
}

// A Count is how far a muster has come.
type Count struct {
	Present, Needed int
	Waited          time.Duration
}

// Over reports whether enough owners have answered.
func (c Count) Over() bool { return c.Present >= c.Needed }

// Overdue returns the call, and whether too few have answered it in their time.
func (m *Muster) Overdue() (call uint64, overdue bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.Call(), !m.HeardEnough() && m.waited >= Patience
}

// Done returns the Proof of the orders, once the muster for it has heard enough or has waited its time.
func (m *Muster) Done() (proof uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.HeardEnough() || m.waited >= Patience {
		return m.orders.Proof
	}
	return 0
}

// Discount keeps some enrollments from counting under one call.
func (m *Muster) Discount(call uint64, newcomers feed.Enrollments) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if call == m.Call() {
		m.newcomers, m.discounted = newcomers, true
	}
}

// MayAdvance reports whether the directory has said who does not count under the present call.
func (m *Muster) MayAdvance() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.discounted
}

// Excuse ends the wait for machines under one call. The shard must know which jobs are still to wait.
func (m *Muster) Excuse(call uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if call == m.Call() {
		m.stopHearing()
	}
}

func (m *Muster) stopHearing() {
	m.short.Store(false)
	m.signal()
}

func (m *Muster) signal() {
	if m.heard != nil {
		close(m.heard)
		m.heard = nil
	}
}

// Advance adds time in which machines could have answered. The muster has heard enough once the count that it returns is Over.
func (m *Muster) Advance(elapsed time.Duration, census Census) Count {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := census.KnownOwners(m.newcomers)
	needed, owners := Enough(known), map[ident.Enrollment]bool{}
	for e := range m.present {
		if owner, counts := census.KnownOwner(e); counts && !m.newcomers.Has(e) {
			owners[owner] = true
		}
		if len(owners) >= needed {
			break
		}
	}
	m.waited += elapsed
	count := Count{len(owners), needed, m.waited}
	if count.Over() {
		m.stopHearing()
	}
	if known == 0 && m.orders.Proof == 0 {
		m.call.Store(0) // No other shard waits for a machine either.
	}
	return count
}
