package blob_test

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/blob"
)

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
