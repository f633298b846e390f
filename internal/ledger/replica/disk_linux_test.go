package replica

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"capline/internal/base/must"
)

// The kernel is asked how files were opened, since a read-only mount needs root, and a file's mode does not bind root.
func TestASalvageOpensNothingForWriting(t *testing.T) {
	dir := t.TempDir()
	if err := Create(dir, 0, []Member{{Node: 1, Addr: "a"}}, nil); err != nil {
		t.Fatal(err)
	}
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Skip("no folder can be watched:", err)
	}
	defer func() { _ = unix.Close(events) }()
	if _, err := unix.InotifyAddWatch(events, groupPath(dir, 0), unix.IN_CLOSE_WRITE); err != nil {
		t.Skip("no folder can be watched:", err)
	}
	must.Get(Salvage(dir, 0, new(tally), false))
	if _, err := unix.Read(events, make([]byte, 4096)); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a file was open for writing, or the watch failed: %v", err)
	}
}
