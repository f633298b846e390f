package supply

import (
	"context"
	"errors"
	"fmt"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// slotsFor is how many different blobs of a kind one job may upload. They are named by their hashes, so nothing else
// would bound them. A job that was refused may be offered again with other input, and so with another manifest.
var slotsFor = map[pack.Kind]int{pack.Modules: 1, pack.DataIndexes: 1, pack.Manifests: 4}

var errNoSlot = errors.New("the job has uploaded as many different modules, manifests or data as it may")

func slotKey(job ident.Job, kind pack.Kind, slot int) string {
	return fmt.Sprintf("%s/slots/%s-%d", pack.Prefix(job), kind, slot)
}

// place admits a blob that is no pack, and returns the key to store it under.
// Data of one part stays with its job, since sharing it would take more requests than it saves.
func (u *uploads) place(ctx context.Context, t target, content []byte) (key string, _ error) {
	if t.kind == pack.DataParts {
		return u.placePart(ctx, t)
	}
	if err := u.takeSlot(ctx, t); err != nil || t.kind != pack.DataIndexes || len(pack.DecodeIndex(content)) <= 1 {
		return t.key(), err
	}
	home, err := pack.JoinCopy(ctx, u.store, t.job, t.hash)
	return home.Key(t.kind, t.hash), err
}

// takeSlot writes a blob's hash in the first of its job's slots that no other blob has, through any placer.
func (u *uploads) takeSlot(ctx context.Context, t target) error {
	for slot := range slotsFor[t.kind] {
		key := slotKey(t.job, t.kind, slot)
		err := u.store.Create(ctx, key, t.hash[:])
		if !errors.Is(err, blob.ErrExists) {
			return err
		}
		var holder ident.Hash
		if err := u.store.ReadAt(ctx, key, holder[:], 0); err != nil || holder == t.hash {
			return err
		}
	}
	return errNoSlot
}
