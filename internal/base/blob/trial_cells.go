package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"path"
	"strings"
	"time"
)

const (
	// quickSwaps is more writes to one key than a store that limits them takes in a row.
	quickSwaps = 4
	// burstSwaps is the same for one that allows a burst first.
	burstSwaps = 200
	// rationedFor is how long such a store refuses a write that follows another, at the least.
	rationedFor = 500 * time.Millisecond
)

// A cellTrial knows its cell's value and version, unless the last write failed.
type cellTrial struct {
	store Store
	key   string

	known   bool
	value   []byte
	version Version
	// stale is a version that the cell has had.
	stale Version
	// written is when a write last succeeded.
	written time.Time
	// locks is set once the store has kept a race's loser waiting.
	locks bool
}

// TryCells proves that cells and listings work as Store says, on a cell at key that nobody else uses. That cell stays.
// Only an error that is ErrUnsuitable is a verdict on the store.
func TryCells(ctx context.Context, s Store, key string, races int) error {
	t := &cellTrial{store: s, key: key}
	if err := t.writeQuickly(ctx, quickSwaps); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{t.refusing("If-Match", t.stale), t.refusing("If-None-Match", ""), t.readBack, t.list} {
		if err := persist(ctx, step); err != nil {
			return err
		}
	}
	for ; races > 0 && !t.locks; races-- {
		if err := persist(ctx, t.race); err != nil {
			return err
		}
	}
	return nil
}

// TryBurst proves that a store keeps taking quick writes to a cell at key that nobody else uses. That cell stays.
func TryBurst(ctx context.Context, s Store, key string) error {
	return (&cellTrial{store: s, key: key}).writeQuickly(ctx, burstSwaps)
}

// TryRights proves that a cell at key may be read, written and replaced. Others may be using it, so it proves no more.
func TryRights(ctx context.Context, s Store, key string) (err error) {
	t := &cellTrial{store: s, key: key}
	for i := 0; i < 2 && err == nil; i++ {
		err = persist(ctx, func(ctx context.Context) error {
			if err := t.write(ctx); !errors.Is(err, ErrChanged) {
				return err
			}
			return nil
		})
	}
	return err
}

// writeQuickly takes throttling for the store's nature only if it follows every write that succeeds.
func (t *cellTrial) writeQuickly(ctx context.Context, swaps int) error {
	var rationed int
	var throttling error
	for range swaps {
		previous, waited := t.written, false
		err := persist(ctx, func(ctx context.Context) error {
			sent := time.Now()
			err := t.write(ctx)
			if errors.Is(err, ErrThrottled) && !previous.IsZero() {
				waited, throttling = waited || sent.Sub(previous) >= rationedFor, err
			}
			return err
		})
		if errors.Is(err, ErrChanged) && !errors.Is(err, errContended) {
			return unsuitable("it refused a write whose condition was true; use one that has conditional writes (%w)", err)
		} else if err != nil {
			return err
		} else if waited {
			rationed++
		}
		if rationed == 2 {
			return unsuitable("marks need several writes a second to one key, and R2 and Google Cloud Storage allow one (%w)", throttling)
		}
	}
	return nil
}

func (t *cellTrial) load(ctx context.Context) (err error) {
	if t.known {
		return nil
	}
	t.value, t.version, err = t.store.Load(ctx, t.key)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (t *cellTrial) write(ctx context.Context) error {
	if err := t.load(ctx); err != nil {
		return err
	}
	value := []byte(rand.Text())
	version, err := t.store.Swap(ctx, t.key, t.version, value)
	t.known = err == nil
	if t.known {
		t.stale, t.value, t.version, t.written = t.version, value, version, time.Now()
	}
	return err
}

func (t *cellTrial) refusing(condition string, old Version) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := t.store.Swap(ctx, t.key, old, []byte(rand.Text()))
		if err == nil {
			return unsuitable("it ignores %s on a write; use one that has conditional writes", condition)
		} else if errors.Is(err, ErrChanged) && !errors.Is(err, errContended) {
			return nil
		}
		return err
	}
}

func (t *cellTrial) readBack(ctx context.Context) error {
	found, _, err := t.store.Load(ctx, t.key)
	if errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(found, t.value) {
		return unsuitable("a read of %s did not give what had just been written; see that no cache stands before the store", t.key)
	}
	return err
}

// list matters because every deletion, and a restore, goes by listings.
func (t *cellTrial) list(ctx context.Context) error {
	for info, err := range t.store.List(ctx, strings.TrimPrefix(path.Dir("/"+t.key), "/")) {
		if err != nil || strings.HasPrefix(info.Key+"/", t.key+"/") { // A folder lists a file inside the cell.
			return err
		}
	}
	return unsuitable(`a listing left out %s, which had just been written; see that the prefix in the store's location has no "//", "." or ".."`, t.key)
}

func (t *cellTrial) race(ctx context.Context) (err error) {
	if err := t.load(ctx); err != nil {
		return err
	}
	var won [2]Version
	t.locks, err = race("If-Match", ErrChanged, func(racer int) error {
		version, err := t.store.Swap(unhedged(ctx), t.key, t.version, []byte(rand.Text()))
		if err == nil {
			won[racer] = version
		}
		return err
	})
	t.known = false
	for _, version := range won {
		if version != "" {
			t.known, t.version = true, version
		}
	}
	return err
}
