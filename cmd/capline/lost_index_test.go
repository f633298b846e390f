package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"capline/internal/proto/spec"
)

func TestASubmitSendsAgainASharedIndexThatTheStoreHasLost(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	ledger := p.direct("ledger")
	var lost atomic.Bool
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		isIndex := strings.Contains(r.URL.Path, "/jobs/data/copies/"+path.Base(r.URL.Path)+"/")
		if r.Method != http.MethodPut || !isIndex || lost.Swap(true) {
			store.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		for object := range ledger.ListObjectsIter(t.Context(), "drill", minio.ListObjectsOptions{Prefix: "capline/jobs/", Recursive: true}) {
			if err := ledger.RemoveObject(t.Context(), "drill", object.Key, minio.RemoveObjectOptions{}); err != nil {
				t.Error(err)
			}
		}
		maps.Copy(w.Header(), answer.Header())
	})
	weights, _ := weightsFile(t, 1, spec.DataPartBytes+1)
	if p.insist(p.submitArgs(1, weights)...); !lost.Load() {
		t.Error("the store was given no index")
	}
}
