package muster_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/ledger/muster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A census has owners from 1 up. Enrollments above a million are merged into the first.
type census int

func (c census) KnownOwners(newcomers feed.Enrollments) (count int) {
	if len(newcomers) == 0 {
		return int(c)
	}
	for e := range ident.Enrollment(c) {
		if !newcomers.Has(e + 1) {
			count++
		}
	}
	return count
}

func (c census) KnownOwner(e ident.Enrollment) (ident.Enrollment, bool) {
	if e > 1e6 {
		return 1, true
	}
	return e, int(e) <= int(c)
}

func TestItWaitsForHalfOfTheOwnersOrAFewHundred(t *testing.T) {
	for owners, needed := range map[census]ident.Enrollment{0: 0, 1: 1, 2: 2, 3: 2, 5: 3, 40: 20, 500_000: 256} {
		var m muster.Muster
		m.Begin()
		var heard ident.Enrollment
		for !m.Advance(0, owners).Over() {
			heard++
			m.Hear(m.Call(), heard)
		}
		if heard != needed || !m.HeardEnough() {
			t.Errorf("of %d owners it waited for %d", owners, heard)
		}
	}
}

func TestNeitherACheatNorAPlacerNorTimeEndsTheWait(t *testing.T) {
	var m muster.Muster
	m.Begin()
	earlier := m.Call()
	m.Hear(earlier, 2)
	m.Advance(muster.Patience-time.Second, census(4))
	m.Begin()
	m.Hear(earlier, 3)
	m.End(earlier)
	for _, cheat := range []ident.Enrollment{1, 1, 1e6 + 1, 1e6 + 2, 77} {
		m.Hear(m.Call(), cheat)
	}
	if count := m.Advance(muster.Patience-time.Second, census(4)); m.HeardEnough() || m.Call() == 0 {
		t.Fatalf("it is over at %+v", count)
	}
	if _, overdue := m.Overdue(); overdue {
		t.Error("it is overdue within the minute")
	}
	count := m.Advance(24*time.Hour, census(4))
	if m.Excuse(earlier); m.HeardEnough() {
		t.Errorf("it is over at %+v", count)
	}
	if _, overdue := m.Overdue(); !overdue {
		t.Error("it is not overdue after a day")
	}
}

func TestOwnersWhoCameAfterTheStartCountForNothing(t *testing.T) {
	var m muster.Muster
	var newcomers feed.Enrollments
	m.Begin()
	for e := ident.Enrollment(6); e <= 20; e++ {
		newcomers.Add(e)
		m.Hear(m.Call(), e)
	}
	m.Discount(m.Call(), newcomers)
	if count := m.Advance(0, census(20)); count.Present != 0 || count.Needed != 3 {
		t.Errorf("it is at %+v", count)
	}
}

func TestAwaitHeardGivesOnlyACallThatEnoughHaveAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m muster.Muster
		calls := make(chan uint64, 1)
		go func() { calls <- m.AwaitHeard(t.Context()) }()
		for _, step := range []func(){m.Begin, func() { m.End(m.Call()) }, m.Begin, func() { m.Advance(time.Second, census(4)) }} {
			step()
			if synctest.Wait(); len(calls) > 0 {
				t.Fatal("it did not wait")
			}
		}
		m.Excuse(m.Call())
		if call := <-calls; call == 0 || call != m.Call() {
			t.Errorf("it gave call %d for %d", call, m.Call())
		}
		m.End(m.Call())
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if call := m.AwaitHeard(ctx); call != 0 {
			t.Errorf("it gave call %d after the end", call)
		}
	})
}
