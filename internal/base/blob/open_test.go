package blob_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/base/blob"
)

func TestAFolderIsSharedByPathAndURL(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "blobs")
	put(t, open(t, dir), "a/b", "shared")
	store := open(t, "file:///"+strings.TrimPrefix(filepath.ToSlash(dir), "/")).(blob.Local)
	path, err := store.Path("a/b")
	expect(t, err, nil)
	if content, err := os.ReadFile(path); err != nil || string(content) != "shared" {
		t.Errorf("%s holds %q, %v", path, content, err)
	}
	_, err = store.Path("a")
	expect(t, err, blob.ErrNotFound)
}

func TestOpeningAFolderSweepsOnlyAbandonedUploads(t *testing.T) {
	dir := t.TempDir()
	put(t, open(t, dir), "a", "makes the staging folder")
	fresh, stale := filepath.Join(dir, ".staging", "fresh"), filepath.Join(dir, ".staging", "stale")
	expect(t, os.WriteFile(fresh, nil, 0o600), nil)
	expect(t, os.WriteFile(stale, nil, 0o600), nil)
	expect(t, os.Chtimes(stale, time.Time{}, time.Now().Add(-48*time.Hour)), nil)
	open(t, dir)
	_, err := os.Stat(fresh)
	expect(t, err, nil)
	_, err = os.Stat(stale)
	expect(t, err, os.ErrNotExist)
}

func TestBadLocationsAreExplainedWithoutTheirSecrets(t *testing.T) {
	for location, want := range map[string]string{
		"":                       "no blob store",
		"gs://bucket":            "unsupported",
		"file://relative/folder": "unsupported",
		"s3://bucket?endpiont=http://127.0.0.1:1":           "unknown blob store option",
		"s3://bucket?endpoint=127.0.0.1:1":                  "must look like",
		"s3://bucket?endpoint=":                             "must look like",
		"s3://me:hunter2@bucket?endpoint=http://127.0.0.1":  "AWS_ACCESS_KEY_ID",
		"s3://me:hunter2/@bucket?endpoint=http://127.0.0.1": "malformed",
	} {
		if _, err := blob.Open(location); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got %v, want %q", location, err, want)
		}
	}
}
