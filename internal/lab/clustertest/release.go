package clustertest

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/built"
	"capline/internal/lab/long"
)

// Release builds capline as it was at a commit. In a copy of the source that lacks that history it skips the test,
// or fails it if CAPLINE_REQUIRE_TOOLS is 1.
func Release(t testing.TB, commit string) string {
	t.Helper()
	long.Test(t)
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	var zipped []byte
	if err == nil {
		zipped, err = exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "--format=zip", "-0", commit).Output()
	}
	if err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") == "1" {
		t.Fatalf("git has no commit %s here: %v", commit, err)
	} else if err != nil {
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
	if err := built.Copy(binary, "./cmd/capline", nil, "-C", dir, "-trimpath"); err != nil {
		t.Fatalf("at %s: %v", commit, err)
	}
	return binary
}
