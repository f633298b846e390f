package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func (r *rig) present(machine ident.Machine, answer exchange.Present) {
	hello := wire.Hello{Machine: machine, Enrollment: ident.Enrollment(machine)}
	sealed := r.gate.config.Vault.Channel(hello.Machine, hello.Enrollment).SealRequest(nil, wire.MusterShard, answer.Append(nil))
	r.out.Send((&wire.Present{Shard: 1, Hello: hello, Sealed: sealed}).Append(nil))
}

// answerCall has the machines of some owners, from the first on, answer a call. It returns once the shard has counted them.
func (r *rig) answerCall(call uint64, owners ident.Machine) {
	for machine := ident.Machine(1); machine <= owners; machine++ {
		r.present(machine, exchange.Present{Call: call})
	}
	r.send(&wire.Forward{Shard: 2})
	r.reads()
}

func TestAColdShardHearsNoRequestUntilHalfOfTheOwnersHaveAnsweredItsCall(t *testing.T) {
	r := newRig(t)
	r.gate.eachShard(func(s *Shard) { s.muster.Begin() })
	r.reads()
	call := r.shard.muster.Call()
	r.shard.muster.Discount(call, nil)
	r.answerCall(call+2, 50)
	r.answerCall(call, 24)
	if verdict, _ := r.send(r.forward(1, firstAsk)); verdict.Status != wire.Retry {
		t.Errorf("with 24 of 50 owners, the verdict is %+v", verdict)
	}
	if r.shard.muster.HeardEnough() {
		t.Error("24 of 50 owners are enough")
	}
	r.answerCall(call, 25)
	if verdict, _ := r.send(r.forward(1, firstAsk)); verdict.Status != wire.Retry || !r.shard.muster.HeardEnough() {
		t.Errorf("with 25, and no word from the other shards, the verdict is %+v", verdict)
	}
	r.shard.muster.End(call)
	if verdict, _ := r.send(r.forward(1, firstAsk)); verdict.Status != wire.Answered {
		t.Errorf("with 25, the verdict is %+v", verdict)
	}
}

// The stamp is from a history that the shard has lost. A placer shows the machine's later request first, and an old answer.
func TestAPlacerCannotVoidTheStampOfARespondentWhoIsStillCalled(t *testing.T) {
	lost, r := newRig(t), newRig(t)
	_, reply := lost.send(lost.forward(1, firstAsk))
	var respondents feed.Enrollments
	respondents.Add(1)
	respondents.Add(2)
	roll, later := &r.shard.muster.Roll, firstAsk
	later.Seq = reply.Seq + 1
	isAnswered := func(machine ident.Machine) bool {
		verdict, _ := r.send(r.forward(machine, later))
		return verdict.Status == wire.Answered
	}
	if roll.Suspect(); isAnswered(1) {
		t.Fatal("a new leader does not wait to hear whom it must call")
	}
	roll.Follow(7, respondents)
	r.present(2, exchange.Present{Call: roll.Call(), Unsure: true})
	if r.answerCall(roll.Call()+2, 1); isAnswered(1) || !isAnswered(2) || !isAnswered(3) {
		t.Fatal("only a witness that has not answered should wait")
	}
	stamp := exchange.Stamp{Proof: reply.Proof}
	check(t, lost.shard.Do(t.Context(), nil, func(k *kernel.Kernel, _ *policy.Policy) { stamp.Seq, _ = k.Seq(1) }))
	r.present(1, exchange.Present{Call: roll.Call(), Stamp: stamp})
	if r.answerCall(0, 0); !r.shard.rolledBack.Load() {
		t.Error("the stamp proves nothing")
	}
}

func TestAMusterThatBeginsAgainCountsNobodyUntilItKnowsWhoIsNew(t *testing.T) {
	r := newRig(t)
	r.gate.eachShard(func(s *Shard) { s.muster.Begin() })
	r.reads()
	if r.answerCall(r.shard.muster.Call(), 50); r.shard.muster.HeardEnough() {
		t.Error("they may all be newcomers")
	}
}

func TestAForgedStampStopsNothing(t *testing.T) {
	r := newRig(t)
	_, reply := r.send(r.forward(1, firstAsk))
	forged := firstAsk
	forged.Stamp = exchange.Stamp{Seq: 1 << 40, Proof: reply.Proof}
	if _, reply = r.send(r.forward(2, forged)); len(reply.Parts) != 1 {
		t.Errorf("the reply is %+v", reply)
	}
	check(t, r.shard.Do(t.Context(), nil, func(k *kernel.Kernel, _ *policy.Policy) {
		if k.RolledBack() {
			t.Error("the shard has stopped")
		}
	}))
}

func TestOnlyAWordOnAnOldLinkShowsAnUnbrokenHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, late := new(link), &link{attachedAt: 100}
		old.vouched.Store(true)
		g := &Gate{links: map[*link]struct{}{old: {}, late: {}}, pulses: 100}
		for _, speaker := range []*link{late, old} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			time.AfterFunc(wire.PulseEvery, func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				g.pulses++
				old.silentPulses.Add(1)
				speaker.silentPulses.Store(0)
				g.vouch()
			})
			if unbroken := g.AwaitContinuity(ctx); unbroken != (speaker == old) || late.vouched.Load() != unbroken {
				t.Errorf("the old link spoke: %t, the history is unbroken: %t, the new link carries turns: %t", speaker == old, unbroken, late.vouched.Load())
			}
			cancel()
		}
	})
}

func TestAMusterBeginsOnceEveryLinkIsNewerThanTheLastWordOfOneThatIsLost(t *testing.T) {
	r := newRig(t)
	g := &Gate{links: map[*link]struct{}{}, pulses: 100}
	g.shards[1].Store(r.shard)
	first, second, late := &link{attachedAt: 1}, &link{attachedAt: 2}, &link{attachedAt: 100}
	for _, l := range []*link{first, second, late} {
		g.links[l] = struct{}{}
	}
	first.vouched.Store(true)
	if g.detach(first); r.shard.muster.Call() != 0 {
		t.Error("one placer's loss began a muster")
	}
	g.pulses += 2
	second.silentPulses.Store(2)
	if g.detach(second); r.shard.muster.Call() == 0 {
		t.Error("a link that opened beside a dead one passed for an old one")
	}
	r.shard.muster.End(r.shard.muster.Call())
	if g.detach(late); r.shard.muster.Call() == 0 {
		t.Error("the last link's loss began no muster")
	}
}

// A snapshot of a running ledger has links that seem open, and whose placers gave them up long ago.
func TestANewLinkBesideSilentOnesGetsNoKeyBeforeAMuster(t *testing.T) {
	r := newRig(t)
	r.send(r.forward(1, firstAsk))
	resumed := &rig{t: t, gate: r.gate, shard: r.shard, verdicts: make(chan wire.Verdict, 1)}
	resumed.link()
	for range absentAfterPulses + 2 {
		if verdict, _ := resumed.send(r.forward(2, firstAsk)); verdict.Status != wire.Retry {
			t.Fatalf("the verdict is %+v", verdict)
		}
		r.gate.pulse()
	}
	resumed.reads()
	r.shard.muster.Discount(r.shard.muster.Call(), nil) // as the directory's answer would
	resumed.answerCall(r.shard.muster.Call(), 25)
	if r.shard.muster.HeardEnough() {
		r.shard.muster.End(r.shard.muster.Call()) // as the other shards' word would
	}
	if verdict, _ := resumed.send(r.forward(2, firstAsk)); verdict.Status != wire.Answered {
		t.Errorf("after the muster, the verdict is %+v", verdict)
	}
}
