package archive

import (
	"context"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

// A write in parts that breaks off keeps its bytes, and some stores find those only by the blob's whole key. The store's
// own note of that may be among the last writes that it loses. So the key is first noted where Irreplaceable covers it.

func largeNotes(id ident.Job) string { return SparePrefix(id) + "/begun/" }

// NoteLarge is for escrow.Config.BeforeParts.
func NoteLarge(ctx context.Context, store blob.Store, key string) error {
	id, found := jobOf(key)
	if !found {
		return nil
	}
	return store.Put(ctx, largeNotes(id)+key, strings.NewReader(key), int64(len(key)))
}

// AbortLarge deletes each of a job's blobs that was begun in parts, finished or not.
func AbortLarge(ctx context.Context, store blob.Store, id ident.Job) error {
	for info, err := range store.List(ctx, largeNotes(id)) {
		if err == nil {
			err = store.Delete(ctx, strings.TrimPrefix(info.Key, largeNotes(id)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
