package supply

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

var uploadJob = ident.Job{7}

func somePack(job ident.Job) []byte {
	return pack.Build(nil, job, 0, 3, func(dst []byte, _ uint32) []byte { return append(dst, "ciphertext"...) })
}

type uploadDesk struct {
	http.Handler
	store *remote
}

// newDesk takes a job's ID as its ticket.
func newDesk(t testing.TB) uploadDesk {
	store := &remote{Store: newFolder(t)}
	return uploadDesk{NewUploads(store, func(ticket string, job ident.Job) error {
		if ticket != job.String() {
			return errors.New("wrong ticket")
		}
		return nil
	}, quiet), store}
}

func uploadRequest(method string, kind pack.Kind, data []byte) *http.Request {
	r := httptest.NewRequest(method, pack.UploadRoot+kind.Key(uploadJob, sha256.Sum256(data)), bytes.NewReader(data))
	r.Header.Set("Authorization", "Bearer "+uploadJob.String())
	return r
}

func (d uploadDesk) send(r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	d.ServeHTTP(w, r)
	return w
}

func TestAnUploadIsStoredOnceConfirmedAndMayBeRepeated(t *testing.T) {
	desk, data := newDesk(t), somePack(uploadJob)
	if w := desk.send(uploadRequest("HEAD", pack.Packs, data)); w.Code != http.StatusNotFound {
		t.Errorf("HEAD before the upload: %d", w.Code)
	}
	for range 2 {
		w := desk.send(uploadRequest("PUT", pack.Packs, data))
		if stored, err := pack.Packs.Read(t.Context(), desk.store, uploadJob, sha256.Sum256(data)); w.Code != http.StatusOK || !bytes.Equal(stored, data) {
			t.Fatalf("PUT gave %d %s, and the store %v", w.Code, w.Body, err)
		}
	}
	if w := desk.send(uploadRequest("HEAD", pack.Packs, data)); w.Code != http.StatusOK || w.Result().ContentLength != int64(len(data)) {
		t.Errorf("HEAD after the upload: %d %v", w.Code, w.Header())
	}
}

func TestABadUploadIsRefusedAndStoresNothing(t *testing.T) {
	good, corrupt := somePack(uploadJob), somePack(uploadJob)
	corrupt[len(corrupt)-6] ^= 1
	put := func(kind pack.Kind, data []byte, change func(*http.Request)) *http.Request {
		r := uploadRequest("PUT", kind, data)
		if change != nil {
			change(r)
		}
		return r
	}
	for _, c := range []struct {
		request *http.Request
		status  int
		words   string
	}{
		{put(pack.Packs, good, func(r *http.Request) { r.Header.Del("Authorization") }), 401, "ticket"},
		{put(pack.Packs, good, func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+ident.Job{8}.String()) }), 401, "ticket"},
		{put(pack.Packs, good, func(r *http.Request) { r.Body = uploadRequest("PUT", pack.Packs, corrupt).Body }), 422, "SHA-256"},
		{put(pack.Packs, good, func(r *http.Request) { r.ContentLength++ }), 503, "cut short"},
		{put(pack.Packs, good, func(r *http.Request) { r.ContentLength = -1 }), 411, "Content-Length"},
		{put(pack.Packs, good, func(r *http.Request) { r.ContentLength = pack.MaxBytes + 1 }), 413, "limit"},
		{put(pack.Packs, good, func(r *http.Request) { r.URL.Path += "0" }), 400, "hex digits"},
		{put(pack.Packs, corrupt, nil), 422, "group 2 fails its checksum"},
		{put(pack.Packs, somePack(ident.Job{8}), nil), 422, "sealed for job"},
		{put(pack.Manifests, []byte("{}"), nil), 422, "not a Capline manifest"},
		{put("archives", good, nil), 400, "one of"},
		{uploadRequest("GET", pack.Packs, good), 405, ""},
	} {
		desk := newDesk(t)
		if w := desk.send(c.request); w.Code != c.status || !strings.Contains(w.Body.String(), c.words) {
			t.Errorf("got %d %q; want %d %q", w.Code, w.Body, c.status, c.words)
		}
		for info, err := range desk.store.List(t.Context(), "") {
			t.Errorf("refused with %q, yet stored %s (%v)", c.words, info.Key, err)
		}
	}
}

func TestAnUploadIsNotConfirmedWhileTheStoreIsDown(t *testing.T) {
	desk := newDesk(t)
	desk.store.down.Store(true)
	if w := desk.send(uploadRequest("PUT", pack.Packs, somePack(uploadJob))); w.Code != http.StatusServiceUnavailable || strings.Contains(w.Body.String(), "10.1.2.3") {
		t.Errorf("got %d %q", w.Code, w.Body)
	}
}
