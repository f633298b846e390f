package register

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// A cell holds a signed value of fixed size. It lies apart from the pieces, so it holds when they are lost.
type cell[T comparable] struct {
	store   blob.Store
	key     string
	signing [32]byte
}

func cellOf[T comparable](r *Register, name, purpose string) cell[T] {
	return cell[T]{r.store, "clusters/" + ident.Hash(r.vault.Root()).String() + "/" + name, r.vault.Derive(purpose)}
}

func (c cell[T]) sign(value T) []byte {
	encoded := must.Get(binary.Append(nil, binary.BigEndian, value))
	mac := hmac.New(sha256.New, c.signing[:])
	mac.Write(encoded)
	return mac.Sum(encoded)
}

// load gives the zero value for a cell that does not exist.
func (c cell[T]) load(ctx context.Context) (value T, version blob.Version, err error) {
	stored, version, err := c.store.Load(ctx, c.key)
	if errors.Is(err, blob.ErrNotFound) {
		return value, "", nil
	} else if err != nil {
		return value, "", err
	}
	if _, err := binary.Decode(stored, binary.BigEndian, &value); err != nil || !hmac.Equal(stored, c.sign(value)) {
		return value, "", fmt.Errorf("%s is damaged: put it back in the blob store from a copy, or remove it", c.key)
	}
	return value, version, nil
}

// update replaces the value with what change makes of it. It writes nothing if that is the same.
func (c cell[T]) update(ctx context.Context, change func(T) (T, error)) (next T, _ error) {
	for {
		last, version, err := c.load(ctx)
		if err == nil {
			next, err = change(last)
		}
		if err != nil || next == last {
			return next, err
		}
		if _, err = c.store.Swap(ctx, c.key, version, c.sign(next)); !errors.Is(err, blob.ErrChanged) {
			return next, err
		}
	}
}
