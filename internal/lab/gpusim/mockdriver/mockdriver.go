// Package mockdriver stands in for NVIDIA's libraries, so that real processes can be tested with no GPU.
//
// It builds libraries of the same names, which a process finds through LD_LIBRARY_PATH as it may find the real ones.
// They pass each call to the test's own process, where the simulator serves it.
package mockdriver

import (
	_ "embed"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"capline/internal/base/must"
	"capline/internal/worker/gpu/cuda"
)

//go:embed forward.c.txt
var source string

var functions = slices.Concat(cuda.Functions, cuda.MeterFunctions)

// Name is the mock GPU's.
const Name = "Simulated GPU"

// Options describe the GPU.
type Options struct {
	// Capability is 86 unless it is set, and Memory 8 GiB.
	Capability int
	Memory     int64
	// Rewrite, if set, changes each kernel's text.
	Rewrite func(text string) string
	// Before, if set, is told of each call. It may block, and any status but zero fails the call.
	Before func(function string) (status int)
	// Downloaded, if set, may change what a process is about to get.
	Downloaded func(bytes []byte)
}

// A Driver serves any number of processes. Each has a simulator of its own.
type Driver struct {
	// Dir is the folder for LD_LIBRARY_PATH.
	Dir string
	// Others is the percentage of the GPU's time that another program seems to take.
	Others atomic.Uint32
	// Contexts counts those that are open, and MostContexts the most that were together.
	Contexts, MostContexts atomic.Int64
	// Allocated is the bytes in use, and MostAllocated their peak.
	Allocated, MostAllocated atomic.Int64
	// Compiled and Launched count kernels.
	Compiled, Launched atomic.Int64

	options Options
	// calling counts the calls in contexts that are under way, and calledAt is when the last began.
	calling, calledAt atomic.Int64
}

// New builds the libraries. It skips the test where that cannot be done, unless CAPLINE_REQUIRE_TOOLS is 1.
func New(t testing.TB, options Options) *Driver {
	t.Helper()
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("a GPU is lent only on Linux, on x86-64")
	} else if _, err := exec.LookPath("cc"); err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") != "1" {
		t.Skip(err)
	}
	d := &Driver{Dir: must.Get(os.MkdirTemp("", "driver")), options: options} // A test's own folder is too long for a socket.
	t.Cleanup(func() { _ = os.RemoveAll(d.Dir) })
	socket := filepath.Join(d.Dir, "socket")
	if err := d.build(socket); err != nil {
		t.Fatal(err)
	}
	listener := must.Get(net.Listen("unix", socket))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go d.serve(conn)
		}
	}()
	return d
}

// Env is the entry of an environment that makes a process find the libraries.
func (d *Driver) Env() string { return "LD_LIBRARY_PATH=" + d.Dir }

func (d *Driver) build(socket string) error {
	text := fmt.Sprintf("#define SOCKET %q\n%s", socket, source)
	for i, name := range functions {
		text += fmt.Sprintf("FUNCTION(%d, %s)\n", i, name)
	}
	library := filepath.Join(d.Dir, cuda.Library)
	compiler := exec.Command("cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-")
	compiler.Stdin = strings.NewReader(text)
	if said, err := compiler.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return os.Link(library, filepath.Join(d.Dir, cuda.MeterLibrary))
}

var peaks sync.Mutex

// add changes a count, and keeps its peak.
func add(count, most *atomic.Int64, change int64) {
	peaks.Lock()
	defer peaks.Unlock()
	most.Store(max(most.Load(), count.Add(change)))
}
