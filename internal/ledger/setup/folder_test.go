package setup

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
)

func writing(name string) func(string) error {
	return func(draft string) error { return safefile.Write(filepath.Join(draft, name), nil) }
}

func expectFiles(t *testing.T, dir string, want ...string) {
	t.Helper()
	if got := must.Get(fs.Glob(os.DirFS(dir), "*")); !slices.Equal(got, want) {
		t.Errorf("the folder has %q, and not %q", got, want)
	}
}

func TestADraftGivesWayOnceItsWriterIsDead(t *testing.T) {
	dir, killed := t.TempDir(), t.TempDir()
	must.Get(0, WriteFolder(dir, func(draft string) error {
		must.Get(0, writing("first/part")(draft))
		if WriteFolder(dir, writing("rival")) == nil {
			t.Error("two commands wrote into one folder")
		}
		return os.CopyFS(killed, os.DirFS(dir))
	}))
	expectFiles(t, dir, "first")
	expectFiles(t, filepath.Join(dir, "first"), "part")
	if err := CheckEmpty(killed); err != nil {
		t.Fatal(err)
	}
	must.Get(0, WriteFolder(killed, writing("second")))
	expectFiles(t, killed, "second")
}

func TestAUsersFolderIsNotTakenForADraft(t *testing.T) {
	dir := t.TempDir()
	must.Get(0, writing("unfinished/novel")(dir))
	if WriteFolder(dir, writing("backup")) == nil {
		t.Error("it was written to")
	}
	expectFiles(t, filepath.Join(dir, "unfinished"), "novel")
}
