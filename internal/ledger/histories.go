package ledger

import (
	"context"
	"io"
	"slices"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// A ledger that a rollback has spared holds proof of it, once the others have run on. Its replicas find that in their logs.
// Where the entries have been compacted, one side sends the other a snapshot, and the proof is in the state that this replaces.

// A watched machine reports a snapshot that does not follow from its state.
type watched[T any] struct {
	replica.Machine[T]
	// recall returns a test of whether the state has lost something that it has now.
	recall func() (hasLost func() bool)
	node   *node
}

func (w watched[T]) Restore(from io.Reader) error {
	hasLost := w.recall()
	err := w.Machine.Restore(from)
	if err == nil && hasLost() {
		w.node.log.Error("a leader's snapshot lacks what this ledger had seen confirmed, so the cluster was rolled back")
		w.node.overwritten.Store(true)
	}
	return err
}

func (n *node) watchDirectory(machine replica.Machine[[]directory.Outcome], state *directory.State) replica.Machine[[]directory.Outcome] {
	return watched[[]directory.Outcome]{machine, func() func() bool {
		had := directory.Progress{Version: state.Version(), Epoch: state.EpochOf(state.Version())}
		return func() bool { return state.Lacks(had) }
	}, n}
}

func (n *node) watchShard(machine replica.Machine[kernel.Outcome], k *kernel.Kernel) replica.Machine[kernel.Outcome] {
	return watched[kernel.Outcome]{machine, func() func() bool {
		spent := make([]uint64, k.Machines()+1)
		for id := range spent {
			spent[id], _ = k.Seq(ident.Machine(id))
		}
		return func() bool {
			for id, had := range spent {
				if has, _ := k.Seq(ident.Machine(id)); has < had {
					return true
				}
			}
			return false
		}
	}, n}
}

// reportSecondHistory has the directory stop the cluster, once this ledger has such a proof.
func (n *node) reportSecondHistory(ctx context.Context) {
	isEstranged := func(h *hosted) bool { return h.Status().Estranged }
	for sleep.For(ctx, layoutEvery) {
		if !n.overwritten.Load() && !slices.ContainsFunc(n.replicas(), isEstranged) {
			continue
		}
		// It is said again and again, since the directory that has heard it may be replaced by the other history's.
		if err := n.control.ReportSecondHistory(ctx, n.config.Generation()); err != nil {
			n.log.Debug("cannot tell the directory of the rollback yet", "error", err)
		}
	}
}
