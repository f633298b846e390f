package crashlog

import (
	"syscall"
	"testing"
)

func TestAContainersFirstProcessStillSaysWhereItCrashed(t *testing.T) {
	for range 20 {
		cmd := crashing("panic", true)
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
		out, err := cmd.CombinedOutput()
		if cmd.ProcessState == nil {
			t.Skipf("it takes a namespace of processes: %v", err)
		}
		if !placeOfCrash.Match(out) {
			t.Fatalf("it prints:\n%s", out)
		}
	}
}
