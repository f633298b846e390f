package sent

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestAListIsAddedAndPublishedInPieces(t *testing.T) {
	docs := make([]intake.Document, 100_000)
	for i := range docs {
		docs[i] = document(fmt.Sprint(i), fmt.Sprint("The contract and the invoice, number ", i))
	}
	data := encoded(t, api.Secret{1}, nil, docs...)
	list, book := must.Get(saved(t, data)), &Book{dir: t.TempDir(), lists: map[ident.Job]List{}}
	must.Get(0, os.MkdirAll(filepath.Dir(book.listPath(testJob)), 0o700))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must.Get(0, book.Add(list))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(len(data)/2) {
		t.Errorf("adding a list of %d bytes took %d", len(data), after.TotalAlloc-before.TotalAlloc)
	}
	parts := make([][]byte, len(data)/api.ListPartBytes+1)
	put := func(_ context.Context, number int, part []byte) error {
		if parts[0] != nil {
			t.Errorf("part %d came after the first", number)
		}
		parts[number] = part
		return nil
	}
	if err := list.putParts(t.Context(), newFlow(), put); err != nil || !bytes.Equal(bytes.Join(parts, nil), data) {
		t.Errorf("the parts are not the list: %v", err)
	}
	spoiled := bytes.Clone(data)
	spoiled[len(data)/2]++
	if err := book.Add(must.Get(saved(t, spoiled))); api.CodeOf(err) != api.Damaged {
		t.Errorf("adding a damaged list gave %v", err)
	}
	if err := must.Get(saved(t, spoiled)).putParts(t.Context(), newFlow(), put); api.CodeOf(err) != api.Damaged {
		t.Errorf("publishing a damaged list gave %v", err)
	}
	if !bytes.Equal(must.Get(os.ReadFile(book.listPath(testJob))), data) {
		t.Error("the book's copy is not the sound list")
	}
}
