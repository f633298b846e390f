package blob_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
)

func TestOverlayStore(t *testing.T) {
	for _, c := range contract {
		t.Run(c.claim, func(t *testing.T) {
			c.check(t, blob.Overlay(open(t, t.TempDir()), must.Get(blob.OpenReader(t.TempDir()))))
		})
	}
}

func TestAnOverlayShowsItsOwnChangesAndMakesNoneBeneath(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	files := fstest.MapFS{}
	// The cell is as a copy of a bucket has it, and the staged file is old enough to be swept.
	for _, key := range []string{"a/kept", "a/replaced", "a/deleted", "a/again", "job/pack", "keys/job", "keystone", "cell", ".staging/left"} {
		files[key] = &fstest.MapFile{Data: []byte("real")}
	}
	expect(t, os.CopyFS(dir, files), nil)
	expect(t, os.Chtimes(filepath.Join(dir, ".staging", "left"), time.Unix(1, 0), time.Unix(1, 0)), nil)
	s := blob.Overlay(open(t, t.TempDir()), must.Get(blob.OpenReader(dir)), "keys")

	put(t, s, "a/replaced", "own")
	expect(t, s.Create(ctx, "a/kept", []byte("own")), blob.ErrExists)
	expect(t, s.Delete(ctx, "a/deleted"), nil)
	expect(t, s.Delete(ctx, "a/again"), nil)
	expect(t, s.Create(ctx, "a/again", []byte("own")), nil)
	expect(t, s.DeletePrefix(ctx, "job"), nil)
	for key, want := range map[string]string{"a/kept": "real", "keystone": "real", "a/replaced": "own", "a/again": "own"} {
		if got := get(t, s, key); string(got) != want {
			t.Errorf("%s holds %q", key, got)
		}
	}
	for _, key := range []string{"a/deleted", "job/pack", "keys/job"} {
		expect(t, s.ReadAt(ctx, key, make([]byte, 1), 0), blob.ErrNotFound)
	}
	var listed []string
	for info, err := range s.List(ctx, "") {
		expect(t, err, nil)
		listed = append(listed, info.Key)
	}
	if slices.Sort(listed); !slices.Equal(listed, []string{"a/again", "a/kept", "a/replaced", "cell", "keystone"}) {
		t.Errorf("it lists %v", listed)
	}
	expect(t, s.DeletePrefix(ctx, "keys"), nil)

	_, err := s.Swap(ctx, "cell", "", []byte("own"))
	expect(t, err, blob.ErrChanged)
	value, version, err := s.Load(ctx, "cell")
	if string(value) != "real" {
		t.Errorf("the cell holds %q: %v", value, err)
	}
	must.Get(s.Swap(ctx, "cell", version, []byte("own")))

	for key := range files {
		if content, err := fs.ReadFile(os.DirFS(dir), key); string(content) != "real" {
			t.Errorf("beneath, %s holds %q: %v", key, content, err)
		}
	}
}

func TestStoresOverlapIfOneLiesWithinTheOther(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	expect(t, os.Symlink(dir, link), nil)
	const at = "?endpoint=http://127.0.0.1:1"
	for pair, want := range map[[2]string]bool{
		{dir, dir}: true, {filepath.Join(link, "new", "store"), dir}: true, {dir, dir + "-trial"}: false, {dir, "s3://bucket" + at}: false,
		{"s3://bucket" + at, "s3://bucket/trial" + at}: true, {"s3://bucket/main" + at, "s3://bucket/main2" + at}: false,
	} {
		if got, err := blob.Overlap(pair[0], pair[1]); got != want || err != nil {
			t.Errorf("%v gives %t, %v", pair, got, err)
		}
	}
}
