package volunteer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"capline/internal/base/must"
)

func TestTheLastUseIsThatOfAnyTerminalOrOfTheDesktop(t *testing.T) {
	devices := t.TempDir()
	must.Get(0, os.Mkdir(filepath.Join(devices, "pts"), 0o700))
	if terminalsUnusedFor(devices) < 24*time.Hour {
		t.Error("a machine with no terminal is in use")
	}
	for name, read := range map[string]time.Duration{"tty1": time.Hour, "pts/3": 10 * time.Minute, "pts/ptmx": 0, "tty": 0} {
		must.Get(0, os.WriteFile(filepath.Join(devices, name), nil, 0o600))
		must.Get(0, os.Chtimes(filepath.Join(devices, name), time.Now().Add(-read), time.Now())) // Output is no use.
	}
	if unused := terminalsUnusedFor(devices); unused.Truncate(time.Minute) != 10*time.Minute {
		t.Errorf("the terminals have been unused for %v", unused)
	}
	since := fmt.Sprintf("IdleSinceHint=%d\n", time.Now().Add(-time.Hour).UnixMicro())
	if seatUnusedFor("IdleHint=no\n"+since) != 0 || seatUnusedFor("IdleHint=yes\n"+since).Truncate(time.Minute) != time.Hour || seatUnusedFor("") < 24*time.Hour {
		t.Error("logind's word is misread")
	}
}
