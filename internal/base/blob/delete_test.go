package blob_test

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/drill/s3front"
)

func adminOf(t *testing.T, location string) *minio.Core {
	options := must.Get(url.Parse(location)).Query()
	admin, err := minio.NewCore(must.Get(url.Parse(options.Get("endpoint"))).Host, &minio.Options{Creds: credentials.NewEnvAWS(), Region: options.Get("region")})
	expect(t, err, nil)
	return admin
}

// remains names every version and unfinished upload under a prefix of the front's bucket.
func remains(ctx context.Context, admin *minio.Core, prefix string) (left []string) {
	for object := range admin.ListObjectsIter(ctx, "drill", minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
		left = append(left, object.Key+" "+object.VersionID)
	}
	for upload := range admin.ListIncompleteUploads(ctx, "drill", prefix, true) {
		left = append(left, "an upload of "+upload.Key)
	}
	return left
}

func tracesOf(t *testing.T, s blob.Store) string {
	keys := map[string]bool{}
	for key, err := range s.Traces(t.Context(), "job") {
		expect(t, err, nil)
		keys[key] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(keys)), " ")
}

func TestADeletionRemovesVersionsThatNoReadShows(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	s, admin := open(t, front.URL()), adminOf(t, front.URL())
	for _, key := range []string{"job/a", "job/b", "job/bb", "job2/a"} {
		put(t, s, key, "hidden")
		put(t, s, key, "removed by hand")
		expect(t, admin.RemoveObject(t.Context(), "drill", key, minio.RemoveObjectOptions{}), nil)
	}
	if keys := tracesOf(t, s); keys != "job/a job/b job/bb" {
		t.Errorf("their traces are %q", keys)
	}
	expect(t, s.Delete(t.Context(), "job/b"), nil)
	if left := remains(t.Context(), admin, "job/"); len(left) != 2 {
		t.Errorf("deleting one key left %q", left)
	}
	expect(t, s.DeletePrefix(t.Context(), "job"), nil)
	if left := remains(t.Context(), admin, ""); len(left) != 1 || !strings.HasPrefix(left[0], "job2/a") {
		t.Errorf("deleting the prefix left %q", left)
	}
}

// withUnfinishedUpload returns a store behind serve, in which an upload of job/archive could neither end nor be aborted.
func withUnfinishedUpload(t *testing.T, serve func(http.ResponseWriter, *http.Request, http.Handler)) (blob.Store, *minio.Core) {
	front := startFront(t, s3front.Rules{})
	var mended atomic.Bool
	defer mended.Store(true)
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if !mended.Load() && r.URL.Query().Has("uploadId") && r.Method != http.MethodPut {
			blobtest.Refuse(w, http.StatusInsufficientStorage, "StorageFull")
		} else {
			serve(w, r, store)
		}
	}))
	if s.Put(t.Context(), "job/archive", strings.NewReader("results"), blob.UnknownSize) == nil {
		t.Fatal("the upload was completed")
	}
	return s, adminOf(t, front.URL())
}

func TestADeletionAbortsAnUploadThatTheStoreFindsOnlyByItsWholeKey(t *testing.T) {
	s, admin := withUnfinishedUpload(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if query := r.URL.Query(); query.Has("uploads") && query.Get("prefix") == "job/" {
			_, _ = io.WriteString(w, "<ListMultipartUploadsResult/>")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	for info, err := range s.List(t.Context(), "job") {
		t.Errorf("the store lists %v, %v", info, err)
	}
	if keys := tracesOf(t, s); keys != "job/archive" {
		t.Errorf("its traces are %q", keys)
	}
	if len(remains(t.Context(), admin, "job/archive")) == 0 {
		t.Fatal("the upload went before the deletion")
	}
	expect(t, s.DeletePrefix(t.Context(), "job"), nil)
	if left := remains(t.Context(), admin, ""); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}

func TestADeletionListsVersionsUnlessTheBucketSaysThatItNeverKeptAny(t *testing.T) {
	front := startFront(t, s3front.Rules{})
	var listed, mute atomic.Bool
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.URL.Query().Has("versions") {
			listed.Store(true)
		}
		if mute.Load() && r.URL.Query().Has("versioning") {
			blobtest.Refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	for _, step := range []struct {
		name                   string
		versioned, mute, lists bool
	}{
		{name: "never kept any"},
		{name: "may not be asked", mute: true, lists: true},
		{name: "has begun to keep them", versioned: true, lists: true},
		{name: "has stopped keeping them", lists: true},
	} {
		front.Enforce(s3front.Rules{ObjectLock: step.versioned})
		mute.Store(step.mute)
		put(t, s, "job/key", "secret")
		expect(t, s.DeletePrefix(t.Context(), "job"), nil)
		if got := listed.Swap(false); got != step.lists {
			t.Errorf("in a bucket that %s, a deletion listed versions: %v", step.name, got)
		}
	}
}

func TestAStoreThatCannotTellOfItsVersioningIsAskedOnceForADeletion(t *testing.T) {
	var asked, listed atomic.Int32
	s := open(t, blobtest.Proxy(t, startFront(t, s3front.Rules{}).URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if query := r.URL.Query(); query.Has("versions") {
			listed.Add(1)
		} else if query.Has("versioning") {
			asked.Add(1)
			r.URL.RawQuery = "list-type=2" // It ignores the word that it does not know.
		}
		store.ServeHTTP(w, r)
	}))
	put(t, s, "job/key", "secret")
	expect(t, s.Delete(t.Context(), "job/key"), nil)
	if asked.Load() > 2 || listed.Load() == 0 { // A slow request may be hedged.
		t.Errorf("it was asked %d times, and listed versions %d times", asked.Load(), listed.Load())
	}
}

func TestTheDocumentedPolicyLetsLedgersAskOfVersioning(t *testing.T) {
	policy := regexp.MustCompile("(?s)For ledgers:\n\n```json(.*?)```").FindSubmatch(must.Get(os.ReadFile("../../../docs/blob-stores.md")))[1]
	var ledger s3front.Account
	expect(t, json.Unmarshal([]byte(strings.ReplaceAll(string(policy), "BUCKET", "drill")), &ledger.Policy), nil)
	front := startFront(t, s3front.Rules{})
	front.Enforce(s3front.Rules{Accounts: map[string]s3front.Account{os.Getenv("AWS_ACCESS_KEY_ID"): ledger}})
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.URL.Query().Has("versions") {
			t.Error("versions were listed in a bucket that never kept any")
		}
		store.ServeHTTP(w, r)
	}))
	expect(t, s.DeletePrefix(t.Context(), "PREFIX/keys/job"), nil)
}

