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
	t.Run("among its own blobs", func(t *testing.T) { storeOneIndex(t, "") })
	t.Run("in a shared copy", func(t *testing.T) { storeOneIndex(t, " not open") })
}

func storeOneIndex(t *testing.T, ticket string) {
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
		{"PUT", pack.DataParts, first, http.StatusFailedDependency},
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
		r := uploadRequest(step.method, step.kind, step.body)
		r.Header.Set("Authorization", r.Header.Get("Authorization")+ticket)
		if got := desk.send(r); got.Code != step.want {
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

// An open job that has joined no copy has its data among its own blobs, as those of 73d01d6 do.
func TestAPartThatWasCutShortIsMendedWhereItIsAFewTimes(t *testing.T) {
	content := bytes.Repeat([]byte("weights"), spec.DataPartBytes/4)
	_, index, _ := pack.IndexData(bytes.NewReader(content))
	for ticket, shared := range map[string]bool{" not open": true, "": false} {
		desk := newDesk(t)
		send := func(method string, kind pack.Kind, body []byte, want int) {
			t.Helper()
			r := uploadRequest(method, kind, body)
			r.Header.Set("Authorization", r.Header.Get("Authorization")+ticket)
			if got := desk.send(r); got.Code != want {
				t.Fatalf("shared is %t: got %d %s", shared, got.Code, got.Body)
			}
		}
		first := content[:spec.DataPartBytes]
		send("PUT", pack.DataIndexes, index.Encode(), http.StatusOK)
		send("PUT", pack.DataParts, first[1:], http.StatusUnprocessableEntity)
		send("PUT", pack.DataParts, content[spec.DataPartBytes:], http.StatusOK)
		home, err := pack.FindData(t.Context(), desk.store, uploadJob)
		if err != nil || home.IsShared() != shared {
			t.Fatalf("the data is at %+v: %v", home, err)
		}
		for _, version := range []string{"", "-1", "-2", "-3"} {
			send("PUT", pack.DataParts, first, http.StatusOK)
			send("GET", pack.DataIndexes, index.Encode(), http.StatusOK)
			if err := desk.store.Put(t.Context(), home.Key(pack.DataParts, index[0])+version, bytes.NewReader(first[:9]), 9); err != nil {
				t.Fatal(err)
			}
			send("GET", pack.DataIndexes, index.Encode(), http.StatusNotFound)
			send("GET", pack.DataParts, first, http.StatusNotFound)
		}
		send("PUT", pack.DataParts, first, http.StatusUnprocessableEntity)
	}
}
