package blob_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/lab/drill/s3front"
)

// startAmazon knows the access keys "good", which may use and list only what is under a/, and "old". No credentials are set.
func startAmazon(t *testing.T) *s3front.Store {
	front, err := s3front.Start(s3front.Options{Dir: filepath.Join(t.TempDir(), "objects"), Counted: func(string) bool { return false }})
	expect(t, err, nil)
	t.Cleanup(front.Close)
	var policy s3front.Policy
	expect(t, json.Unmarshal([]byte(`{"Statement": [{"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::drill/a/*"]},
		{"Effect": "Allow", "Action": ["s3:ListBucket*"], "Resource": ["arn:aws:s3:::drill"], "Condition": {"StringLike": {"s3:prefix": ["a/*"]}}}]}`), &policy), nil)
	front.Enforce(s3front.Rules{ObjectLock: true, Accounts: map[string]s3front.Account{"good": {Policy: policy}, "old": {Expired: true}}})
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	return front
}

func signAs(t *testing.T, accessKey string) {
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
}

func TestTheContractHoldsUnderObjectLockAndAPolicyForOnePrefix(t *testing.T) {
	front := startAmazon(t)
	signAs(t, "good")
	for _, c := range contract {
		t.Run(c.claim, func(t *testing.T) { c.check(t, open(t, strings.Replace(front.URL(), "?", "/a/"+c.claim+"?", 1))) })
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	location := startAmazon(t).URL()
	for _, c := range []struct{ accessKey, location, key, want string }{
		{"old", location, "a/b", "renew the session token"},
		{"mistyped", location, "a/b", "InvalidAccessKeyId"},
		{"good", location, "b/b", "policy"},
		{"good", strings.Replace(location, "=local", "=mars-1", 1), "a/b", "is in region local, not mars-1"},
	} {
		signAs(t, c.accessKey)
		store := open(t, c.location)
		_, stat := store.Stat(t.Context(), c.key)
		_, get := store.Get(t.Context(), c.key)
		for _, err := range []error{stat, get, store.Create(t.Context(), c.key, []byte("x"))} {
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%+v gave %v", c, err)
			}
		}
	}
}

func TestAnInstanceRoleIsUsedOnlyWhenAskedFor(t *testing.T) {
	location := startAmazon(t).URL()
	var asked atomic.Int32
	metadata := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1); strings.HasSuffix(r.URL.Path, "/security-credentials/role") {
			_, _ = fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "good", "SecretAccessKey": "secret", "Token": "t", "Expiration": %q}`,
				time.Now().Add(time.Hour).Format(time.RFC3339))
		} else {
			_, _ = fmt.Fprint(w, "role")
		}
	}))
	defer metadata.Close()
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata.URL)
	if err := open(t, location).Create(t.Context(), "a/b", []byte("x")); err == nil || asked.Load() > 0 {
		t.Fatalf("with no credentials: %v, after %d requests for the role", err, asked.Load())
	}
	signAs(t, "old")
	store := open(t, location+"&credentials=instance-role")
	put(t, store, "a/b", "x")
	before := asked.Load()
	if put(t, store, "a/c", "x"); asked.Load() != before {
		t.Error("the role's credentials were not kept")
	}
	if _, err := blob.Open(location + "&credentials=role"); err == nil {
		t.Error("a mistyped source was accepted")
	}
}
