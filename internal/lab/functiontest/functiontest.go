// Package functiontest builds WASI modules for tests, with the go tool.
package functiontest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"capline/internal/lab/long"
)

// Probe is the package of a module that does what each document says, such as "panic" or "spin".
const Probe = "capline/internal/lab/functiontest/testdata/probe"

// Alone is the package of a reactor that declares each, and records of 5,200 bytes.
const Alone = "capline/internal/lab/functiontest/testdata/alone"

// Family is the package of a reactor whose labels depend on a document's family.
const Family = "capline/internal/lab/functiontest/testdata/family"

// Model is the package of a reactor that holds 235 MB, and Reader of one that reads data. A document tells either what to write over.
const (
	Model  = "capline/internal/lab/functiontest/testdata/model"
	Reader = "capline/internal/lab/functiontest/testdata/reader"
)

// Tensors is the package of a reactor that uses every tensor operation.
const Tensors = "capline/internal/lab/functiontest/testdata/tensors"

var built struct {
	sync.Mutex
	modules map[string][]byte
}

// Example returns the module in examples/topics.
func Example(t testing.TB) []byte {
	t.Helper()
	return Reactor(t, "capline/examples/topics")
}

// Build compiles a main package for WASI, once in each test binary. The caller
// must not change the bytes.
func Build(t testing.TB, pkg string) []byte {
	t.Helper()
	return build(t, pkg, "exe")
}

// Reactor is Build for a module that starts once.
func Reactor(t testing.TB, pkg string) []byte {
	t.Helper()
	return build(t, pkg, "c-shared")
}

func build(t testing.TB, pkg, mode string) []byte {
	t.Helper()
	long.Test(t)
	built.Lock()
	defer built.Unlock()
	if wasm, ok := built.modules[mode+" "+pkg]; ok {
		return wasm
	}
	path := filepath.Join(t.TempDir(), "module.wasm")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-buildmode="+mode, "-o", path, pkg)
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "GOFLAGS=")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s for WASI: %v\n%s", pkg, err, output)
	}
	wasm, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if built.modules == nil {
		built.modules = map[string][]byte{}
	}
	built.modules[mode+" "+pkg] = wasm
	return wasm
}
