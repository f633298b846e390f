package blobtest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Block makes every use of a folder fail, until mend. Its name is never free, for a running server would make the folder anew.
func Block(t testing.TB, folder string) (mend func()) {
	t.Helper()
	aside := folder + "-aside"
	// Under the folder's name the link is a loop, which fails for root too.
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.Symlink(filepath.Base(folder), aside), Exchange(folder, aside)); err != nil {
		t.Fatal(err)
	}
	return func() {
		t.Helper()
		if err := errors.Join(Exchange(folder, aside), os.Remove(aside)); err != nil {
			t.Fatal(err)
		}
	}
}

// Displace moves a folder to another name and leaves an empty file in its place, in one step. Then reads find nothing, and writes fail.
func Displace(t testing.TB, folder, to string) {
	t.Helper()
	if err := errors.Join(os.WriteFile(to, nil, 0o600), Exchange(folder, to)); err != nil {
		t.Fatal(err)
	}
}
