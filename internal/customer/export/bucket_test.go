package export

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/blobtest"
	"capline/internal/proto/api"
)

func TestAnObjectAppearsWholeAndIsNotReplacedUnasked(t *testing.T) {
	store, aws := blobtest.SeaweedFS(t), t.TempDir()
	for name, value := range map[string]string{
		"AWS_PROFILE": "", "AWS_DEFAULT_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": filepath.Join(aws, "config"), "AWS_SHARED_CREDENTIALS_FILE": filepath.Join(aws, "credentials"),
	} {
		t.Setenv(name, value)
	}
	endpoint := must.Get(url.Parse(store)).Query().Get("endpoint")
	bucket := must.Get(minio.NewCore(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Creds: credentials.NewEnvAWS()}))
	at := func(store, key string) Destination {
		return Destination{Path: strings.Replace(store, "?", "/"+key+"?", 1)}
	}
	newGuard := func() Guard { return Guard{Profile: t.TempDir(), Patience: time.Hour} }
	write := func(g Guard, d Destination, content []byte) error {
		return g.Write(t.Context(), d, func(w io.Writer) error {
			_, err := w.Write(content)
			return err
		})
	}
	expect := func(key string, want []byte) {
		t.Helper()
		var got []byte
		// The store may break an answer off, as for any reader. An object that is damaged stays so.
		err := blob.Patiently(t.Context(), 2*time.Minute, func() error {
			body, _, _, err := bucket.GetObject(t.Context(), "capline", key, minio.GetObjectOptions{})
			if err == nil {
				if got, err = io.ReadAll(body); err != nil {
					t.Logf("reading %s broke off after %d bytes: %v", key, len(got), err)
				}
			}
			return err
		})
		if err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchKey {
			t.Fatal(err)
		}
		if !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes, %.20q, and should have %d, %.20q", key, len(got), got, len(want), want)
		}
	}
	isRefused := func(err error, words string) bool {
		return api.CodeOf(err) == api.Invalid && strings.Contains(err.Error(), words)
	}
	isCommit := func(r *http.Request) bool { return r.Header.Get("If-None-Match")+r.Header.Get("If-Match") != "" }

	for name, size := range map[string]int{"whole": 100, "in-parts": blob.MaxWhole + 100} {
		content := func(writer int) []byte { return bytes.Repeat([]byte{'a' + byte(writer)}, size) }
		key, own, errBroken := name+"/a b+ü.csv", newGuard(), errors.New("the rows broke off")
		d := at(store, key)
		err := own.Write(t.Context(), d, func(w io.Writer) error {
			_, err := w.Write(content(0))
			return errors.Join(err, errBroken)
		})
		if expect(key, nil); !errors.Is(err, errBroken) {
			t.Errorf("a write that broke off gives %v", err)
		}
		if err := errors.Join(own.Check(t.Context(), d), write(own, d, content(0)), write(own, d, content(1))); err != nil {
			t.Fatal(err)
		}
		other := newGuard()
		if early, late := other.Check(t.Context(), d), write(other, d, []byte("other")); !isRefused(early, "--overwrite") || !isRefused(late, "--overwrite") {
			t.Errorf("another profile gets %v and %v", early, late)
		}
		expect(key, content(1))
		if err := write(other, Destination{Path: d.Path, Overwrite: true}, []byte("other")); err != nil || !isRefused(own.Check(t.Context(), d), "--overwrite") {
			t.Errorf("--overwrite gives %v, or its object passes for the first profile's", err)
		}
		expect(key, []byte("other"))

		// Both writers have found the key free before the store hears of either.
		var arrivals atomic.Int32
		bothLooked := make(chan struct{})
		racing := blobtest.Proxy(t, store, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if isCommit(r) {
				if arrivals.Add(1) == 2 {
					close(bothLooked)
				}
				<-bothLooked
			}
			store.ServeHTTP(w, r)
		})
		var errs [2]error
		var writers sync.WaitGroup
		for i := range errs {
			g := newGuard()
			writers.Go(func() { errs[i] = write(g, at(racing, name+"/race"), content(i)) })
		}
		writers.Wait()
		winner := 0
		if errs[0] != nil {
			winner = 1
		}
		if expect(name+"/race", content(winner)); errs[winner] != nil || !isRefused(errs[1-winner], "--overwrite") {
			t.Errorf("two writers that race get %v", errs)
		}

		// Someone saves over this profile's object just before it is replaced. Then the answer to a write is lost.
		var commits atomic.Int32
		meddling := blobtest.Proxy(t, store, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			switch {
			case isCommit(r) && commits.Add(1) == 1:
				store.ServeHTTP(httptest.NewRecorder(), r)
				blobtest.Refuse(w, http.StatusServiceUnavailable, "SlowDown")
				return
			case r.Header.Get("If-Match") != "":
				must.Get(bucket.Client.PutObject(r.Context(), "capline", name+"/edited", strings.NewReader("edited"), 6, minio.PutObjectOptions{}))
			}
			store.ServeHTTP(w, r)
		})
		if err := write(own, at(meddling, name+"/edited"), content(0)); err != nil {
			t.Errorf("a write whose answer was lost gives %v", err)
		}
		err = write(own, at(meddling, name+"/edited"), content(1))
		if expect(name+"/edited", []byte("edited")); !isRefused(err, "--overwrite") {
			t.Errorf("a write over an object that was just edited gives %v", err)
		}
	}
	if left := must.Get(bucket.ListMultipartUploads(t.Context(), "capline", "", "", "", "", 0)).Uploads; len(left) > 0 {
		t.Errorf("uploads are left: %v", left)
	}

	for words, d := range map[string]Destination{
		"is a folder":        at(store, "rows/"),
		"this command reads": {Path: at(store, "mail/rows.csv").Path, Overwrite: true, Read: []string{"s3://capline/mail"}},
	} {
		if err := newGuard().Check(t.Context(), d); !isRefused(err, words) {
			t.Errorf("%s gives %v", d.Path, err)
		}
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
	if err := newGuard().Check(t.Context(), at(store, "new.csv")); !isRefused(err, "AWS_") {
		t.Errorf("a wrong key gives %v", err)
	}
}
