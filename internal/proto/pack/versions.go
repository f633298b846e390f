package pack

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

// A placer may not replace a blob, so a damaged part or index is mended by a further version beside it.
// Whoever finds a version damaged leaves a note, so that a listing shows what the next submit must send.
// A reader goes by content alone, so a false note costs only an upload. A version is stored only after all before it.

const mostVersions = 4

// ErrDamagedData marks a part or an index of which the store has only damaged versions.
var ErrDamagedData = errors.New("it is damaged: restore it from a backup, or have a job with this data submitted again")

func (h DataHome) versions(kind Kind, hash ident.Hash) []string {
	keys := []string{h.Key(kind, hash)}
	for len(keys) < mostVersions {
		keys = append(keys, fmt.Sprint(keys[0], "-", len(keys)))
	}
	return keys
}

func damageNote(key string) string { return key + "-damaged" }

func noteDamage(ctx context.Context, store blob.Store, key string) error {
	if err := store.Create(ctx, damageNote(key), []byte{1}); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}

// Read returns the index or a part, checked against its hash.
func (h DataHome) Read(ctx context.Context, store blob.Store, kind Kind, hash ident.Hash) ([]byte, error) {
	content, _, err := h.read(ctx, store, kind, hash)
	return content, err
}

// ReadAndNote is Read for a placer, which notes the damage that stops it.
func (h DataHome) ReadAndNote(ctx context.Context, store blob.Store, kind Kind, hash ident.Hash) ([]byte, error) {
	content, damaged, err := h.read(ctx, store, kind, hash)
	if errors.Is(err, ErrDamagedData) {
		for _, key := range damaged {
			err = errors.Join(err, noteDamage(ctx, store, key))
		}
	}
	return content, err
}

func (h DataHome) read(ctx context.Context, store blob.Store, kind Kind, hash ident.Hash) (_ []byte, damaged []string, _ error) {
	for _, key := range h.versions(kind, hash) {
		content, err := kind.readKey(ctx, store, key)
		if errors.Is(err, blob.ErrNotFound) && len(damaged) > 0 {
			break
		} else if err != nil || sha256.Sum256(content) == hash {
			return content, nil, err
		}
		damaged = append(damaged, key)
	}
	return nil, damaged, ErrDamagedData
}

// Store returns nil once the index or a part has a sound version with no note, and ErrDamagedData if it can have none.
// create stores the content unless the key is taken, and returns the hash of what is there.
func (h DataHome) Store(ctx context.Context, store blob.Store, kind Kind, hash ident.Hash, create func(key string) (ident.Hash, error)) error {
	for _, key := range h.versions(kind, hash) {
		stored, err := create(key)
		if err != nil {
			return err
		} else if stored != hash {
			err = noteDamage(ctx, store, key)
		} else if _, err = store.Stat(ctx, damageNote(key)); errors.Is(err, blob.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return ErrDamagedData
}

// Sizes returns the size of each of the index's parts in the store, or zero for one that is missing or known to be damaged.
func (h DataHome) Sizes(ctx context.Context, store blob.Store, index Index) ([]int64, error) {
	byKey := map[string]int64{}
	for info, err := range store.List(ctx, h.folder(DataParts)) {
		if err != nil {
			return nil, err
		}
		byKey[info.Key] = info.Size
	}
	sizes := make([]int64, len(index))
	for number, hash := range index {
		key, _ := h.current(hash, func(key string) (bool, error) { _, found := byKey[key]; return found, nil })
		sizes[number] = byKey[key]
	}
	return sizes, nil
}

// CurrentKey names the version of a part that Sizes goes by, or returns blob.ErrNotFound.
func (h DataHome) CurrentKey(ctx context.Context, store blob.Store, hash ident.Hash) (string, error) {
	return h.current(hash, func(key string) (bool, error) {
		if _, err := store.Stat(ctx, key); !errors.Is(err, blob.ErrNotFound) {
			return true, err
		}
		return false, nil
	})
}

func (h DataHome) current(hash ident.Hash, has func(key string) (bool, error)) (string, error) {
	for _, key := range h.versions(DataParts, hash) {
		if stored, err := has(key); err != nil {
			return "", err
		} else if !stored {
			break
		}
		if noted, err := has(damageNote(key)); !noted || err != nil {
			return key, err
		}
	}
	return "", blob.ErrNotFound
}
