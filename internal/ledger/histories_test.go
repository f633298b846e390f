package ledger

import (
	"bytes"
	"log/slog"
	"testing"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
)

func TestOnlyASnapshotOfAnotherHistoryIsProofOfARollback(t *testing.T) {
	madeBy := func(epochs ...uint64) *directory.State {
		state := directory.New()
		for _, epoch := range epochs {
			state.Do(directory.Command{Epoch: epoch})
			state.Do(directory.Command{Vouch: &directory.Vouch{Seen: state.Version()}})
		}
		return state
	}
	for leaders, proves := range map[*directory.State]bool{madeBy(1, 3, 5): false, madeBy(1, 3): false, madeBy(1, 5, 5): true, madeBy(1): true} {
		var snapshot bytes.Buffer
		n, own := &node{log: slog.New(slog.DiscardHandler)}, madeBy(1, 3)
		if err := leaders.Snapshot()(&snapshot); err != nil {
			t.Fatal(err)
		}
		if err := n.watchDirectory(own, own).Restore(&snapshot); err != nil || n.overwritten.Load() != proves {
			t.Errorf("a snapshot with the epochs %v is misjudged: %v", leaders.Epochs, err)
		}
	}
}

func TestOnlyAShardsSnapshotThatLacksASpentNumberIsProofOfARollback(t *testing.T) {
	spent := func(numbers ...uint64) *kernel.Kernel {
		k := new(kernel.Kernel)
		for i, seq := range numbers {
			k.Apply(kernel.NewEntry(nil).Turn(&kernel.Turn{Machine: ident.Machine(i + 1), Enrollment: 1, Seq: seq}), false)
		}
		return k
	}
	for proves, leaders := range map[bool][][]uint64{false: {{3, 5}, {4, 5}, {3, 5, 1}}, true: {{2, 9}, {9, 4}, {9}, {}}} {
		for _, numbers := range leaders {
			var snapshot bytes.Buffer
			n, own := &node{log: slog.New(slog.DiscardHandler)}, spent(3, 5)
			if err := spent(numbers...).Snapshot()(&snapshot); err != nil {
				t.Fatal(err)
			}
			if err := n.watchShard(migrate.Shard(own), own).Restore(&snapshot); err != nil || n.overwritten.Load() != proves {
				t.Errorf("a snapshot with the numbers %v is misjudged: %v", numbers, err)
			}
		}
	}
}
