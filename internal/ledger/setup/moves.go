package setup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica"
)

const moveFormat = "capline-move/1"

// A move is the blob store's record that a number has a generation. It is written once, and never removed.
type move struct {
	Format string `json:"format"`
	Addr   string `json:"addr"`
}

// Generation is that of this host. It comes from the config alone, since a data folder learns of later ones.
func (c LedgerConfig) Generation() uint32 {
	if c.Move != nil {
		return c.Move.Generation
	}
	node, _ := c.Layout.Node(c.Node)
	return node.Generation
}

func (c LedgerConfig) moveKey(s *Store, generation uint32) string {
	return s.key(fmt.Sprintf("moves/%s-%d-%d", c.Incarnation, c.Node, generation))
}

// ClaimMove raises the number's generation in the store. Of two hosts that were given the same one, the second gets replica.ErrMoved.
func (c LedgerConfig) ClaimMove(ctx context.Context, s *Store) error {
	key, claim := c.moveKey(s, c.Move.Generation), must.Get(json.Marshal(move{moveFormat, c.Move.Addr}))
	if err := s.Create(ctx, key, claim); !errors.Is(err, blob.ErrExists) {
		return err
	}
	stored := make([]byte, len(claim))
	err := s.ReadAt(ctx, key, stored, 0)
	if errors.Is(err, blob.ErrRange) || err == nil && !bytes.Equal(stored, claim) {
		return replica.ErrMoved
	}
	return err
}

// CheckUnmoved returns replica.ErrMoved if the store has a later generation than this host's. It is for a caller that has just
// read from the store, and so knows it to be the cluster's.
func (c LedgerConfig) CheckUnmoved(ctx context.Context, s *Store) error {
	switch _, err := s.bare.Stat(ctx, c.moveKey(s, c.Generation()+1)); {
	case err == nil:
		return replica.ErrMoved
	case errors.Is(err, blob.ErrNotFound):
		return nil
	default:
		return err
	}
}
