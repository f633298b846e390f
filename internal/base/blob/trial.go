package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
)

// ErrUnsuitable reports a store that answers, and is of a kind that cannot be relied on.
var ErrUnsuitable = errors.New("this store is unsuitable")

// quickSwaps is more writes to one key than a store that limits them takes in a row.
const quickSwaps = 4

func unsuitable(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnsuitable, fmt.Errorf(format, args...))
}

// TryCells proves that cells work as Store says, on one at key that nobody else uses. That cell stays.
func TryCells(ctx context.Context, s Store, key string) error {
	_, version, err := s.Load(ctx, key)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	var stale Version
	var value []byte
	for range quickSwaps {
		stale, value = version, []byte(rand.Text())
		switch version, err = s.Swap(ctx, key, stale, value); {
		case errors.Is(err, ErrChanged):
			return unsuitable("it refused a write whose condition was true; use one that has conditional writes (%w)", err)
		case errors.Is(err, ErrThrottled):
			return unsuitable("marks need several writes a second to one key, and R2 and Google Cloud Storage allow one (%w)", err)
		case err != nil:
			return err
		}
	}
	for i, old := range []Version{stale, ""} {
		if _, err := s.Swap(ctx, key, old, []byte(rand.Text())); err == nil {
			return unsuitable("it ignores %s on a write; use one that has conditional writes", []string{"If-Match", "If-None-Match"}[i])
		} else if !errors.Is(err, ErrChanged) {
			return err
		}
	}
	found, _, err := s.Load(ctx, key)
	if errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(found, value) {
		return unsuitable("a read of %s did not give what had just been written; see that no cache stands before the store", key)
	}
	return err
}

// TryBlobs proves that blobs work as Store says, under a prefix that nobody else uses. It removes what it writes.
func TryBlobs(ctx context.Context, s Store, prefix string) (err error) {
	defer func() {
		if removal := s.DeletePrefix(ctx, prefix); err == nil {
			err = removal
		}
	}()
	key, text := prefix+"/whole", rand.Text()
	if err := s.Create(ctx, key, []byte(text)); err != nil {
		return err
	}
	if err := s.Create(ctx, key, []byte("another")); err == nil {
		return unsuitable("it ignores If-None-Match on a write; use one that has conditional writes")
	} else if !errors.Is(err, ErrExists) {
		return err
	}
	part := make([]byte, 4)
	if err := s.ReadAt(ctx, key, part, 2); err != nil {
		return err
	} else if string(part) != text[2:6] {
		return unsuitable("it gave other bytes than the range that was asked for")
	}
	if err := s.Put(ctx, prefix+"/parts", io.MultiReader(strings.NewReader(text)), UnknownSize); err != nil {
		return err
	}
	listed := 0
	for _, err := range s.List(ctx, prefix) {
		if listed++; err != nil {
			return err
		}
	}
	if listed != 2 {
		return unsuitable("it listed %d blobs just after 2 were written", listed)
	}
	return nil
}
