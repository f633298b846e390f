// Package built gives tests programs and modules that are linked once, however many tests and processes ask for them.
package built

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
)

// linking keeps tests that run side by side from all linking a new program at once, which would starve their clusters.
var linking sync.Mutex

// Copy builds a main package, and puts a copy at path. env is added to the go tool's environment.
func Copy(path, pkg string, env []string, flags ...string) error {
	linking.Lock()
	defer linking.Unlock()
	// Unlike go build, go run keeps what it has linked in the build cache. It hands that to the program that -exec names.
	run := exec.Command("go", slices.Concat([]string{"run"}, flags, []string{"-buildvcs=false", "-exec=cp", pkg, path})...) //nolint:noctx // It ends by itself.
	run.Env = append(os.Environ(), env...)
	if said, err := run.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w\n%s", pkg, err, said)
	}
	return nil
}
