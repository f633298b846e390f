// Package remains keeps what a failed test leaves, since a rare failure may never come again.
package remains

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// watched names the running tests that have called Keep.
var watched sync.Map

// Keep saves all of a test's temporary folders if it fails, with their logs, profiles and keys. Call it before starting
// any server, so that it runs once they have stopped.
func Keep(t testing.TB) {
	if _, isWatched := watched.LoadOrStore(t.Name(), true); isWatched {
		return
	}
	folders := filepath.Dir(t.TempDir())
	t.Cleanup(func() {
		if watched.Delete(t.Name()); !t.Failed() {
			return
		}
		kept, err := os.MkdirTemp("", "capline-failed-")
		if err == nil {
			err = exec.Command("cp", "-al", folders, kept).Run() //nolint:noctx // The test's context has ended.
		}
		if err != nil {
			t.Logf("not all of the test's folders could be kept: %v", err)
		}
		t.Logf("the test's folders are kept in %s", kept)
	})
}
