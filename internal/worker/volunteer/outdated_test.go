//go:build linux

package volunteer

import (
	"os"
	"syscall"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/childtest"
)

// A limit on files' sizes stands in for a full disk. It binds a whole process, so the test has its own.
func TestARecordThatAFullDiskLeftBehindIsKnownAtTheNextStart(t *testing.T) {
	const inChild = "CAPLINE_TEST_FULL_DISK"
	if os.Getenv(inChild) == "" {
		child := childtest.Command(t.Context(), must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	f := &folder{dir: t.TempDir()}
	onFullDisk := func(do func() bool) bool {
		var limit syscall.Rlimit
		must.Get(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
		must.Get(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
		defer func() { must.Get(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) }()
		return do()
	}
	saves := func() bool { return f.write(f.record) == nil }
	unsure := func() bool { return must.Get(f, f.read()).Identity.Unsure }
	if !saves() || unsure() {
		t.Error("a sound record is doubted")
	}
	if onFullDisk(saves) || !unsure() {
		t.Error("a record that could not be replaced is trusted once there is room")
	}
	if !saves() || !unsure() {
		t.Error("a change of its settings makes it trusted")
	}
}
