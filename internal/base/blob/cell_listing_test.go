package blob

import (
	"io/fs"
	"testing"
	"testing/fstest"
)

func TestAListingThatASwapToreIsNotTakenForTheCell(t *testing.T) {
	neither, both, sound := fstest.MapFS{".nfs01": {}}, fstest.MapFS{"78": {}, "79": {}}, fstest.MapFS{"79": {}}
	for name, c := range map[string]struct {
		// The last listing is repeated for good.
		listings []fstest.MapFS
		want     int
	}{
		"torn":    {[]fstest.MapFS{neither, both, neither, sound}, 1},
		"empty":   {[]fstest.MapFS{neither}, 0},
		"damaged": {[]fstest.MapFS{both}, 2},
	} {
		turn := -1
		entries, err := valuesIn(func() ([]fs.DirEntry, error) {
			turn = min(turn+1, len(c.listings)-1)
			return c.listings[turn].ReadDir(".")
		})
		if err != nil || len(entries) != c.want {
			t.Errorf("%s: got %v, %v", name, entries, err)
		}
	}
}
