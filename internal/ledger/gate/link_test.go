package gate

import (
	"testing"

	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// fill stalls the shard for the rest of the test, and fills its queue.
func (r *rig) fill() {
	stalled := make(chan struct{})
	go func() {
		_ = r.shard.Do(r.t.Context(), nil, func(*kernel.Kernel, *policy.Policy) { close(stalled); <-r.t.Context().Done() })
	}()
	<-stalled
	// The proposer may still take one entry's worth before it stalls too.
	for _, size := range []int{fullBytes, queueEntries * fullBytes} {
		r.shard.enqueue(func() bool { return r.shard.queue.addBatch(&batch{out: r.out, plaintext: make([]byte, size)}) })
	}
}

// A forgery shows whether it was opened, since it is then refused.
func TestAFullShardTurnsRequestsBackUnopened(t *testing.T) {
	r := newRig(t)
	forged := r.forward(1, firstAsk)
	forged.Letter[40] ^= 1
	if verdict, _ := r.send(forged); verdict.Status != wire.Refused {
		t.Errorf("with room, the status is %d", verdict.Status)
	}
	r.fill()
	if verdict, _ := r.send(forged); verdict.Status != wire.Retry {
		t.Errorf("with none, the status is %d", verdict.Status)
	}
}

// BenchmarkTurningBack sends a full shard the letters of a million machines, and reads the verdicts.
func BenchmarkTurningBack(b *testing.B) {
	const machines, together = 1_000_000, 200
	r := newRig(b)
	letter := exchange.Request{Seq: 1, Reports: []exchange.Report{{Job: secret.ID(), Sealed: make([]byte, 48)}}}
	writes := make([][]byte, machines/together)
	for m := range machines {
		f := r.forward(ident.Machine(m+1), letter)
		f.Bid = nil
		writes[m%len(writes)] = f.Append(writes[m%len(writes)])
	}
	r.fill()
	for b.Loop() {
		for _, frames := range writes {
			r.out.Send(frames)
			for range together {
				if verdict := <-r.verdicts; verdict.Status != wire.Retry {
					b.Fatalf("status %d", verdict.Status)
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*machines), "ns/letter")
}
