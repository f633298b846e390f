package pack

import (
	"bytes"
	"errors"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

func TestADamagedPointerBarsNoJobAndKeepsNoData(t *testing.T) {
	for _, left := range [][]byte{nil, {1, 2}, make([]byte, len(ident.Hash{}))} {
		check := func(errs ...error) {
			if t.Helper(); errors.Join(errs...) != nil {
				t.Fatalf("with the pointer %v: %v", left, errs)
			}
		}
		ctx, index := t.Context(), ident.Hash{7}
		store, err := blob.Open(t.TempDir())
		check(err)
		first, err := JoinCopy(ctx, store, ident.Job{1}, index)
		check(err, store.Put(ctx, openKey(index), bytes.NewReader(left), int64(len(left))))
		second, err := JoinCopy(ctx, store, ident.Job{2}, index)
		check(err)
		for _, home := range []DataHome{first, second} {
			check(store.Create(ctx, home.Key(DataParts, index), []byte("part")), home.Copy.Leave(ctx, store, home.Job))
		}
		for info, err := range store.List(ctx, "jobs/data") {
			t.Errorf("with the pointer %v, %s stays: %v", left, info.Key, err)
		}
	}
}
