package blob_test

import (
	"io"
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

// movingReader moves a folder away while its blob is being written.
type movingReader struct{ dir string }

func (r movingReader) Read(p []byte) (int, error) {
	if err := os.Rename(r.dir, r.dir+"-away"); err != nil {
		return 0, io.EOF
	}
	return copy(p, "x"), nil
}

func TestAFolderThatHasGoneIsNeverMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "blobs")
	reader, maker := open(t, dir), open(t, dir)
	put(t, maker, "a/b", "first")
	get(t, reader, "a/b")
	latecomer := open(t, dir)
	if err := maker.Put(t.Context(), "a/c", movingReader{dir}, 1); err == nil {
		t.Error("a write that was under way succeeded")
	}
	for _, s := range []blob.Store{maker, reader, latecomer} {
		if _, err := s.Swap(t.Context(), "cell", "", []byte("x")); err == nil || s.Create(t.Context(), "a/d", nil) == nil {
			t.Error("a later write succeeded")
		}
	}
	_, err := os.Stat(dir)
	expect(t, err, os.ErrNotExist)
	expect(t, os.Rename(dir+"-away", dir), nil)
	put(t, maker, "a/c", "back")
}

// These locations are only parsed.
func TestALocationThatStoresWouldMisreadIsRefused(t *testing.T) {
	for prefix, sound := range map[string]bool{
		"": true, "/team/capline/": true, "/a.b/..c": true, "/case%231": true,
		"/team//capline": false, "/a/./b": false, "/./a": false, "/a/../b": false, "/..": false, `/a\b`: false, "/case#1": false,
	} {
		if err := blob.CheckNew("s3://bucket" + prefix + "?endpoint=http://127.0.0.1:1"); (err == nil) != sound {
			t.Errorf("%q: %v", prefix, err)
		}
	}
	if _, err := blob.Open("s3://bucket/case#1?endpoint=http://127.0.0.1:1"); err == nil {
		t.Error("a location lost its endpoint")
	}
}
