package gate

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/lab/bidtest"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func (r *rig) greet(machine ident.Machine, greeting exchange.Request) (wire.Verdict, exchange.Reply) {
	f := r.forward(machine, greeting)
	f.Bid = nil
	return r.send(f)
}

func TestOnlyAGreetingThatTellsNothingIsSparedItsTurn(t *testing.T) {
	r := newRig(t)
	r.send(r.forward(1, firstAsk))
	r.out.Send((&wire.Gone{Shard: 1, Machine: 2, Enrollment: 2}).Append(nil))
	r.greet(9, exchange.Request{Seq: 1})
	excusable := exchange.Request{Seq: 2, Excusable: true}
	for name, c := range map[string]struct {
		machine  ident.Machine
		greeting exchange.Request
		want     wire.Status
	}{
		"a machine that holds a task":   {1, excusable, wire.Answered},
		"a machine that was seen to go": {2, excusable, wire.Answered},
		"a worker that needs a reply":   {3, exchange.Request{Seq: 2}, wire.Answered},
		"another incarnation's stamp":   {4, exchange.Request{Seq: 2, Excusable: true, Stamp: exchange.Stamp{Seq: 1}}, wire.Answered},
		"a spent number":                {5, exchange.Request{Excusable: true}, wire.Answered},
		"a stranger with no news":       {6, excusable, wire.Excused},
	} {
		if verdict, _ := r.greet(c.machine, c.greeting); verdict.Status != c.want {
			t.Errorf("for %s the status is %d", name, verdict.Status)
		}
	}
	check(t, r.shard.Do(t.Context(), nil, func(k *kernel.Kernel, _ *policy.Policy) {
		if spent, _ := k.Seq(6); spent != 0 {
			t.Errorf("the greeting that was excused has spent number %d", spent)
		}
	}))
}

// The others' turns keep their own requests, though the policy and the scribe count only those that are heard.
func TestAnExcusedGreetingShiftsNoOtherTurnOfItsEntry(t *testing.T) {
	r := newRig(t)
	var frames []byte
	for machine := ident.Machine(1); machine <= 8; machine++ {
		f := r.forward(machine, firstAsk)
		if machine%2 == 1 {
			f = r.forward(machine, exchange.Request{Seq: 1, Excusable: true})
			f.Bid = nil
		}
		f.ID = uint64(machine)
		frames = f.Append(frames)
	}
	r.out.Send(frames)
	for range 8 {
		if v := <-r.verdicts; (v.Status == wire.Excused) != (v.ID%2 == 1) || int(v.Grants) != 1-int(v.ID%2) {
			t.Errorf("machine %d gets %+v", v.ID, v)
		}
	}
	check(t, r.shard.Do(t.Context(), nil, func(k *kernel.Kernel, _ *policy.Policy) {
		for machine := ident.Machine(1); machine <= 8; machine++ {
			if _, held := k.Holdings(machine); len(held) != 1-int(machine%2) {
				t.Errorf("machine %d holds %v", machine, held)
			}
		}
	}))
}

func TestTheStampOfAnExcusableGreetingStillProvesARollback(t *testing.T) {
	lost, r := newRig(t), newRig(t)
	f := lost.forward(1, exchange.Request{Seq: 1})
	f.Bid = nil
	_, reply := lost.send(f)
	verdict, _ := r.greet(1, exchange.Request{Seq: 2, Excusable: true, Stamp: exchange.Stamp{Seq: reply.Seq * bidtest.Stride, Proof: reply.Proof}})
	if verdict.Status != wire.Retry || !r.shard.rolledBack.Load() {
		t.Errorf("the status is %d, and the shard goes on", verdict.Status)
	}
}

func TestTurnsAreCountedByKind(t *testing.T) {
	r := newRig(t)
	bid := r.forward(1, firstAsk)
	bid.Letter = nil
	_, dealt := r.send(bid)
	name := exchange.Name{Job: secret.ID(), Task: dealt.Parts[0].Grants[0].Task}
	r.greet(1, exchange.Request{Progress: []exchange.Progress{{Name: name}}})
	r.greet(1, exchange.Request{})
	r.greet(1, exchange.Request{Seq: 2})
	r.greet(1, exchange.Request{Seq: 3, Reports: []exchange.Report{{Job: name.Job, Task: name.Task, Failure: exchange.Disowned}}})
	for range maxAnswering { // An entry is counted after its verdicts have left.
		r.gate.answering <- struct{}{}
	}
	for kind, counter := range r.gate.metrics.turns {
		if got := valueOf(counter); got != 1 {
			t.Errorf("there are %v turns of the kind %s", got, turnKindNames[kind])
		}
	}
	if got := valueOf(r.gate.metrics.dealt); got != 1 {
		t.Errorf("%v tasks count as dealt", got)
	}
}

func valueOf(counter prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	return must.Get(registry.Gather())[0].GetMetric()[0].GetCounter().GetValue()
}
