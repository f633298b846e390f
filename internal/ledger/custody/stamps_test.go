package custody_test

import (
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/ledger/custody"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func TestAStampCountsOnlyForWhatItWasMadeOf(t *testing.T) {
	sealed := must.Get(vault.Releaser().Release(nil, newShard(t).draw(2, 7, kernel.Fresh, 1), 0, receipt, exchange.Reply{Shard: 3}, nil))
	var reply exchange.Reply
	check(t, reply.Decode(must.Get(vault.Channel(4, 2).OpenReply(nil, receipt, sealed))))
	stamp, own, restored := exchange.Stamp{Seq: reply.Seq, Proof: reply.Proof}, vault.Stamper(), custody.NewVault(custody.Secret{1}, ident.Hash{2}).Stamper()
	if !own.Genuine(3, 4, 2, stamp) {
		t.Error("the reply's own stamp does not count")
	}
	if own.Genuine(1, 4, 2, stamp) || own.Genuine(3, 5, 2, stamp) || own.Genuine(3, 4, 3, stamp) || restored.Genuine(3, 4, 2, stamp) ||
		own.Genuine(3, 4, 2, exchange.Stamp{Seq: 8, Proof: stamp.Proof}) {
		t.Error("it counts for another shard, machine, enrollment, incarnation or number")
	}
}

func TestAnEndCountsOnlyForItsIncarnation(t *testing.T) {
	secret, first, second, third := custody.Secret{1}, ident.Hash{1}, ident.Hash{2}, ident.Hash{3}
	stops := func(from *custody.Vault, judge ident.Hash) bool {
		return custody.NewVault(secret, judge).Stamper().Genuine(1, 2, 3, exchange.EndStamp(from.ProveEnds([]ident.Hash{first})[first]))
	}
	restored := custody.NewVault(secret, second)
	if !stops(restored, first) {
		t.Error("the end of an incarnation does not count there")
	}
	if stops(restored, second) || stops(restored, third) {
		t.Error("it counts in the incarnation that gave it, or in a later one")
	}
	if stops(custody.NewVault(custody.Secret{2}, second), first) {
		t.Error("another cluster's word counts")
	}
}

// BenchmarkStamp is the cost of one, to make or to check. A reply has one, however many grants it has.
func BenchmarkStamp(b *testing.B) {
	stamper := vault.Stamper()
	b.ReportAllocs()
	for b.Loop() {
		stamper.Genuine(1, 2, 3, exchange.Stamp{Seq: 4})
	}
}

// BenchmarkReleaseOfOneGrant is what that is a part of.
func BenchmarkReleaseOfOneGrant(b *testing.B) {
	cleared, releaser := newShard(b).draw(2, 7, kernel.Fresh, 1), vault.Releaser()
	must.Get(vault.OpenRequest(nil, 4, 2, 1, vault.Channel(4, 2).SealRequest(nil, 1, nil))) // which caches the channel
	var sealed []byte
	b.ReportAllocs()
	for b.Loop() {
		sealed = must.Get(releaser.Release(sealed[:0], cleared, 0, receipt, exchange.Reply{}, nil))
	}
}
