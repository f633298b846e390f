package blob

import (
	"bytes"
	"context"
	"crypto/rand"
)

// TryLargestCell proves that a cell at a new key takes the largest value, and gives it back. That cell stays.
func TryLargestCell(ctx context.Context, s Store, key string) error {
	return persist(ctx, func(ctx context.Context) error {
		value := make([]byte, s.CellLimit())
		rand.Read(value)
		_, version, _ := s.Load(ctx, key) // An earlier try may have landed. If this read fails, so does the swap.
		if _, err := s.Swap(ctx, key, version, value); err != nil {
			return err
		}
		found, _, err := s.Load(ctx, key)
		if err == nil && !bytes.Equal(found, value) {
			return unsuitable("a read of %s did not give the %d bytes that had just been written", key, len(value))
		}
		return err
	})
}
