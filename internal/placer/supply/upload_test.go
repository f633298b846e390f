package supply

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

var uploadJob = ident.Job{7}

func somePack(id ident.Job) []byte { return packOf(id, 0, 3, "ciphertext") }

func packOf(id ident.Job, first, groups uint32, record string) []byte {
	return pack.Build(nil, id, first, groups, func(dst []byte, _ uint32) []byte { return append(dst, record...) })
}

type uploadDesk struct {
	http.Handler
	store  *remote
	supply *Supply
}

// newDesk takes a job's ID as the ticket of a job that is open, with packs of 3 and of 2 groups.
func newDesk(t testing.TB) uploadDesk {
	f := newFixture(t, false, 0)
	header := pack.Manifest{
		Job: uploadJob, Terms: job.Terms{Groups: 5, Documents: 5, Cap: 1, Checks: 1, Weight: 1},
		Packs: []pack.Ref{{Groups: 3, Size: pack.MaxBytes}, {Groups: 2, Size: 100}},
	}
	data, hash, err := header.Encode()
	if err = errors.Join(err, f.files.Create(t.Context(), pack.Manifests.Key(uploadJob, hash), data)); err != nil {
		t.Fatal(err)
	}
	return uploadDesk{f.Uploads(func(text string) (claim ticket.Claim, err error) {
		if id, early := strings.CutSuffix(text, " not open"); claim.Job.UnmarshalText([]byte(id)) != nil {
			return claim, ticket.ErrInvalid
		} else if !early {
			claim.Manifest = hash
		}
		return claim, nil
	}), f.remote, f.Supply}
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

func TestAPackIsStoredOnceConfirmedAndNeverChanges(t *testing.T) {
	desk, data := newDesk(t), somePack(uploadJob)
	find := uploadRequest("GET", pack.Packs, nil)
	find.URL.Path = pack.UploadRoot + pack.Layout{Job: uploadJob}.Key()
	if w := desk.send(find); w.Code != http.StatusNotFound {
		t.Errorf("before the upload it is found with %d", w.Code)
	}
	for _, sent := range [][]byte{data, data, packOf(uploadJob, 0, 3, "other text")} {
		w, stored := desk.send(uploadRequest("PUT", pack.Packs, sent)), make([]byte, len(data))
		err := desk.store.ReadAt(t.Context(), pack.Layout{Job: uploadJob}.Key(), stored, 0)
		if w.Code != http.StatusOK || w.Body.String() != ident.Hash(sha256.Sum256(data)).String() || !bytes.Equal(stored, data) || desk.send(find).Body.String() != w.Body.String() {
			t.Fatalf("PUT gave %d %s, and the store %v", w.Code, w.Body, err)
		}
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
		{put(pack.Packs, good, func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+uploadJob.String()+" not open") }), 401, "before the job was opened"},
		{put(pack.Packs, packOf(uploadJob, 1, 3, "x"), nil), 422, "no pack of these groups"},
		{put(pack.Packs, packOf(uploadJob, 0, 2, "x"), nil), 422, "no pack of these groups"},
		{put(pack.Packs, packOf(uploadJob, 5, 2, "x"), nil), 422, "no pack of these groups"},
		{put(pack.Packs, packOf(uploadJob, 3, 2, strings.Repeat("x", 50)), nil), 422, "this size"},
		{put(pack.Manifests, []byte("{}"), nil), 422, "not a Capline manifest"},
		{put("archives", good, nil), 400, "one of"},
		{uploadRequest("GET", pack.Packs, good), 400, "by its first group"},
		{uploadRequest("DELETE", pack.Packs, good), 405, ""},
	} {
		desk := newDesk(t)
		if w := desk.send(c.request); w.Code != c.status || !strings.Contains(w.Body.String(), c.words) {
			t.Errorf("got %d %q; want %d %q", w.Code, w.Body, c.status, c.words)
		}
		for info, err := range desk.store.List(t.Context(), "") {
			if !strings.Contains(info.Key, "/manifests/") || info.Size < 100 {
				t.Errorf("refused with %q, yet stored %s (%v)", c.words, info.Key, err)
			}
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

func TestAPackOfADeletedJobIsNoFaultOfTheStore(t *testing.T) {
	desk := newDesk(t)
	if err := desk.supply.store.DeletePrefix(t.Context(), pack.Prefix(uploadJob)); err != nil {
		t.Fatal(err)
	}
	if w := desk.send(uploadRequest("PUT", pack.Packs, somePack(uploadJob))); w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), "deleted") {
		t.Errorf("got %d %q", w.Code, w.Body)
	}
}
