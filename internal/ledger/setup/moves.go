package setup

import (
	"context"
	"crypto/rand"
	"errors"

	"capline/internal/proto/layout"
)

// Generation is that of this host. It comes from the config alone, since a data folder learns of later ones.
func (c LedgerConfig) Generation() uint32 {
	if c.Move != nil {
		return c.Move.Generation
	}
	node, _ := c.Layout.Node(c.Node)
	return node.Generation
}

// IsMoveMade reports whether the store shows that some host has been given this one's generation.
func (c LedgerConfig) IsMoveMade(ctx context.Context, s *Store) bool {
	holder, err := c.claims(s).look(ctx, seat{c.Node, c.Move.Generation})
	return err == nil && holder.made
}

// MakeMove raises the number's generation in the store, if verify passes while a claim holds the old host back.
// It returns the host that has the generation, which is another if that came first, and zero after a Resumption.
func (c LedgerConfig) MakeMove(ctx context.Context, s *Store, verify func(context.Context) error) (layout.Node, error) {
	claims := c.claims(s)
	holder, err := claims.take(ctx, seat{c.Node, c.Move.Generation}, claim{claimFormat, rand.Text(), *c.Move})
	if err != nil || holder.made {
		return holder.Host, err
	}
	if err := verify(ctx); err != nil {
		return holder.Host, err
	}
	made, err := claims.decide(ctx, holder.ID, true)
	if err == nil && !made {
		err = errors.New("its claim took so long that another host withdrew it")
	}
	return holder.Host, err
}
