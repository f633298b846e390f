package bids

import (
	"testing"
	"time"
)

// steadyWorld has 2,000 machines at work, of which 100 ask in each second.
func steadyWorld() *world {
	w := newWorld()
	w.task = 20 * time.Second
	w.Post(1, plenty, w.now)
	for i := range 2000 {
		w.add(1, 8, func(int) int { return i + 1 })
		w.run(TickEvery)
	}
	w.serveAt(100_000, 20*time.Millisecond)
	w.offers = 0
	return w
}

func TestAShortStallRefusesNoMachineAtWork(t *testing.T) {
	w := steadyWorld()
	w.delay(3 * 100_000)
	if w.run(3 * time.Second); w.offers < 290 {
		t.Errorf("of 300 machines %d were offered", w.offers)
	}
}

func TestDealingSoonStopsWhenNothingIsDelivered(t *testing.T) {
	w := steadyWorld()
	w.delay(60 * 100_000)
	if w.run(50 * time.Second); w.offers > 800 {
		t.Errorf("it went on for %d s", w.offers/100)
	}
}

func TestNobodyLeavesTheLineWhileRequestsWaitToBeRead(t *testing.T) {
	w := newWorld()
	w.add(10, 1, each)
	w.SetBacklog(time.Second)
	w.Post(1, plenty, w.now)
	w.run(time.Second)
	early := w.offers
	w.SetBacklog(0)
	if w.run(TickEvery); early != 0 || w.offers != 10 {
		t.Errorf("%d bids were offered with a backlog, and %d after it", early, w.offers-early)
	}
}

func TestABacklogShedsMachinesByItsLength(t *testing.T) {
	for backlog, want := range map[time.Duration][2]int{2 * time.Second: {400, 750}, 10 * time.Second: {1, 300}} {
		w := steadyWorld()
		w.SetBacklog(backlog)
		w.run(2 * time.Minute)
		if rate := w.rateOver(20 * time.Second); rate < want[0] || rate > want[1] {
			t.Errorf("with a backlog of %v, %d tasks a second are left of 800", backlog, rate)
		}
	}
}
