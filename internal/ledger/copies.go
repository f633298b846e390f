package ledger

import (
	"context"
	"errors"
	"fmt"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/replica"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// openEscrow gives the copies connections of their own, so that a large one delays no other call between ledgers.
func (n *node) openEscrow(as layout.NodeID) (*escrow.Store, error) {
	return escrow.Open(escrow.Config{
		Store: &n.writes, Folders: archive.Irreplaceable, Bulk: job.SegmentsFolder, Dir: n.config.CopiesDir(), ReleasesDir: n.config.ReleasesDir(), Logger: n.log,
		Node: as, Client: n.credential.Client().HTTP(pki.Ledger),
		Ledgers:     func() []layout.Node { return n.mesh.Layout().Nodes },
		Replicas:    func() int { return n.mesh.Layout().Replicas },
		BeforeParts: func(ctx context.Context, key string) error { return archive.NoteLarge(ctx, n.escrow, key) },
		Unwanted: func(ctx context.Context, keys []string) ([]string, error) {
			return n.control.Archives.Unwanted(ctx, keys)
		},
	})
}

// leave returns errRemoved once nothing needs this ledger's disk any more, and until then nil.
func (n *node) leave(ctx context.Context) error {
	if err := n.escrow.HandOver(ctx); err == nil {
		return errRemoved
	} else if !errors.Is(err, context.Canceled) {
		n.log.Warn("this ledger has been removed, and stays until another has its copies of recent blobs", "error", err)
	}
	return nil
}

// bequeath is the last act of a host whose number has moved. A move sees that others have its logs, but nobody knows
// which copies a silent ledger has. It acts under no number, since its own now names one of the ledgers that stay.
func (n *node) bequeath(ctx context.Context) error {
	n.findPeers(ctx)
	copies, err := n.openEscrow(0)
	if err == nil {
		defer copies.Close()
		err = copies.HandOver(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w. But first start it again once it can reach the other ledgers, since it may have the last copies of recent blobs: %w", replica.ErrMoved, err)
	}
	return replica.ErrMoved
}
