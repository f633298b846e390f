package bids

import (
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func spent(*machine, Offer) wire.Verdict { return wire.Verdict{Dry: wire.Spent} }

func TestAVerdictThatANewEpochOvertookStartsNoLongRest(t *testing.T) {
	w := newWorld()
	w.add(1, 1, each)
	w.verdict = spent
	w.Post(1, wire.Offer{Cards: 1}, w.now)
	w.verdict = fill
	w.Post(1, wire.Offer{Cards: 1, Epoch: 1}, w.now)
	if w.run(5 * shortestRest); w.dealt[1] != 1 {
		t.Errorf("after %d offers it has nothing", w.offers)
	}
}

func TestACallReachesAnOwnerWhoIsSpent(t *testing.T) {
	w := newWorld()
	w.add(1, 1, each)
	w.verdict = spent
	w.Post(1, wire.Offer{Cards: 1}, w.now)
	w.run(time.Second)
	w.verdict = fill
	w.Post(1, wire.Offer{Cards: 1, Called: []ident.Enrollment{1}}, w.now)
	if w.offers != 2 {
		t.Errorf("its bid was offered %d times", w.offers)
	}
}
