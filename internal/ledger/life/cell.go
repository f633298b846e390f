package life

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
)

// A Cell holds a signed value of fixed size. It lies apart from the logs, so it holds when they are lost.
type Cell[T comparable] struct {
	store blob.Store
	key   string
	// signing has the key under each of the cluster's secrets, and the present one last. A copy of the store may be from any.
	signing [][32]byte
}

// CellOf returns one of a cluster's cells. The purpose names the key that signs it.
func CellOf[T comparable](store blob.Store, vault *custody.Vault, name, purpose string) Cell[T] {
	return Cell[T]{store, "clusters/" + ident.Hash(vault.Root()).String() + "/" + name, append(vault.DeriveEarlier(purpose), vault.Derive(purpose))}
}

func (c Cell[T]) sign(key [32]byte, value T) []byte {
	encoded := must.Get(binary.Append(nil, binary.BigEndian, value))
	mac := hmac.New(sha256.New, key[:])
	mac.Write(encoded)
	return mac.Sum(encoded)
}

// Load gives the zero value for a cell that does not exist.
func (c Cell[T]) Load(ctx context.Context) (value T, version blob.Version, err error) {
	stored, version, err := c.store.Load(ctx, c.key)
	if errors.Is(err, blob.ErrNotFound) {
		return value, "", nil
	} else if err != nil {
		return value, "", err
	}
	signs := func(key [32]byte) bool { return hmac.Equal(stored, c.sign(key, value)) }
	if _, err := binary.Decode(stored, binary.BigEndian, &value); err != nil || !slices.ContainsFunc(c.signing, signs) {
		return value, "", fmt.Errorf("%s is damaged: put it back in the blob store from a copy, or remove it", c.key)
	}
	return value, version, nil
}

// Update replaces the value with what change makes of it. It writes nothing if that is the same.
func (c Cell[T]) Update(ctx context.Context, change func(T) (T, error)) (next T, _ error) {
	for {
		last, version, err := c.Load(ctx)
		if err == nil {
			next, err = change(last)
		}
		if err != nil || next == last {
			return next, err
		}
		if _, err = c.store.Swap(ctx, c.key, version, c.sign(c.signing[len(c.signing)-1], next)); !errors.Is(err, blob.ErrChanged) {
			return next, err
		}
	}
}
