package ledger

import (
	"context"
	"errors"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/escrow"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// openEscrow gives the copies connections of their own, so that a large one delays no other call between ledgers.
func (n *node) openEscrow() (err error) {
	n.escrow, err = escrow.Open(escrow.Config{
		Store: &n.writes, Folders: archive.Irreplaceable, Bulk: job.SegmentsFolder, Dir: n.config.CopiesDir(), Logger: n.log,
		Node: n.config.Node, Client: n.credential.Client().HTTP(pki.Ledger),
		Ledgers:     func() []layout.Node { return n.mesh.Layout().Nodes },
		Replicas:    func() int { return n.mesh.Layout().Replicas },
		BeforeParts: func(ctx context.Context, key string) error { return archive.NoteLarge(ctx, n.escrow, key) },
		Unwanted: func(ctx context.Context, keys []string) ([]string, error) {
			return n.control.Archives.Unwanted(ctx, keys)
		},
	})
	return err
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
