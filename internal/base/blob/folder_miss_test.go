package blob

import (
	"errors"
	"io/fs"
	"os"
	"testing"
)

func TestANameIsMissingOnlyIfItsFolderDoesNotListIt(t *testing.T) {
	f := folder{root: t.TempDir()}
	if err := errors.Join(os.Mkdir(f.file("a"), 0o700), os.WriteFile(f.file("a/b"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		key    string
		misses int
		want   error
	}{{"a/b", 1, nil}, {"a/b", 2, nil}, {"a/b", 100, errStaleMiss}, {"a/c", 100, fs.ErrNotExist}, {"c/b", 100, fs.ErrNotExist}} {
		err := f.look(f.file(c.key), func() error {
			if c.misses--; c.misses >= 0 {
				return fs.ErrNotExist
			}
			return nil
		})
		if !errors.Is(err, c.want) {
			t.Errorf("%s gave %v, and not %v", c.key, err, c.want)
		}
	}
}
