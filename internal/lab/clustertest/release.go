package clustertest

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/long"
)

// Release builds capline as it was at a commit. It skips the test in a copy of the source that lacks that history.
func Release(t testing.TB, commit string) string {
	t.Helper()
	long.Test(t)
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	var zipped []byte
	if err == nil {
		zipped, err = exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "--format=zip", "-0", commit).Output()
	}
	if err != nil {
		t.Skipf("git has no commit %s here: %v", commit, err)
	}
	dir := t.TempDir()
	source, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	if err == nil {
		err = os.CopyFS(dir, source)
	}
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(dir, "capline.exe")
	// Without -trimpath the build cache would know each new folder as new source.
	if out, err := exec.Command("go", "build", "-C", dir, "-trimpath", "-buildvcs=false", "-o", binary, "./cmd/capline").CombinedOutput(); err != nil {
		t.Fatalf("building capline %s: %v\n%s", commit, err, out)
	}
	return binary
}
