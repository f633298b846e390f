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

func TestAKilledWorkersSessionGetsItsPriorityBack(t *testing.T) {
	if os.Getenv("AS_WORKER") != "" {
		// The other program tells its session's priority once the worker's death has closed its input.
		other := exec.CommandContext(t.Context(), "sh", "-c", `read _; for i in $(seq 200); do grep -q "nice 15" $0 || break; sleep 0.1; done; cat $0`, autogroup)
		other.Stdout = os.Stdout
		_, pipeErr := other.StdinPipe()
		if _, err := lowerSession(); pipeErr != nil || err != nil || other.Start() != nil {
			t.Fatal(pipeErr, err)
		}
		t.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL), other.Wait())
	}
	if _, err := os.Stat(autogroup); err != nil {
		t.Skip("this kernel does not group sessions")
	}
	session := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	session.Env, session.SysProcAttr = append(os.Environ(), "AS_WORKER=1"), &syscall.SysProcAttr{Setsid: true}
	if got, _ := session.Output(); !strings.HasSuffix(string(got), "nice 0\n") {
		t.Errorf("the session's other program has %q", got)
	}
}
