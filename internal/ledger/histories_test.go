package ledger

import (
	"bytes"
	"log/slog"
	"testing"

	"capline/internal/ledger/directory"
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
