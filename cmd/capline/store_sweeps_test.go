package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/blobtest"
)

func TestBlobsThatLandAfterADeletionAreRemovedByAnyLeader(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	id := p.runJob()
	p.insist("delete", id, "--yes")
	for key, role := range map[string]string{"jobs/ID/packs/from-0": "placer", "archives/ID/late": "ledger", "archives/charges/ID/late": "ledger"} {
		options := minio.PutObjectOptions{SendContentMd5: true}
		options.SetMatchETagExcept("*")
		_, err := p.direct(role).Client.PutObject(t.Context(), "drill", "capline/"+strings.Replace(key, "ID", id, 1), strings.NewReader("x"), 1, options)
		must(t, err)
		restartAll(t, p.cluster.Ledgers)
		p.awaitGone(id)
	}
}

func restartAll(t *testing.T, ledgers []*localcluster.Process) {
	for _, ledger := range ledgers {
		ledger.Kill()
	}
	for _, ledger := range ledgers {
		must(t, ledger.Start())
	}
}

func TestAPendingDeletionIsStillFoundByItsJobsName(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	id := p.insist("submit", folderOf(t, documents(20)), "--cap", "100%", "--name", "matter")
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, id) || r.URL.Query().Has("delete") {
			blobtest.Refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	for _, name := range []string{"matter", "matter", id[:6]} {
		p.exits(5, "will finish that by itself", "delete", name, "--yes")
	}
	p.exits(4, "you have no job", "delete", "another", "--yes")
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) { store.ServeHTTP(w, r) })
	if p.insist("delete", "matter", "--yes"); len(p.stored(id)) > 0 {
		t.Errorf("the deletion left %q", p.stored(id))
	}
	p.exits(4, "you have no job", "delete", "matter", "--yes")
}

func TestDocumentsThatWereRerunCanBeDeletedFromAFullStore(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	id := p.runJob()
	rerun := p.insist("rerun", id)
	p.awaitArchive(rerun)
	last := p.insist("rerun", id)
	p.awaitArchive(last)
	// Earlier releases did not save a rerun's charges with its archive.
	older := p.insist("submit", folderOf(t, numbered(100, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	p.awaitArchive(older)
	unsaved := p.insist("rerun", older)
	p.awaitArchive(unsaved)
	must(t, p.direct("ledger").RemoveObject(t.Context(), "drill", "capline/archives/charges/"+older+"/"+unsaved, minio.RemoveObjectOptions{}))
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "/marks/") {
			blobtest.Refuse(w, http.StatusInsufficientStorage, "StorageFull")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	p.ok("delete", last, "--yes")
	p.awaitGone("archives/" + last)
	p.ok("delete", id, "--with-reruns", "--yes")
	p.awaitGone(id)
	p.awaitGone(rerun)
	p.ok("delete", older, "--with-reruns", "--yes")
	p.awaitGone(older)
	p.awaitGone(unsaved)
}

func TestAKeyThatNoJobOwnsGoesThoughNoLeaderLasts(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	var stored atomic.Bool
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		switch {
		case r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/keys/"):
			if store.ServeHTTP(httptest.NewRecorder(), r); !isTrial(r.URL.Path) {
				stored.Store(true)
			}
			fallthrough
		case r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/keys/"):
			blobtest.Refuse(w, http.StatusInsufficientStorage, "StorageFull")
		default:
			store.ServeHTTP(w, r)
		}
	})
	submit := p.start("submit", folderOf(t, documents(20)), "--cap", "100%")
	eventually(t, func() (bool, any) { return stored.Load(), "no key" })
	submit.kill()
	// A call of the dead submit may still be on its way. If its key were taken, a job would own it.
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/keys/") {
			blobtest.Refuse(w, http.StatusInsufficientStorage, "StorageFull")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	for restarts := 0; len(p.stored("/keys/")) > 0; restarts++ {
		if restarts == 30 {
			t.Fatalf("%q is left", p.stored("/keys/"))
		}
		restartAll(t, p.cluster.Ledgers)
		p.insist("jobs")
		time.Sleep(time.Second)
	}
}

func TestTheSweepSparesTheKeyOfASubmitThatIsUnderWay(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	var holding, stored atomic.Bool
	swept := make(chan struct{})
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/keys/") && !holding.Swap(true) {
			answer := httptest.NewRecorder()
			store.ServeHTTP(answer, r)
			stored.Store(true)
			select {
			case <-swept:
				time.Sleep(time.Second)
			case <-r.Context().Done():
			}
			maps.Copy(w.Header(), answer.Header())
			return
		}
		query := r.URL.Query()
		seesKey := stored.Load() && !query.Has("uploads") && strings.Contains(query.Get("prefix"), "keys/")
		store.ServeHTTP(w, r)
		if seesKey {
			select {
			case swept <- struct{}{}:
			default:
			}
		}
	})
	p.runJob()
}
