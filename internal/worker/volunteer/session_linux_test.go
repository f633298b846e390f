package volunteer

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestAWorkerLowersOnlyItsOwnSessionAndRestoresIt(t *testing.T) {
	if os.Getenv("AS_WORKER") != "" {
		show := func(err error) {
			text, _ := os.ReadFile(autogroup)
			fmt.Print(strings.Fields(string(text))[2], " ", err, ";")
		}
		restore, err := lowerSession()
		show(err)
		show(restore())
		return
	}
	if _, err := os.Stat(autogroup); err != nil {
		t.Skip("this kernel does not group sessions")
	}
	for script, want := range map[string]string{`exec "$@"`: "15 <nil>;0 <nil>;", `"$@" & wait`: "0 <nil>;0 <nil>;"} {
		session := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", os.Args[0], "-test.run="+t.Name())
		session.Env, session.SysProcAttr = append(os.Environ(), "AS_WORKER=1"), &syscall.SysProcAttr{Setsid: true}
		if got, err := session.Output(); !strings.HasPrefix(string(got), want) {
			t.Errorf("%s gave %q, %v", script, got, err)
		}
	}
}
