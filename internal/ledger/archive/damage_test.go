package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

func TestADamagedManifestIsReadFromItsSpare(t *testing.T) {
	const sound = "manifest"
	store, id, hash := must.Get(blob.Open(t.TempDir())), ident.Job{1}, ident.Hash(sha256.Sum256([]byte(sound)))
	put := func(key, text string) error {
		return store.Put(t.Context(), key, strings.NewReader(text), blob.UnknownSize)
	}
	for _, left := range []string{"", "mani", "manifesu", string(make([]byte, len(sound)))} {
		stored := errors.Join(put(SpareKey(id, hash), sound), put(pack.Manifests.Key(id, hash), left))
		if got, err := pack.Manifests.Read(t.Context(), WithSpare(store, id, hash), id, hash); string(got) != sound {
			t.Errorf("with %q left, it reads %q: %v, %v", left, got, err, stored)
		}
	}
}

type deletions struct {
	blob.Store
	keys []string
}

func (d *deletions) Delete(_ context.Context, key string) error {
	d.keys = append(d.keys, key)
	return nil
}

func TestAWriteInPartsThatLeftNoTraceIsDeletedByItsWholeKey(t *testing.T) {
	store, id := &deletions{Store: must.Get(blob.Open(t.TempDir()))}, ident.Job{1}
	key := Prefix(id) + "/unfinished"
	if err := errors.Join(NoteLarge(t.Context(), store, key), AbortLarge(t.Context(), store, id)); err != nil || !slices.Equal(store.keys, []string{key}) {
		t.Errorf("it deleted %q: %v", store.keys, err)
	}
}
