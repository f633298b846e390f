package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"capline/internal/lab/functiontest"
)

func pidOf(m *Module) int { return m.pool.idleNow()[0].command.Process.Pid }

func TestASandboxHasNoEnvironmentAndEveryThreadIsFiltered(t *testing.T) {
	t.Setenv("CAPLINE_INVITATION", "secret")
	folder := fmt.Sprintf("/proc/%d/", pidOf(open(t, functiontest.Tiny{}.Assemble(), usual)))
	if inherited := must(os.ReadFile(folder + "environ")); len(inherited) > 0 {
		t.Errorf("it inherited %d bytes", len(inherited))
	}
	for _, thread := range must(os.ReadDir(folder + "task")) {
		if status := string(must(os.ReadFile(folder + "task/" + thread.Name() + "/status"))); !strings.Contains(status, "NoNewPrivs:\t1\nSeccomp:\t2\n") {
			t.Error(status)
		}
	}
}

// Confining is the last of the sandbox's chores. A container has filters of its own, so they are counted.
func TestASandboxsOwnChoresAreDoneBeforeItsModulesTimeBegins(t *testing.T) {
	p := must(startProcess(t.Context(), settings{MemoryLimit: usual.MemoryLimit}, nil))
	defer p.end()
	filtersAfter := func(kind byte, body []byte) string {
		must(p.ask(t.Context(), patience, func() error { return writeFrame(p.in, kind, body) }))
		status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.command.Process.Pid)))
		return string(bytes.Join(regexp.MustCompile(`Seccomp.*`).FindAll(status, -1), []byte(" ")))
	}
	if compiled, started := filtersAfter(kindSetup, functiontest.Tiny{}.Assemble()), filtersAfter(kindStart, nil); compiled != started || !strings.Contains(compiled, "Seccomp:\t2") {
		t.Errorf("once compiled it has %q, and once started %q", compiled, started)
	}
}

// again runs the test in a process of its own, after a shell command, and reports whether this is that process.
func again(t *testing.T, first string) bool {
	if os.Getenv("AGAIN") != "" {
		return true
	}
	t.Parallel()
	test := exec.CommandContext(t.Context(), "sh", "-c", first+`; AGAIN=1 exec "$0" -test.run "^$1\$"`, must(os.Executable()), t.Name())
	if output, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

func TestAConfinedProcessHasThreadsButNoFilesSocketsOrOtherProcesses(t *testing.T) {
	if !again(t, "true") {
		return
	}
	parent := os.Getppid()
	must(0, confine())
	_, openErr := syscall.Open(os.DevNull, syscall.O_RDONLY, 0)
	_, socketErr := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	_, _, forkErr := syscall.RawSyscall(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0)
	for i, err := range []error{openErr, socketErr, forkErr, syscall.Exec("/none", nil, nil), syscall.Kill(parent, 0), syscall.Tgkill(parent, parent, 0)} {
		if !errors.Is(err, syscall.EPERM) {
			t.Errorf("call %d: %v", i, err)
		}
	}
	must(0, syscall.Tgkill(os.Getpid(), syscall.Gettid(), 0))
	started := make(chan int)
	for range 100 {
		go func() { runtime.LockOSThread(); started <- 0; select {} }()
		<-started
	}
}

func TestAMachineWithFewAddressesSaysSoBeforeAnyModule(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the limit suits amd64")
	}
	if !again(t, "ulimit -v 3000000") {
		return
	}
	_, err := new(Pool).Open(t.Context(), functiontest.Tiny{}.Assemble(), Options{MemoryLimit: 2<<30 - wasmPage}, patience)
	for _, err := range []error{Check(t.Context()), err} {
		if !errors.Is(err, ErrBroken) || !strings.Contains(err.Error(), "ulimit -v") {
			t.Error(err)
		}
	}
}

// peakOf returns the most memory that a pool's busy processes and their images were seen to take during work.
func peakOf(pool *Pool, work func()) (peak int64) {
	ctx, stop := context.WithCancel(context.Background())
	go func() { defer stop(); work() }()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		pool.mu.Lock()
		for p := range pool.busy {
			if process, err := procfs.NewProc(p.command.Process.Pid); err == nil {
				status, _ := process.NewStatus()
				peak = max(peak, int64(status.VmHWM), int64(status.RssAnon)+p.imageBytes.Load())
			}
		}
		pool.mu.Unlock()
	}
	return peak
}

func TestALargeImageStaysWithinTheMachinesMemoryWhateverACallWrites(t *testing.T) {
	skipIfRaced(t)
	const pages = (235_000_000 + 4095) / 4096
	wasm, pool := functiontest.Reactor(t, functiontest.Model), &Pool{Memory: 384 << 20}
	peak := peakOf(pool, func() {
		m := must(pool.Open(t.Context(), wasm, Options{MemoryLimit: 256 << 20}, patience))
		first := pidOf(m)
		for i, want := range []int{pages + 977, pages + 977, 2 * pages, pages + 977} {
			doc := ""
			if want == 2*pages {
				doc = strings.Repeat("x", 235)
			}
			if got, err := run(t.Context(), m, doc); got != fmt.Sprintln(want) {
				t.Errorf("call %d: got %q, %v, want %d", i, got, err, want)
			}
			if i < 2 && pidOf(m) != first {
				t.Error("a call that writes little lost its process")
			}
		}
	})
	if t.Logf("%d MiB", peak>>20); peak > pool.Memory || peak < 235e6 {
		t.Errorf("the sandbox took %d MiB", peak>>20)
	}
}

func TestProcessesShareOneCopyOfData(t *testing.T) {
	skipIfRaced(t)
	t.Parallel()
	options, _ := withData(t, "", 100<<20)
	m := open(t, functiontest.Reactor(t, functiontest.Reader), options)
	must(run(t.Context(), m, "read"))
	if own := m.pool.idleNow()[0].memory(); own > options.DataBytes/2 {
		t.Errorf("a process has %d MiB for itself", own>>20)
	}
}
