package clustertest

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/long"
)

// ClockFile names the variable that gives a process of [WithSettableClock] the file that sets its clock.
// The file has a duration, such as "-48h", by which the clock is wrong. It may be replaced at any time.
const ClockFile = "CAPLINE_TEST_CLOCK_FILE"

// settableClock joins package time.
const settableClock = `package time

import (
	"sync/atomic"
	"syscall"
)

var wrongBySeconds atomic.Int64

func init() {
	if path, ok := syscall.Getenv("` + ClockFile + `"); ok {
		go func() {
			for ; ; Sleep(10 * Millisecond) {
				text, _ := readFile(path)
				if d, err := ParseDuration(string(text)); err == nil {
					wrongBySeconds.Store(int64(d / Second))
				}
			}
		}()
	}
}
`

// WithSettableClock builds today's capline on a standard library whose wall clock each process can have wrong, while
// its monotonic one runs on. So the product has no switch for it, and TLS goes by that clock too.
func WithSettableClock(t testing.TB) string {
	t.Helper()
	long.Test(t)
	env, err := exec.Command("go", "env", "GOROOT", "GOMODCACHE").Output()
	if err != nil {
		t.Fatal(err)
	}
	root, modules, _ := strings.Cut(strings.TrimSpace(string(env)), "\n")
	if strings.HasPrefix(root, modules) {
		t.Skip("go cannot overlay a toolchain that it has downloaded")
	}
	const reading = "sec, nsec, mono := runtimeNow()\n"
	dir, pkg := t.TempDir(), filepath.Join(root, "src", "time")
	source, err := os.ReadFile(filepath.Join(pkg, "time.go"))
	if err != nil || bytes.Count(source, []byte(reading)) != 1 {
		t.Fatalf("this Go's time.Now lacks %q: %v", reading, err)
	}
	replace := map[string]string{}
	for name, text := range map[string][]byte{
		"time.go":     bytes.Replace(source, []byte(reading), []byte(reading+"sec += wrongBySeconds.Load()\n"), 1),
		"settable.go": []byte(settableClock),
	} {
		replace[filepath.Join(pkg, name)] = filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "capline.exe")
	listing, failure := json.Marshal(map[string]any{"Replace": replace})
	if err = errors.Join(err, failure, os.WriteFile(overlay, listing, 0o600)); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-trimpath", "-buildvcs=false", "-o", binary, "capline/cmd/capline").CombinedOutput(); err != nil {
		t.Fatalf("building capline with a settable clock: %v\n%s", err, out)
	}
	return binary
}
