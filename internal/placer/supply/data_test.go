package supply

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

func TestAJobStoresOneIndexAndOnlyThePartsInIt(t *testing.T) {
	desk, content := newDesk(t), bytes.Repeat([]byte("weights"), spec.DataPartBytes/4)
	data, index, err := pack.IndexData(bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	manifest := pack.Manifest{Job: uploadJob}
	manifest.Terms.Function.Data = data
	first, last := content[:spec.DataPartBytes], content[spec.DataPartBytes:]
	for i, step := range []struct {
		method string
		kind   pack.Kind
		body   []byte
		want   int
	}{
		{"PUT", pack.DataParts, first, http.StatusUnprocessableEntity},
		{"PUT", pack.DataIndexes, index.Encode(), http.StatusOK},
		{"PUT", pack.DataIndexes, index[:1].Encode(), http.StatusUnprocessableEntity},
		{"PUT", pack.DataParts, last[1:], http.StatusUnprocessableEntity},
		{"PUT", pack.DataParts, content, http.StatusRequestEntityTooLarge},
		{"GET", pack.DataParts, first, http.StatusNotFound},
		{"PUT", pack.DataParts, first, http.StatusOK},
		{"GET", pack.DataParts, first, http.StatusOK},
		{"PUT", pack.DataParts, last, http.StatusOK},
	} {
		if err := manifest.CheckData(t.Context(), desk.store); !errors.Is(err, pack.ErrInvalid) {
			t.Errorf("before step %d the ledger would find %v", i, err)
		}
		if got := desk.send(uploadRequest(step.method, step.kind, step.body)); got.Code != step.want {
			t.Errorf("step %d: got %d %s", i, got.Code, got.Body)
		}
	}
	if err := manifest.CheckData(t.Context(), desk.store); err != nil {
		t.Error(err)
	}
}

func TestDamagedDataIsNotServed(t *testing.T) {
	f, hash := newFixture(t, false, 0), ident.Hash{1}
	if err := f.files.Create(t.Context(), pack.DataParts.Key(uploadJob, hash), []byte("rot")); err != nil {
		t.Fatal(err)
	}
	if part, err := f.Data(t.Context(), pack.DataParts, uploadJob, hash); err == nil || part != nil {
		t.Errorf("got %q", part)
	}
}
