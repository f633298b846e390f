package control

import (
	"bytes"
	"context"
	"errors"

	"capline/internal/base/blob"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// listKey returns zero if the caller has none.
func (c *caller) listKey(ctx context.Context) (key ident.Hash, stored bool, _ error) {
	err := c.Blobs.ReadAt(ctx, c.shelf().key(), key[:], 0)
	var chosen ident.Hash
	var restored bool
	c.directory.Inspect(func(state *directory.State) { chosen, restored = state.ListKey(c.id), state.LastInheriting() > 0 })
	// After a restore, the store may rightly have the key that another branch chose.
	differs := chosen != (ident.Hash{}) && key != chosen && (!restored || resembles(key, chosen))
	switch {
	case errors.Is(err, blob.ErrNotFound):
		return chosen, false, nil
	case errors.Is(err, blob.ErrRange), err == nil && (key == ident.Hash{} || differs):
		err = c.mendListKey(ctx, chosen)
		return chosen, err == nil, err
	}
	return key, err == nil, err
}

// resembles reports whether two keys agree in more bytes than any two that were chosen apart.
func resembles(a, b ident.Hash) bool {
	same := 0
	for i := range a {
		if a[i] == b[i] {
			same++
		}
	}
	return same >= len(a)/4
}

func (c *caller) mendListKey(ctx context.Context, chosen ident.Hash) error {
	switch key := c.shelf().key(); {
	case c.Escrow.Doubt(ctx, key):
		return api.Errorf(api.Unavailable, "the blob store has damaged the key to the lists of documents, which is being written again")
	case chosen == ident.Hash{}:
		return api.Errorf(api.Damaged, "the blob store has damaged the key to the lists of documents: the operator must put %s back from a copy", key)
	default:
		return c.Blobs.Put(ctx, key, bytes.NewReader(chosen[:]), int64(len(chosen)))
	}
}
