// Package functiontest builds WASI modules for tests, with the go tool.
package functiontest

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"capline/internal/lab/built"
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

var loaded struct {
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
	loaded.Lock()
	defer loaded.Unlock()
	if wasm, ok := loaded.modules[mode+" "+pkg]; ok {
		return wasm
	}
	path := filepath.Join(t.TempDir(), "module.wasm")
	if err := built.Copy(path, pkg, []string{"GOOS=wasip1", "GOARCH=wasm", "GOFLAGS="}, "-buildmode="+mode); err != nil {
		t.Fatal(err)
	}
	wasm, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.modules == nil {
		loaded.modules = map[string][]byte{}
	}
	loaded.modules[mode+" "+pkg] = wasm
	return wasm
}