func TestADeletionThatMayNotLookRemovesWhatItSeesAndNamesTheRight(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	for listing, right := range map[string]string{"versions": "s3:ListBucketVersions", "uploads": "s3:ListBucketMultipartUploads"} {
		s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.URL.Query().Has(listing) {
				blobtest.Refuse(w, http.StatusForbidden, "AccessDenied")
			} else {
				store.ServeHTTP(w, r)
			}
		}))
		put(t, s, "job/key", "secret")
		if err := s.DeletePrefix(t.Context(), "job"); err == nil || !strings.Contains(err.Error(), right) {
			t.Errorf("without %s: %v", right, err)
		}
		_, err := s.Stat(t.Context(), "job/key")
		expect(t, err, blob.ErrNotFound)
	}
}

// A pausedReader tells that it has been read, and then waits.
type pausedReader chan struct{}

func (r pausedReader) Read([]byte) (int, error) {
	r <- struct{}{}
	<-r
	return 0, io.EOF
}

func TestADeletionRemovesUnfinishedUploadsFromAFolder(t *testing.T) {
	dir := t.TempDir()
	s, paused, ended := open(t, dir), make(pausedReader), make(chan error)
	go func() {
		ended <- s.Put(t.Context(), "job/archive", io.MultiReader(strings.NewReader("results"), paused), blob.UnknownSize)
	}()
	<-paused
	if keys := tracesOf(t, s); keys != "job/archive" {
		t.Errorf("its traces are %q", keys)
	}
	staged := func() int { return len(must.Get(os.ReadDir(filepath.Join(dir, ".staging")))) }
	if expect(t, s.DeletePrefix(t.Context(), "jo"), nil); staged() != 1 {
		t.Error("another prefix's deletion removed the upload")
	}
	if expect(t, s.DeletePrefix(t.Context(), "job"), nil); staged() != 0 {
		t.Error("the upload is left")
	}
	if close(paused); <-ended == nil {
		t.Error("the upload succeeded")
	}
}

func TestADeletionEndsOnAStoreThatHasNoSuchListing(t *testing.T) {
	front := startFront(t, s3front.Rules{})
	s := open(t, blobtest.Proxy(t, front.URL(), func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if query := r.URL.Query(); query.Has("versions") || query.Has("uploads") {
			blobtest.Refuse(w, http.StatusNotImplemented, "NotImplemented")
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	put(t, s, "job/key", "secret")
	if expect(t, s.DeletePrefix(t.Context(), "job"), nil); tracesOf(t, s) != "" {
		t.Error("the blob is left")
	}
}

func TestADeletionThatSucceedsLeavesNoUploadOnAStoreThatCannotListThem(t *testing.T) {
	s, admin := withUnfinishedUpload(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.URL.Query().Has("uploads") && r.Method == http.MethodGet {
			blobtest.Refuse(w, http.StatusNotImplemented, "NotImplemented")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	expect(t, s.DeletePrefix(t.Context(), "job"), nil)
	if left := remains(t.Context(), admin, ""); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}
