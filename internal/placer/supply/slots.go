package supply

import (
	"context"
	"errors"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// slotsFor is how many different blobs of a kind one job may upload. They are named by their hashes, so nothing else
// would bound them. A job that was refused may be offered again with other input, and so with another manifest.
var slotsFor = map[pack.Kind]int{pack.Modules: 1, pack.DataIndexes: 1, pack.Manifests: 4}

var errNoSlot = errors.New("the job has uploaded as many different modules, manifests or data as it may")

// takeSlot writes a blob's hash in the first of its job's slots that no other blob has, through any placer.
func (u *uploads) takeSlot(ctx context.Context, t target) error {
	if t.kind == pack.Manifests && t.hash == t.manifest { // The job is open under it, and its slot may be damaged too.
		return nil
	}
	for slot := range slotsFor[t.kind] {
		key := t.kind.SlotKey(t.job, slot)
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
