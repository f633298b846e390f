package gate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func (r *rig) bid(machine ident.Machine, request exchange.Request) *wire.Forward {
	f := r.forward(machine, request)
	f.Letter = nil
	return f
}

func TestNoWayOfOfferingABidDrawsMoreThanItAskedFor(t *testing.T) {
	const want = 5
	r, dice := newRig(t), rand.New(rand.NewPCG(1, 2))
	for machine := ident.Machine(1); machine <= 4; machine++ {
		f, before := r.bid(machine, exchange.Request{Seq: 1, Want: want, Idle: want, Cores: want}), r.reads()
		for taken := range uint8(12) {
			if f.Taken = taken; machine > 1 {
				f.Taken = uint8(dice.IntN(want + 3))
			}
			r.send(f)
		}
		if drawn := r.reads() - before; drawn == 0 || drawn > want {
			t.Errorf("a bid for %d drew %d", want, drawn)
		}
	}
}

func TestALetterVoidsEarlierBids(t *testing.T) {
	r := newRig(t)
	old := r.bid(1, firstAsk)
	r.send(r.forward(1, exchange.Request{Seq: 2}))
	if verdict, _ := r.send(old); !verdict.Again || r.reads() != 0 {
		t.Errorf("got %+v, and %d reads", verdict, r.reads())
	}
}

func TestABidGoesOnlyWithItsOwnLetter(t *testing.T) {
	r := newRig(t)
	f := r.forward(1, firstAsk)
	f.Bid = r.bid(1, askOf(2)).Bid
	if _, reply := r.send(f); reply.Seq != 1 || r.reads() != 0 {
		t.Errorf("got %+v, and %d reads", reply, r.reads())
	}
}

func TestABidThatGetsNothingIsNotWrittenAndStillStands(t *testing.T) {
	r := newRig(t)
	f := r.bid(1, firstAsk)
	r.blobsDown.Store(true)
	r.send(f) // any commands that the policy had
	before := r.logged()
	for range 20 {
		if verdict, _ := r.send(f); verdict.Status != wire.Answered || verdict.Dry == wire.NotDry || len(verdict.Sealed) > 0 {
			t.Fatalf("got %+v", verdict)
		}
	}
	if grown := r.logged() - before; grown > 0 {
		t.Errorf("the log grew by %d bytes", grown)
	}
	r.blobsDown.Store(false)
	if verdict, reply := r.send(f); verdict.Grants != 1 || verdict.Used != 1 || reply.Shard != 1 || reply.Held != 1 {
		t.Errorf("got %+v in %+v", reply, verdict)
	}
}

func TestAListCarriesOnlyTheKeysThatAMachineLacks(t *testing.T) {
	r := newRig(t)
	_, dealt := r.send(r.bid(1, exchange.Request{Seq: 1, Want: 2, Idle: 2, Cores: 2}))
	lacked := dealt.Parts[0].Grants[1]
	_, list := r.send(r.forward(1, exchange.Request{Missed: []exchange.Name{{Job: secret.ID(), Task: lacked.Task}}}))
	if got := list.Parts[0].Grants; len(got) != 2 || !got[0].Kept || got[0].Key != [32]byte{} || got[1].Kept || got[1].Key != lacked.Key {
		t.Errorf("the list is %+v", got)
	}
}

func TestARepeatCarriesNoKeyOfADealThatCrossedItsBid(t *testing.T) {
	r := newRig(t)
	r.send(r.bid(1, exchange.Request{Seq: 1, Want: 3, Idle: 3, Cores: 4}))
	crossed := r.forward(1, exchange.Request{Seq: 2, Want: 4, Idle: 4, Cores: 4})
	crossed.Taken = 3
	r.send(crossed)
	_, list := r.send(crossed)
	if got := list.Parts[0].Grants; len(got) != 4 || !got[0].Kept || !got[1].Kept || !got[2].Kept || got[3].Kept {
		t.Errorf("the list is %+v", got)
	}
}

func TestALetterThatMissesNoKeyGetsNoneOfADealThatCrossedIt(t *testing.T) {
	r := newRig(t)
	r.send(r.bid(1, exchange.Request{Seq: 1, Want: 2, Idle: 2, Cores: 4}))
	_, list := r.send(r.forward(1, exchange.Request{}))
	if got := list.Parts[0].Grants; len(got) != 2 || !got[0].Kept || !got[1].Kept {
		t.Errorf("the list is %+v", got)
	}
}

func TestARepeatCarriesNoKeyThatAnotherBidDrew(t *testing.T) {
	r := newRig(t)
	first := r.forward(1, exchange.Request{Seq: 1, Want: 2, Idle: 2, Cores: 4})
	alone := r.forward(1, exchange.Request{Seq: 2, Cores: 4})
	alone.Bid = nil
	r.send(first)
	r.send(alone)
	r.send(r.bid(1, exchange.Request{Seq: 3, Want: 2, Idle: 2, Cores: 4}))
	for _, repeated := range []*wire.Forward{first, alone} {
		_, list := r.send(repeated)
		if got := list.Parts[0].Grants; len(got) != 4 || slices.ContainsFunc(got, func(g exchange.Grant) bool { return !g.Kept }) {
			t.Errorf("the list is %+v", got)
		}
	}
}

func TestARepeatCarriesOnlyTheKeysThatItMayHaveMissed(t *testing.T) {
	r := newRig(t)
	for machine, request := range map[ident.Machine]func(ident.Machine, exchange.Request) *wire.Forward{1: r.bid, 2: r.forward} {
		r.send(request(machine, exchange.Request{Seq: 1, Want: 2, Idle: 2, Cores: 4}))
		second := request(machine, exchange.Request{Seq: 2, Want: 2, Idle: 2, Cores: 4})
		r.send(second)
		_, list := r.send(second)
		if got := list.Parts[0].Grants; len(got) != 4 || !got[0].Kept || !got[1].Kept || got[2].Kept || got[3].Kept {
			t.Errorf("the list of machine %d is %+v", machine, got)
		}
	}
}

func TestAnOldBidIsRefusedAndAFalseDateAgesNoOther(t *testing.T) {
	r := newRig(t)
	dates := r.gate.dates
	dated := func(machine ident.Machine, date exchange.Date) bool {
		request := firstAsk
		request.Date = date
		verdict, _ := r.send(r.bid(machine, request))
		return verdict.Grants > 0
	}
	age := func() {
		for range 2 * bidLifePulses {
			dates.pulse()
		}
	}
	first := dates.issue()
	dated(1, exchange.Date{At: 1 << 60})
	if age(); !dated(2, first) {
		t.Error("a machine's false date made a true one old")
	}
	second := dates.issue()
	if !dated(3, second) || !dated(4, first) {
		t.Error("a recent bid was refused")
	}
	if age(); dated(5, first) || !dated(6, second) {
		t.Error("the old bid drew, or the last one did not")
	}
}
