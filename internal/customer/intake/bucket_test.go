package intake

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"capline/internal/base/must"
	"capline/internal/lab/blobtest"
)

func TestABucketIsReadAsTheSameFilesOnDisk(t *testing.T) {
	store, scratch, aws := blobtest.SeaweedFS(t), t.TempDir(), t.TempDir()
	endpoint := must.Get(url.Parse(store)).Query().Get("endpoint")
	client := must.Get(minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Creds: credentials.NewEnvAWS()}))
	put := func(key, content string) {
		must.Get(client.PutObject(t.Context(), "capline", key, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{}))
	}
	all := files{
		"table/family=a%20b/0.parquet": firstPart, "table/family=c/0.parquet": secondPart, "table/_SUCCESS": "", "table/_temporary/0/x.parquet": firstPart,
		"table.csv": "id,text\n1,f\x81r\n", "large.jsonl": `{"id":1,"text":"` + strings.Repeat("0123456789 ", rangeBytes/10) + `"}`,
		"mail/a b+c.txt": "one", "mail/a-1": "two", "mail/a/ü.txt": "three", "mail/empty": "", "mail/rows.jsonl": `{"id":"r","text":"four"}`,
		"mail/labels.csv": "id,label,problem\n", "mail/job/job.json": `{"format":"capline-job"}`, "mail/job/outline": "secret",
	}
	disk := write(t, ".", all)
	for key, content := range all {
		put(key, content)
	}
	for name, value := range map[string]string{
		"TMPDIR": scratch, "AWS_ENDPOINT_URL_S3": endpoint, "AWS_PROFILE": "", "AWS_DEFAULT_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": filepath.Join(aws, "config"), "AWS_SHARED_CREDENTIALS_FILE": filepath.Join(aws, "credentials"),
	} {
		t.Setenv(name, value)
	}
	for key, options := range map[string]Options{"table": {}, "table/": {}, "table/family=a%20b/0.parquet": {}, "large.jsonl": {}, "mail": {}, "table.csv": {Encoding: "windows-1252"}} {
		got, want := scan(t, "s3://capline/"+key, options), scan(t, filepath.Join(disk, key), options)
		if groupsOf(t, got); got.Fingerprint != want.Fingerprint || got.Skipped != want.Skipped || !slices.Equal(got.Own, want.Own) {
			t.Errorf("%s has %d documents and leaves out %d and %q, and on disk %d, %d and %q", key, got.Documents, got.Skipped, got.Own, want.Documents, want.Skipped, want.Own)
		}
		if _, saved, err := got.RowReader(t.Context())(0); err != nil || options.Encoding != "" && string(saved) != "f\x81r" {
			t.Errorf("%s was saved as %q: %v", key, saved, err)
		}
	}
	if left := must.Get(os.ReadDir(scratch)); len(left) > 0 {
		t.Errorf("a crash would leave %v", left)
	}
	expectError(t, "s3://capline/tab", Options{}, "s3://capline/tab: there is nothing to read")
	expectError(t, "s3://capline/table?endpont=x", Options{}, `option "endpont"`)

	through := func(rule blobtest.Rule) string {
		_, options, _ := strings.Cut(blobtest.Proxy(t, store, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Header.Get("Range") == "" {
				store.ServeHTTP(w, r)
			} else {
				rule(w, r, store)
			}
		}), "?")
		return "s3://capline/mail/rows.jsonl?" + options
	}
	var reads atomic.Int32
	expectGroups(t, scan(t, through(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if reads.Add(1) == 1 {
			blobtest.Spoilers["half an answer"](w, r, store)
		}
		store.ServeHTTP(w, r)
	}), Options{}), "r=four")
	expectError(t, through(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		put("mail/rows.jsonl", `{"id":"r","text":"five"}`)
		store.ServeHTTP(w, r)
	}), Options{}, "changed while it was being read")

	config := "[profile team]\naws_access_key_id=" + os.Getenv("AWS_ACCESS_KEY_ID") + "\naws_secret_access_key=" + os.Getenv("AWS_SECRET_ACCESS_KEY") + "\ns3 =\n  max_concurrent_requests = 20\n"
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	expectError(t, "s3://capline/table", Options{}, "Check AWS_ACCESS_KEY_ID")
	must.Get(0, os.WriteFile(filepath.Join(aws, "config"), []byte(config), 0o600))
	t.Setenv("AWS_PROFILE", "team")
	expectGroups(t, scan(t, "s3://capline/table", Options{}), "1=one 2=", "3=three")
	t.Setenv("AWS_PROFILE", "other")
	expectError(t, "s3://capline/table", Options{}, `the AWS profile "other"`)
}
