//go:build unix

package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
)

const asParent = "as-parent"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == asParent {
		beParent()
	}
	os.Exit(m.Run())
}

// beParent waits for a line, starts a module that never returns, and prints its process's ID once it runs.
func beParent() {
	fmt.Println("started")
	must(bufio.NewReader(os.Stdin).ReadString('\n'))
	const code = "\x41\x02\x41\x00\x41\x01\x41\x80\x10\x10\x00\x1a" + "\x03\x40\x0c\x00\x0b"
	var pid int
	options := usual
	options.Stderr = writerFunc(func([]byte) (int, error) { return fmt.Println(pid) })
	m := must(new(Pool).Open(context.Background(), functiontest.Tiny{Text: "a", Code: code}.Assemble(), options, patience))
	pid = m.pool.idleNow()[0].command.Process.Pid
	must(run(context.Background(), m))
}

// Nothing else here is parallel, since a file cannot be run while a process that forked holds it open for writing.
func TestASandboxStartsFromAReplacedBinaryAndEndsWithItsParent(t *testing.T) {
	killParent(t, func(int) {})
}

// A module that spins while a garbage collection waits for it stops every goroutine, as this signal does.
func TestASandboxThatCannotWatchItsParentEndsWithItToo(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a process with its parent")
	}
	killParent(t, func(sandbox int) { must(0, syscall.Kill(sandbox, syscall.SIGSTOP)) })
}

func killParent(t *testing.T, meanwhile func(sandbox int)) {
	binary := filepath.Join(t.TempDir(), "worker")
	if err := os.WriteFile(binary, must(os.ReadFile(must(os.Executable()))), 0o700); err != nil {
		t.Fatal(err)
	}
	parent := exec.CommandContext(t.Context(), binary, asParent)
	parent.Env, parent.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), os.Stderr
	in, out := must(parent.StdinPipe()), bufio.NewReader(must(parent.StdoutPipe()))
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	must(out.ReadString('\n'))
	if err := errors.Join(os.Remove(binary), os.WriteFile(binary, []byte("#!/bin/sh\n"), 0o700)); err != nil {
		t.Fatal(err)
	}
	must(in.Write([]byte("\n")))
	pid := must(strconv.Atoi(strings.TrimSpace(must(out.ReadString('\n')))))
	meanwhile(pid)
	if err := parent.Process.Kill(); err != nil || parent.Wait() == nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(patience); isRunning(pid); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the sandbox outlived its parent", syscall.Kill(pid, syscall.SIGKILL))
		}
	}
}

// isRunning is false for a process that has exited, even if nobody has waited for it.
func isRunning(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return syscall.Kill(pid, 0) == nil && !strings.Contains(string(stat), ") Z ")
}
