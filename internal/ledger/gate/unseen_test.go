package gate

import (
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

// The stamp is from a history that the shard has lost. A placer shows the machine's later request first.
func TestAStampThatComesAfterAHigherNumber(t *testing.T) {
	lost, r := newRig(t), newRig(t)
	r.shard.tenure.mu.Lock()
	r.shard.stamper = lost.gate.config.Vault.Stamper()
	r.shard.tenure.mu.Unlock()
	_, reply := lost.send(lost.forward(1, firstAsk))
	later := firstAsk
	later.Seq = reply.Seq + 1
	r.send(r.forward(1, later))
	later.Stamp = exchange.Stamp{Seq: reply.Seq, Proof: reply.Proof}
	verdict, _ := r.send(r.forward(1, later))
	knownbugs.Expect(t, "placer-voids-stamps", verdict.Status == wire.Answered, "the shard deals on after a stamp of a lost history")
}

func TestARunningHostThatResumesFromASnapshotWithItsPlacer(t *testing.T) {
	r := newRig(t)
	r.send(r.forward(1, firstAsk))
	resumed := newRig(t) // It is as the first was at the snapshot: warm, and with its link open.
	verdict, _ := resumed.send(resumed.forward(1, firstAsk))
	knownbugs.Expect(t, "running-hosts-snapshot", verdict.Grants > 0, "a machine that drops its stamp is dealt under the same number again")
}
