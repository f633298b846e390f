package setup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

const moveFormat = "capline-move/1"

// A move is the blob store's record that a number has a generation. It is written once, and never removed.
type move struct {
	Format string `json:"format"`
	// Either the number alone has moved, to Addr, or a Resumption has taken over from every host.
	Addr       string `json:"addr,omitempty"`
	Resumption string `json:"resumption,omitempty"`
}

// Generation is that of this host. It comes from the config alone, since a data folder learns of later ones.
func (c LedgerConfig) Generation() uint32 {
	if c.Move != nil {
		return c.Move.Generation
	}
	node, _ := c.Layout.Node(c.Node)
	return node.Generation
}

func (c LedgerConfig) moveKey(s *Store, node layout.NodeID, generation uint32) string {
	return s.key(fmt.Sprintf("moves/%s-%d-%d", c.Incarnation, node, generation))
}

// ClaimMove raises the number's generation in the store. Of two hosts that were given the same one, the second gets replica.ErrMoved.
func (c LedgerConfig) ClaimMove(ctx context.Context, s *Store) error {
	own := move{Format: moveFormat, Addr: c.Move.Addr}
	holder, err := s.claimMove(ctx, c.moveKey(s, c.Node, c.Move.Generation), own)
	if err == nil && holder != own {
		return replica.ErrMoved
	}
	return err
}

// claimMove returns the first move that was ever offered for a key.
func (s *Store) claimMove(ctx context.Context, key string, own move) (move, error) {
	if err := s.Create(ctx, key, must.Get(json.Marshal(own))); !errors.Is(err, blob.ErrExists) {
		return own, err
	}
	return s.readMove(ctx, key)
}

func (s *Store) readMove(ctx context.Context, key string) (stored move, _ error) {
	body, err := s.Get(ctx, key)
	if err != nil {
		return stored, err
	}
	defer func() { _ = body.Close() }()
	text, err := io.ReadAll(io.LimitReader(body, maxSignpost))
	if err = cmp.Or(err, decode(text, moveFormat, &stored)); err != nil {
		return stored, fmt.Errorf("cannot read %s (%w): if it is damaged, remove it", key, err)
	}
	return stored, nil
}

// CheckUnmoved returns replica.ErrMoved if the store has a later generation than this host's. It is for a caller that has just
// read from the store, and so knows it to be the cluster's.
func (c LedgerConfig) CheckUnmoved(ctx context.Context, s *Store) error {
	switch _, err := s.bare.Stat(ctx, c.moveKey(s, c.Node, c.Generation()+1)); {
	case err == nil:
		return replica.ErrMoved
	case errors.Is(err, blob.ErrNotFound):
		return nil
	default:
		return err
	}
}
